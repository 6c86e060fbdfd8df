#include "http/http_client.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>

#include "common/check.h"
#include "config/certificate.h"
#include "http/beast_messages.h"
#include "net/event_loop.h"
#include "tls/tls_client.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr Duration kMaxConnectTimeout = 2s;

}  // namespace

Result<HttpOrigin> parse_origin(std::string_view url) {
  const bool uses_tls = boost::istarts_with(url, "https://");
  if (!uses_tls && !boost::istarts_with(url, "http://")) {
    return Error{fmt::format("URL \"{}\" does not start with http:// or https://", url)};
  }
  std::string_view address = url.substr(url.find("//") + 2);
  address.remove_suffix(address.ends_with('/') ? 1 : 0);
  const auto endpoint = resolve_endpoint(address);
  RETURN_IF_ERROR(endpoint);
  if (!uses_tls && !is_loopback(*endpoint)) {
    return Error{fmt::format("URL \"{}\" is not a loopback address, so it needs https://", url)};
  }
  return HttpOrigin{*endpoint, get_host(address), uses_tls};
}

HttpOrigin make_origin(const Endpoint& endpoint) {
  return {endpoint, get_host(format_endpoint(endpoint)), !is_loopback(endpoint)};
}

std::string format_origin(const HttpOrigin& origin) {
  return (origin.uses_tls ? "https://" : "http://") + format_endpoint(origin.endpoint);
}

std::string encode_url_component(std::string_view text) {
  std::string result;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_unreserved = std::isalnum(byte) != 0 || byte == '-' || byte == '_';
    result += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return result;
}

// Its methods throw boost::system::system_error, after which it must be destroyed.
class HttpClient::Connection {
 public:
  Connection(const HttpOrigin& origin, const std::filesystem::path& ca_path, Duration timeout)
      : deadline_(read_brain_clock() + std::min(timeout, kMaxConnectTimeout)) {
    socket_.async_connect(to_tcp_endpoint(origin.endpoint), Completion{error_});
    wait_for_completion();
    socket_.set_option(asio::ip::tcp::no_delay(true));
    if (origin.uses_tls) {
      start_tls(origin.host, ca_path);
    }
  }

  HttpResponse send_request(const BeastRequest& message, Duration timeout) {
    deadline_ = read_brain_clock() + timeout;
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxResponseBytes);
    const auto exchange_messages = [&](auto& stream) {
      http::async_write(stream, message, Completion{error_});
      wait_for_completion();
      http::async_read(stream, input_, parser, Completion{error_});
      wait_for_completion();
    };
    tls_stream_ ? exchange_messages(*tls_stream_) : exchange_messages(socket_);
    is_reusable_ = parser.keep_alive();
    return from_beast_response(parser.release());
  }

  [[nodiscard]] bool is_reusable() const { return is_reusable_; }

 private:
  struct Completion {
    void operator()(ErrorCode new_error, std::size_t /*size*/ = 0) const { error = new_error; }
    ErrorCode& error;
  };

  void start_tls(const std::string& host, const std::filesystem::path& ca_path) {
    asio::ssl::context context = make_tls_client_context(ca_path);
    tls_stream_.emplace(socket_, context);
    set_tls_server_name(tls_stream_->native_handle(), host);
    tls_stream_->set_verify_callback(
        [host, has_ca_file = !ca_path.empty()](bool is_valid, asio::ssl::verify_context& chain) {
          using Verification = asio::ssl::host_name_verification;
          return Verification(host)(is_valid, chain) ||
                 (has_ca_file && Verification(kCertificateHostName)(is_valid, chain));
        });
    tls_stream_->async_handshake(asio::ssl::stream_base::client, Completion{error_});
    wait_for_completion();
  }

  void wait_for_completion() {
    loop_.restart();
    loop_.run_for(deadline_ - read_brain_clock());
    if (!loop_.stopped()) {
      close_socket(socket_);
      loop_.run();
      error_ = asio::error::timed_out;
    }
    if (error_) {
      throw boost::system::system_error(error_);
    }
  }

  EventLoop loop_{/*concurrency_hint=*/1};
  TcpSocket socket_{loop_};
  std::optional<asio::ssl::stream<TcpSocket&>> tls_stream_;
  boost::beast::flat_buffer input_;
  BrainTime deadline_;
  ErrorCode error_;
  bool is_reusable_ = true;
};

HttpClient::HttpClient(HttpOrigin origin, std::filesystem::path ca_path)
    : origin_(std::move(origin)), ca_path_(std::move(ca_path)) {}

HttpClient::~HttpClient() = default;

Result<HttpResponse> HttpClient::send_request(const HttpRequest& request, Duration timeout) {
  const BeastRequest message = to_beast_request(origin_.endpoint, request);
  try {
    if (!connection_ || !connection_->is_reusable()) {
      connection_ = std::make_unique<Connection>(origin_, ca_path_, timeout);
    }
    return connection_->send_request(message, timeout);
  } catch (const boost::system::system_error& error) {
    connection_.reset();
    return Error{format_origin(origin_) + ": " + error.code().message()};
  }
}

}  // namespace fleetbrain
