#include "support/http/http_session.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

namespace fleetbrain {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using TlsStream = asio::ssl::stream<TcpSocket>;
using RequestParser = http::request_parser<http::string_body>;

constexpr std::size_t kMaxHeaderBytes = 16 << 10;
constexpr std::size_t kMinReadBytes = 2 << 10;
constexpr std::size_t kMaxReadBytes = 64 << 10;
// Bodies above kSmallBodyBytes count against a budget, so that they cannot block the small ones.
constexpr std::size_t kSmallBodyBytes = 16 << 10;

HttpResponse make_parse_problem(ErrorCode error) {
  if (error == http::error::body_limit) {
    return make_problem_response(413, fmt::format("the body exceeds {} bytes", kMaxHttpBodyBytes));
  }
  if (error == http::error::header_limit) {
    return make_problem_response(431, fmt::format("the header exceeds {} bytes", kMaxHeaderBytes));
  }
  return make_problem_response(400, "the request is not valid HTTP: " + error.message());
}

// Beast takes such a request to have no body, and would parse the body as the next request.
bool has_unknown_transfer_coding(const RequestParser& parser) {
  return !parser.chunked() && parser.get().count(http::field::transfer_encoding) > 0;
}

bool expects_continue(const RequestParser& parser) {
  return boost::beast::iequals(parser.get()[http::field::expect], "100-continue");
}

void convert_header(const RequestParser::value_type& message, HttpRequest& request) {
  request.method = message.method_string();
  request.target = message.target();
  // Assigning to the previous request's strings reuses their memory.
  request.headers.resize(std::distance(message.begin(), message.end()));
  auto header = request.headers.begin();
  for (const auto& field : message) {
    header->name.assign(field.name_string().data(), field.name_string().size());
    header->value.assign(field.value().data(), field.value().size());
    ++header;
  }
}

// Replaces a response that does not fit the memory budget.
HttpResponse make_budget_problem(const HttpRequest& request, std::size_t byte_count) {
  const std::string cause = fmt::format(
      "the response of {} bytes exceeds the memory budget, because others are unread", byte_count);
  return request.method == "GET" || request.method == "HEAD"
             ? make_problem_response(429, cause)
             : make_problem_response(503, cause + "; send the same request again");
}

// Reports an open connection with recent input if the call fails.
tcp_info read_tcp_info(TcpSocket& socket) {
  tcp_info info{.tcpi_state = TCP_ESTABLISHED};
  socklen_t size = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// True if the request has waited in the socket for so long that its client may have repeated it on
// another server. A client may close its direction of the connection right after the request.
bool is_stale_request(const tcp_info& info, const HttpServerSettings& settings) {
  return info.tcpi_last_data_recv * 1ms > (info.tcpi_state == TCP_ESTABLISHED
                                               ? settings.max_write_age
                                               : settings.max_closed_write_age);
}

void format_response_header(const HttpResponse& response, bool keeps_alive, std::string& output) {
  const auto reason = http::obsolete_reason(http::int_to_status(response.status));
  output.clear();
  fmt::format_to(std::back_inserter(output), "HTTP/1.1 {} {}\r\nContent-Length: {}\r\n",
                 response.status, std::string_view(reason), response.body.size());
  for (const HttpHeader& header : response.headers) {
    output.append(header.name).append(": ").append(header.value).append("\r\n");
  }
  output += keeps_alive ? "Connection: keep-alive\r\n\r\n" : "Connection: close\r\n\r\n";
}

template <typename Stream>
class Session final : public HttpSession, public std::enable_shared_from_this<Session<Stream>> {
 public:
  Session(std::shared_ptr<HttpServerState> state, Stream stream,
          std::unique_ptr<ConnectionTable::Entry> entry)
      : state_(std::move(state)), stream_(std::move(stream)), entry_(std::move(entry)) {
    state_->sessions.insert(this);
    request_.is_client_closed = [this] {
      return read_tcp_info(get_socket()).tcpi_state != TCP_ESTABLISHED;
    };
  }

  ~Session() override {
    finish_request();
    state_->sessions.erase(this);
  }

  void start_session() {
    set_timeout(state_->settings.request_timeout);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.async_handshake(TlsStream::server,
                              [self = this->shared_from_this()](ErrorCode error) {
                                if (!error) {
                                  self->start_request();
                                }
                              });
    } else {
      start_request();
    }
  }

  void close_if_expired(BrainTime now) override {
    if (now >= deadline_) {
      entry_->shut_down_socket();
    }
  }

 private:
  TcpSocket& get_socket() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      return stream_.next_layer();
    } else {
      return stream_;
    }
  }

  void set_timeout(Duration timeout) { deadline_ = read_brain_clock() + timeout; }

  void start_request() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxHttpBodyBytes);
    is_idle_ = true;
    ready_time_ = read_brain_clock();
    header_bytes_ = 0;
    parse_input();
  }

  void read_input() {
    const std::size_t read_bytes = reserved_body_bytes_ > 0 ? kMaxReadBytes : kMinReadBytes;
    stream_.async_read_some(input_.prepare(read_bytes),
                            [self = this->shared_from_this()](ErrorCode error, std::size_t size) {
                              if (!error) {
                                self->input_.commit(size);
                                self->parse_input();
                              }
                            });
  }

  void parse_input() {
    if (input_.size() > 0 && std::exchange(is_idle_, false)) {
      set_timeout(state_->settings.request_timeout);
    }
    while (input_.size() > 0 && !parser_->is_done()) {
      const bool had_header = parser_->is_header_done();
      ErrorCode error;
      // Beast does not limit the size of a chunk's header or of the trailer, and it throws if a
      // trailer field exceeds 64 KiB. So it gets at most kMaxHeaderBytes at a time.
      const bool gets_all_input = input_.size() <= kMaxHeaderBytes;
      const std::size_t size = parser_->put(asio::buffer(input_.data(), kMaxHeaderBytes), error);
      input_.consume(size);
      // Beast's header_limit does not count the fields that it has already consumed.
      header_bytes_ += had_header ? 0 : size;
      if (header_bytes_ > kMaxHeaderBytes) {
        error = http::error::header_limit;
      } else if (error == http::error::need_more) {
        if (gets_all_input) {
          break;
        }
        error = http::error::header_limit;
      }
      if (!error && !had_header && has_unknown_transfer_coding(*parser_)) {
        error = http::error::bad_transfer_encoding;
      }
      if (auto refusal = error ? make_parse_problem(error) : admit_input(had_header)) {
        send_response(*std::move(refusal), /*keeps_alive=*/false);
        return;
      }
      if (!had_header && !parser_->is_done() && expects_continue(*parser_)) {
        send_continue();
        return;
      }
    }
    parser_->is_done() ? dispatch_request() : read_input();
  }

  // Reserves what the request needs so far. This and the next two return the refusal, if any.
  std::optional<HttpResponse> admit_input(bool had_header) {
    if (!had_header) {
      convert_header(parser_->get(), request_);
      if (!authenticate_client() && !entry_->try_mark_busy(client_key_)) {
        return make_problem_response(429, "too many requests are in progress on this server");
      }
    }
    return parser_->is_done() ? std::nullopt : reserve_body();
  }

  std::optional<HttpResponse> authenticate_client() {
    const std::string_view header = find_header(request_.headers, "Authorization").value_or("");
    // Without the scheme, whose spellings would otherwise count as different clients.
    const std::string_view credentials = header.substr(header.rfind(' ') + 1);
    if (is_authenticated_ && credentials == client_key_) {
      return std::nullopt;
    }
    auto refusal = state_->authenticator ? state_->authenticator(request_) : std::nullopt;
    is_authenticated_ = !refusal;
    client_key_ = refusal ? "" : credentials;
    return refusal;
  }

  // A chunked body declares no size, so it reserves the maximum once it has become large.
  std::optional<HttpResponse> reserve_body() {
    const auto declared_bytes = parser_->content_length();
    if (reserved_body_bytes_ > 0 ||
        declared_bytes.value_or(parser_->get().body().size()) <= kSmallBodyBytes) {
      return std::nullopt;
    }
    is_authenticated_ = false;  // The credentials may have been revoked since their last check.
    if (auto refusal = authenticate_client()) {
      return refusal;
    }
    const std::size_t size = declared_bytes.value_or(kMaxHttpBodyBytes);
    if (!state_->totals->request_budget.try_reserve_bytes(client_key_, size)) {
      return make_problem_response(429, "too many large requests are in progress");
    }
    reserved_body_bytes_ = size;
    return std::nullopt;
  }

  void reserve_response(HttpResponse& response) {
    if (const std::size_t size = response.body.size(); size > kSmallBodyBytes) {
      if (state_->totals->response_budget.try_reserve_bytes(client_key_, size)) {
        reserved_response_bytes_ = size;
      } else {
        response = make_budget_problem(request_, size);
      }
      response.body.shrink_to_fit();
    }
  }

  void send_continue() {
    output_header_ = "HTTP/1.1 100 Continue\r\n\r\n";
    asio::async_write(stream_, asio::buffer(output_header_),
                      [self = this->shared_from_this()](ErrorCode error, std::size_t) {
                        if (!error) {
                          self->parse_input();
                        }
                      });
  }

  void dispatch_request() {
    const tcp_info info = request_.method == "POST" ? read_tcp_info(get_socket()) : tcp_info{};
    request_.unread_time = info.tcpi_last_data_recv * 1ms;
    const HttpServerSettings& settings = state_->settings;
    if (is_stale_request(info, settings)) {
      return refuse_late_request();
    }
    if (settings.can_undo_write == nullptr || !settings.can_undo_write(request_) ||
        read_brain_clock() - ready_time_ <= settings.max_closed_write_age) {
      return call_handler();
    }
    // The client's FIN can need a retransmission of its own, or a further call of a proxy.
    constexpr Duration kMinFinWaitTime = 20ms;
    const auto timer = std::make_shared<asio::steady_timer>(get_socket().get_executor(),
                                                            kMinFinWaitTime + 2us * info.tcpi_rtt);
    timer->async_wait([self = this->shared_from_this(), timer](ErrorCode) {
      const tcp_info current = read_tcp_info(self->get_socket());
      self->request_.unread_time = current.tcpi_last_data_recv * 1ms;
      current.tcpi_state == TCP_ESTABLISHED ? self->call_handler() : self->refuse_late_request();
    });
  }

  void refuse_late_request() {
    send_response(make_problem_response(429, "this server read the request too late"),
                  /*keeps_alive=*/false);
  }

  void call_handler() {
    request_.body = std::move(parser_->get().body());
    deadline_ = BrainTime::max();
    is_active_ = true;
    ++state_->totals->active_request_count;
    state_->handler(read_brain_clock(), request_,
                    [self = this->shared_from_this()](BrainTime, HttpResponse response) {
                      self->send_response(std::move(response), self->parser_->keep_alive());
                    });
    // The reservation now covers what the handler has kept of the body.
    std::string().swap(request_.body);
  }

  void send_response(HttpResponse response, bool keeps_alive) {
    reserve_response(response);
    ++state_->totals->response_counts.at(response.status);
    set_timeout(state_->settings.request_timeout);
    format_response_header(response, keeps_alive, output_header_);
    if (parser_->get().method() == http::verb::head) {
      response.body.clear();
    } else if (response.body.size() <= kSmallBodyBytes) {
      // TLS would send two buffers as two records, in two system calls.
      output_header_ += std::exchange(response.body, {});
    }
    output_body_ = std::move(response.body);
    asio::async_write(stream_, std::array{asio::buffer(output_header_), asio::buffer(output_body_)},
                      [self = this->shared_from_this(), keeps_alive](ErrorCode error, std::size_t) {
                        self->finish_request();
                        if (!error) {
                          keeps_alive ? self->wait_for_request() : self->start_closing();
                        }
                      });
  }

  void finish_request() {
    state_->totals->active_request_count -= std::exchange(is_active_, false) ? 1 : 0;
    entry_->mark_idle(is_authenticated_);
    state_->totals->response_budget.release_bytes(client_key_,
                                                  std::exchange(reserved_response_bytes_, 0));
    state_->totals->request_budget.release_bytes(client_key_, reserved_body_bytes_);
    if (std::exchange(reserved_body_bytes_, 0) > 0) {
      input_.shrink_to_fit();
    }
    std::string().swap(output_body_);
    parser_.reset();
  }

  void wait_for_request() {
    set_timeout(state_->settings.idle_timeout);
    start_request();
  }

  // An OpenSSL 3 client that reads to the end reports an error unless close_notify precedes it.
  void start_closing() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      // Otherwise the shutdown would wait for the client's alert.
      SSL_set_shutdown(stream_.native_handle(), SSL_RECEIVED_SHUTDOWN);
      stream_.async_shutdown(
          [self = this->shared_from_this()](ErrorCode) { self->close_output(); });
    } else {
      close_output();
    }
  }

  // Closing a socket with unread input resets the connection, and the client could lose the
  // response. So the input is discarded until the client closes or the deadline passes.
  void close_output() {
    ErrorCode ignored_error;
    get_socket().shutdown(TcpSocket::shutdown_send, ignored_error);
    discard_input();
  }

  void discard_input() {
    get_socket().async_read_some(input_.prepare(kMaxHeaderBytes),
                                 [self = this->shared_from_this()](ErrorCode error, std::size_t) {
                                   if (!error) {
                                     self->discard_input();
                                   }
                                 });
  }

  std::shared_ptr<HttpServerState> state_;
  Stream stream_;
  std::unique_ptr<ConnectionTable::Entry> entry_;  // Destroyed before `stream_`.
  BrainTime deadline_;
  BrainTime ready_time_;  // When the session began to wait for the current request.
  boost::beast::flat_buffer input_;
  std::optional<RequestParser> parser_;
  HttpRequest request_;
  std::string output_header_;
  std::string output_body_;
  std::size_t reserved_body_bytes_ = 0;
  std::size_t reserved_response_bytes_ = 0;
  std::string client_key_;  // The Authorization header if it is valid, and otherwise empty.
  bool is_authenticated_ = false;
  std::size_t header_bytes_ = 0;
  bool is_idle_ = true;  // No byte of the next request has arrived.
  bool is_active_ = false;
};

}  // namespace

void start_http_session(std::shared_ptr<HttpServerState> state, HttpConnection connection,
                        asio::ssl::context* tls_context) {
  if (tls_context != nullptr) {
    // The stream holds its own reference to the OpenSSL context, so a reload can replace it.
    TlsStream stream(std::move(connection.socket), *tls_context);
    std::make_shared<Session<TlsStream>>(std::move(state), std::move(stream),
                                         std::move(connection.entry))
        ->start_session();
  } else {
    std::make_shared<Session<TcpSocket>>(std::move(state), std::move(connection.socket),
                                         std::move(connection.entry))
        ->start_session();
  }
}

}  // namespace fleetbrain
