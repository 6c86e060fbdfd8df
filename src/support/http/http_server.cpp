#include "support/http/http_server.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

#include "support/common/process.h"
#include "support/http/http_session.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

// One periodic check replaces a timer per connection, which would cost system calls per request.
Duration get_check_period(const HttpServerSettings& settings) {
  return std::min(settings.request_timeout, settings.idle_timeout) / 4;
}

// A further worker is used for each this many connections, so a quiet server wakes one thread.
constexpr std::size_t kConnectionsPerWorker = 8;
// An evicted connection keeps its descriptor until its worker runs. Above this count, accepting
// pauses.
constexpr std::size_t kMaxClosingConnectionCount = 32;
constexpr Duration kAcceptPause = 1ms;
// Keeps an unread response in the server's memory budget, and out of the kernel's send buffer.
constexpr int kMaxUnsentBytes = 64 << 10;

// The other half of the descriptors is for the rest of the process, such as its stores.
std::size_t compute_connection_limit(const HttpServerSettings& settings) {
  const std::size_t limit = std::min(settings.max_connections, get_open_file_limit() / 2);
  if (limit < settings.max_connections) {
    log_event(LogLevel::kWarning, "api_connections_limited",
              {{"max_connections", static_cast<std::int64_t>(limit)},
               {"open_file_limit", static_cast<std::int64_t>(get_open_file_limit())}});
  }
  return limit;
}

}  // namespace

// The connections of one event loop. The public methods may be called on any thread.
class HttpServer::Worker {
 public:
  Worker(EventLoop& loop, HttpServerState state)
      : loop_(loop),
        state_(std::make_shared<HttpServerState>(std::move(state))),
        timer_(loop, [this](BrainTime now) { close_expired_sessions(now); }) {}

  // Returns false if the connection has been refused.
  bool adopt_connection(TcpSocket socket, boost::asio::ip::tcp protocol,
                        std::shared_ptr<boost::asio::ssl::context> tls_context) {
    ErrorCode error;
    TcpSocket own_socket(loop_);
    const int descriptor = socket.release(error);
    if (own_socket.assign(protocol, descriptor, error)) {
      close(descriptor);
      return false;
    }
    setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(int));
    HttpConnection connection{std::move(own_socket),
                              state_->totals->connections->add_connection(descriptor)};
    if (!connection.entry) {
      return false;
    }
    boost::asio::post(loop_, [this, connection = std::move(connection),
                              tls_context = std::move(tls_context)]() mutable {
      start_http_session(state_, std::move(connection), tls_context.get());
      timer_.schedule_by(read_brain_clock() + get_check_period(state_->settings));
    });
    return true;
  }

  void update_settings(const HttpServerSettings& settings) {
    boost::asio::post(loop_, [this, settings] { state_->settings = settings; });
  }

 private:
  void close_expired_sessions(BrainTime now) {
    for (HttpSession* session : state_->sessions) {
      session->close_if_expired(now);
    }
    if (!state_->sessions.empty()) {
      timer_.schedule_by(now + get_check_period(state_->settings));
    }
  }

  EventLoop& loop_;
  std::shared_ptr<HttpServerState> state_;
  LoopTimer timer_;
};

HttpServer::HttpServer(EventLoop& loop, const HttpServerSettings& settings, HttpHandler handler,
                       HttpAuthenticator authenticator)
    : settings_(settings),
      totals_(std::make_shared<HttpTotals>()),
      listener_(loop, [this](TcpSocket socket) { accept_connection(std::move(socket)); }) {
  totals_->connections->set_max_count(compute_connection_limit(settings));
  add_worker(loop, std::move(handler), std::move(authenticator));
}

HttpServer::~HttpServer() = default;

void HttpServer::add_worker(EventLoop& loop, HttpHandler handler, HttpAuthenticator authenticator) {
  workers_.push_back(std::make_unique<Worker>(
      loop, HttpServerState{settings_, std::move(handler), std::move(authenticator), totals_}));
}

Result<> HttpServer::load_certificate(const std::filesystem::path& certificate_path,
                                      const std::filesystem::path& private_key_path) {
  using Context = boost::asio::ssl::context;
  const auto context = std::make_shared<Context>(Context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  // OpenSSL's default callback would wait for the passphrase on the terminal or on stdin.
  const auto has_passphrase = std::make_shared<bool>(false);
  context->set_password_callback([has_passphrase](std::size_t, Context::password_purpose) {
    *has_passphrase = true;
    return std::string();
  });
  try {
    context->use_certificate_chain_file(certificate_path);
    context->use_private_key_file(private_key_path, Context::pem);
  } catch (const boost::system::system_error& error) {
    return Error{fmt::format("cannot load the TLS certificate {} with the key {}: {}",
                             certificate_path.string(), private_key_path.string(),
                             *has_passphrase
                                 ? "the key has a passphrase; remove it with `openssl pkey`"
                                 : error.code().message())};
  }
  // OpenSSL has compared the two only if they are of one type, such as RSA.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    return Error{fmt::format("the key {} does not belong to the TLS certificate {}",
                             private_key_path.string(), certificate_path.string())};
  }
  tls_context_ = context;
  return {};
}

Result<> HttpServer::start_listening(const Endpoint& endpoint) {
  if (!is_loopback(endpoint) && !tls_context_) {
    return Error{"the API needs a TLS certificate to listen on " + format_endpoint(endpoint)};
  }
  return listener_.start_listening(endpoint);
}

void HttpServer::update_settings(const HttpServerSettings& settings) {
  settings_ = settings;
  totals_->connections->set_max_count(compute_connection_limit(settings));
  for (const auto& worker : workers_) {
    worker->update_settings(settings);
  }
}

HttpCounters HttpServer::get_counters() const {
  HttpCounters counters{.refused_connection_count = refused_connection_count_,
                        .connection_count = totals_->connections->get_open_count(),
                        .active_request_count = totals_->active_request_count};
  for (int status = 0; status < std::ssize(totals_->response_counts); ++status) {
    if (const std::uint64_t count = totals_->response_counts[status]; count > 0) {
      counters.response_counts[status] = count;
    }
  }
  return counters;
}

void HttpServer::accept_connection(TcpSocket socket) {
  if (!select_worker().adopt_connection(std::move(socket),
                                        to_tcp_endpoint(get_endpoint()).protocol(), tls_context_)) {
    ++refused_connection_count_;
    log_event(LogLevel::kWarning, "api_connection_refused",
              {{"max_connections", static_cast<std::int64_t>(settings_.max_connections)}});
  }
  if (totals_->connections->get_closing_count() > kMaxClosingConnectionCount) {
    listener_.pause_accepting(kAcceptPause);
  }
}

HttpServer::Worker& HttpServer::select_worker() {
  if (workers_.size() == 1) {
    return *workers_.front();
  }
  const std::size_t worker_count = std::min(
      workers_.size() - 1, 1 + totals_->connections->get_open_count() / kConnectionsPerWorker);
  return *workers_[1 + accepted_connection_count_++ % worker_count];
}

}  // namespace fleetbrain
