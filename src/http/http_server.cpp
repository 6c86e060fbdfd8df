#include "http/http_server.h"

#include <fmt/format.h>

#include "http/http_session.h"
#include "logging/log.h"

namespace fleetbrain {
namespace {

// One periodic check replaces a timer per connection, which would cost system calls per request.
Duration get_check_period(const ApiSettings& settings) {
  return std::min(settings.request_timeout, settings.idle_timeout) / 4;
}

}  // namespace

HttpServer::HttpServer(EventLoop& loop, const ApiSettings& settings, HttpHandler handler)
    : state_(std::make_shared<HttpServerState>(HttpServerState{settings, std::move(handler)})),
      timer_(loop, [this](BrainTime now) { close_expired_sessions(now); }),
      listener_(loop, [this](TcpSocket socket) { accept_connection(std::move(socket)); }) {}

HttpServer::~HttpServer() = default;

Result<> HttpServer::load_certificate(const std::filesystem::path& certificate_path,
                                      const std::filesystem::path& private_key_path) {
  using Context = boost::asio::ssl::context;
  const auto context = std::make_shared<Context>(Context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  try {
    context->use_certificate_chain_file(certificate_path);
    context->use_private_key_file(private_key_path, Context::pem);
  } catch (const boost::system::system_error& error) {
    return Error{fmt::format("cannot load the TLS certificate {} with the key {}: {}",
                             certificate_path.string(), private_key_path.string(),
                             error.code().message())};
  }
  state_->tls_context = context;
  return {};
}

Result<> HttpServer::start_listening(const Endpoint& endpoint) {
  if (!is_loopback(endpoint) && !state_->tls_context) {
    return Error{"the API needs a TLS certificate to listen on " + format_endpoint(endpoint)};
  }
  return listener_.start_listening(endpoint);
}

void HttpServer::update_settings(const ApiSettings& settings) { state_->settings = settings; }

const HttpCounters& HttpServer::get_counters() const { return state_->counters; }

void HttpServer::accept_connection(TcpSocket socket) {
  if (state_->sessions.size() >= state_->settings.max_connections) {
    ++state_->counters.refused_connection_count;
    log_event(LogLevel::kWarning, "api_connection_refused",
              {{"max_connections", static_cast<std::int64_t>(state_->settings.max_connections)}});
    return;
  }
  start_http_session(state_, std::move(socket));
  timer_.schedule_by(read_brain_clock() + get_check_period(state_->settings));
}

void HttpServer::close_expired_sessions(BrainTime now) {
  for (HttpSession* session : state_->sessions) {
    session->close_if_expired(now);
  }
  if (!state_->sessions.empty()) {
    timer_.schedule_by(now + get_check_period(state_->settings));
  }
}

}  // namespace fleetbrain
