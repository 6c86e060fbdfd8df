#include "sim/real/api_client.h"

#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <map>
#include <vector>

#include "http/beast_messages.h"

namespace fleetbrain::sim {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

}  // namespace

struct ApiClient::Pool {
  EventLoop& loop;
  asio::ssl::context tls{asio::ssl::context::tls_client};
  std::map<Endpoint, std::vector<std::shared_ptr<Connection>>> idle_connections;
};

// Carries one request at a time, and returns to the pool after each success.
class ApiClient::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Pool& pool, const Endpoint& endpoint)
      : pool_(pool), endpoint_(endpoint), socket_(pool.loop), timer_(pool.loop) {
    if (!is_loopback(endpoint)) {
      tls_stream_.emplace(socket_, pool.tls);
    }
  }

  void send_request(const HttpRequest& request, Duration timeout, Callback callback) {
    request_ = to_beast_request(endpoint_, request);
    callback_ = std::move(callback);
    timer_.expires_after(timeout);
    timer_.async_wait([this, self = shared_from_this()](ErrorCode error) {
      if (!error && callback_ && timer_.expiry() <= std::chrono::steady_clock::now()) {
        close_socket(socket_);
      }
    });
    if (socket_.is_open()) {
      write_request();
    } else {
      socket_.async_connect(to_tcp_endpoint(endpoint_), continue_with(&Connection::start_session));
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
      error ? connection->finish_request(std::nullopt) : (*connection.*next_step)();
    }
  };

  Continuation continue_with(void (Connection::*next_step)()) {
    return {shared_from_this(), next_step};
  }

  void start_session() {
    ErrorCode ignored;
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
    if (tls_stream_) {
      tls_stream_->async_handshake(asio::ssl::stream_base::client,
                                   continue_with(&Connection::write_request));
    } else {
      write_request();
    }
  }

  void write_request() {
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
      pool_.idle_connections[endpoint_].push_back(shared_from_this());
    }
    finish_request(from_beast_response(parser_->release()));
  }

  void finish_request(std::optional<HttpResponse> response) {
    timer_.cancel();
    std::exchange(callback_, nullptr)(std::move(response));
  }

  Pool& pool_;
  Endpoint endpoint_;
  TcpSocket socket_;
  std::optional<asio::ssl::stream<TcpSocket&>> tls_stream_;
  asio::steady_timer timer_;
  boost::beast::flat_buffer buffer_;
  BeastRequest request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  Callback callback_;
};

ApiClient::ApiClient(EventLoop& loop, const std::filesystem::path& certificate_path)
    : pool_(new Pool{loop}) {
  // Without the file every handshake fails, and a cluster on loopback addresses needs none.
  ErrorCode ignored;
  pool_->tls.load_verify_file(certificate_path.string(), ignored);
  pool_->tls.set_verify_mode(asio::ssl::verify_peer);
}

ApiClient::~ApiClient() = default;

void ApiClient::send_request(const Endpoint& endpoint, const HttpRequest& request, Duration timeout,
                             Callback callback) {
  std::vector<std::shared_ptr<Connection>>& idle = pool_->idle_connections[endpoint];
  while (!idle.empty() && !idle.back()->is_usable()) {
    idle.pop_back();
  }
  if (idle.empty()) {
    idle.push_back(std::make_shared<Connection>(*pool_, endpoint));
  }
  const std::shared_ptr<Connection> connection = std::move(idle.back());
  idle.pop_back();
  connection->send_request(request, timeout, std::move(callback));
}

}  // namespace fleetbrain::sim
