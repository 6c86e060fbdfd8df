#include "support/http/async_http_client.h"

#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "support/tls/certificate_name.h"
#include "support/tls/tls_client.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Clock = asio::steady_timer::clock_type;

// Lets a caller move on from an unreachable server, however long it would wait for a response.
constexpr Duration kMaxConnectTimeout = 2s;
constexpr std::uint64_t kMaxResponseBytes = 256 << 20;

http::request<http::string_body> to_beast_request(const HttpOrigin& origin,
                                                  const HttpRequest& request) {
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, format_host_header(origin));
  for (const HttpHeader& header : request.headers) {
    message.set(header.name, header.value);
  }
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

HttpResponse from_beast_response(http::response<http::string_body> message) {
  HttpResponse response{.status = static_cast<int>(message.result_int()),
                        .body = std::move(message.body())};
  for (const auto& field : message) {
    response.headers.push_back({std::string(field.name_string()), std::string(field.value())});
  }
  return response;
}

Error make_error(const HttpOrigin& origin, ErrorCode error, bool is_sent) {
  return Error{format_origin(origin) + ": " + error.message(), is_sent ? 0 : kRequestNotSentCode};
}

}  // namespace

struct AsyncHttpClient::Pool {
  EventLoop& loop;
  std::filesystem::path ca_path;
  std::optional<asio::ssl::context> tls_context;  // Created for the first HTTPS connection.
  std::map<HttpOrigin, std::vector<std::shared_ptr<Connection>>> idle_connections;
};

// Carries one request at a time, and returns to the pool after each success.
class AsyncHttpClient::Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Throws boost::system::system_error if the trusted certificates cannot be loaded.
  Connection(Pool& pool, HttpOrigin origin)
      : pool_(pool), origin_(std::move(origin)), socket_(pool.loop), timer_(pool.loop) {
    if (origin_.uses_tls) {
      configure_tls();
    }
  }

  void send_request(const HttpRequest& request, Duration timeout, Callback callback) {
    request_ = to_beast_request(origin_, request);
    callback_ = std::move(callback);
    timeout_ = timeout;
    deadline_ = Clock::now() + timeout;
    parser_.reset();
    received_body_bytes_ = 0;
    if (socket_.is_open()) {
      write_request();
    } else {
      set_deadline(std::min(deadline_, Clock::now() + kMaxConnectTimeout));
      socket_.async_connect(to_tcp_endpoint(origin_.endpoint),
                            continue_with(&Connection::start_session));
    }
  }

  // False if the server has closed the idle connection.
  bool is_usable() {
    char byte = 0;
    return recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
  }

 private:
  // The completion handler of each step.
  struct Continuation {
    std::shared_ptr<Connection> connection;
    void (Connection::*next_step)();

    void operator()(ErrorCode error, std::size_t /*size*/ = 0) const {
      error ? connection->fail_request(error) : (*connection.*next_step)();
    }
  };

  Continuation continue_with(void (Connection::*next_step)()) {
    return {shared_from_this(), next_step};
  }

  void configure_tls() {
    if (!pool_.tls_context) {
      pool_.tls_context = make_tls_client_context(pool_.ca_path);
    }
    tls_stream_.emplace(socket_, *pool_.tls_context);
    set_tls_server_name(tls_stream_->native_handle(), origin_.host);
    tls_stream_->set_verify_callback([this](bool is_valid, asio::ssl::verify_context& chain) {
      using Verification = asio::ssl::host_name_verification;
      return Verification(origin_.host)(is_valid, chain) ||
             (!pool_.ca_path.empty() && Verification(kCertificateHostName)(is_valid, chain));
    });
  }

  void set_deadline(Clock::time_point deadline) {
    timer_.expires_at(deadline);
    timer_.async_wait([this, self = shared_from_this()](ErrorCode error) {
      // A wait that had already completed is not cancelled by the next deadline.
      if (error || !callback_ || timer_.expiry() > Clock::now()) {
        return;
      }
      const std::size_t body_bytes = parser_ ? parser_->get().body().size() : 0;
      if (std::exchange(received_body_bytes_, body_bytes) < body_bytes) {
        set_deadline(Clock::now() + timeout_);
      } else {
        has_timed_out_ = true;
        close_socket(socket_);
      }
    });
  }

  void start_session() {
    ErrorCode ignored_error;
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored_error);
    if (tls_stream_) {
      tls_stream_->async_handshake(asio::ssl::stream_base::client,
                                   continue_with(&Connection::write_request));
    } else {
      write_request();
    }
  }

  void write_request() {
    has_started_writing_ = true;
    set_deadline(deadline_);
    if (tls_stream_) {
      http::async_write(*tls_stream_, request_, continue_with(&Connection::read_response));
    } else {
      http::async_write(socket_, request_, continue_with(&Connection::read_response));
    }
  }

  void read_response() {
    parser_.emplace().body_limit(kMaxResponseBytes);
    if (tls_stream_) {
      http::async_read(*tls_stream_, buffer_, *parser_, continue_with(&Connection::pass_response));
    } else {
      http::async_read(socket_, buffer_, *parser_, continue_with(&Connection::pass_response));
    }
  }

  void pass_response() {
    if (parser_->keep_alive() && socket_.is_open()) {
      pool_.idle_connections[origin_].push_back(shared_from_this());
    }
    finish_request(from_beast_response(parser_->release()));
  }

  void fail_request(ErrorCode error) {
    finish_request(
        make_error(origin_, has_timed_out_ ? asio::error::timed_out : error, has_started_writing_));
  }

  void finish_request(Result<HttpResponse> response) {
    timer_.cancel();
    std::exchange(callback_, nullptr)(std::move(response));
  }

  Pool& pool_;
  HttpOrigin origin_;
  TcpSocket socket_;
  std::optional<asio::ssl::stream<TcpSocket&>> tls_stream_;
  asio::steady_timer timer_;
  Duration timeout_{};
  Clock::time_point deadline_;
  std::size_t received_body_bytes_ = 0;  // At the last expiry of `timer_`.
  bool has_timed_out_ = false;
  bool has_started_writing_ = false;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  Callback callback_;
};

AsyncHttpClient::AsyncHttpClient(EventLoop& loop, std::filesystem::path ca_path)
    : pool_(new Pool{loop, std::move(ca_path)}) {}

AsyncHttpClient::~AsyncHttpClient() = default;

void AsyncHttpClient::send_request(const HttpOrigin& origin, const HttpRequest& request,
                                   Duration timeout, Callback callback) {
  std::vector<std::shared_ptr<Connection>>& idle = pool_->idle_connections[origin];
  while (!idle.empty() && !idle.back()->is_usable()) {
    idle.pop_back();
  }
  if (idle.empty()) {
    try {
      idle.push_back(std::make_shared<Connection>(*pool_, origin));
    } catch (const boost::system::system_error& exception) {
      asio::post(pool_->loop, [callback = std::move(callback),
                               error = make_error(origin, exception.code(), /*is_sent=*/false)] {
        callback(error);
      });
      return;
    }
  }
  const std::shared_ptr<Connection> connection = std::move(idle.back());
  idle.pop_back();
  connection->send_request(request, timeout, std::move(callback));
}

}  // namespace fleetbrain
