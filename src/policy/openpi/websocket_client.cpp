#include "policy/openpi/websocket_client.h"

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <optional>
#include <variant>

#include "policy/openpi/server_resolver.h"
#include "support/common/check.h"
#include "support/tls/tls_client.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;
using Tcp = asio::ip::tcp;
using PlainStream = websocket::stream<Tcp::socket&, /*deflateSupported=*/false>;
using TlsStream = websocket::stream<asio::ssl::stream<Tcp::socket&>, /*deflateSupported=*/false>;

constexpr std::size_t kMaxMessageBytes = 16 << 20;
// The size of the pieces in which a message is masked and written.
constexpr std::size_t kWriteBufferBytes = 128 << 10;

}  // namespace

struct WebsocketClient::Implementation {
  void close_socket() {
    boost::system::error_code ignored_error;
    socket.close(ignored_error);
  }

  // Runs the asynchronous operation that `start` begins, and closes the socket unless it succeeds.
  template <typename Start>
  Result<> run_operation(const char* name, BrainTime deadline, const Start& start) {
    std::optional<boost::system::error_code> result;
    context.restart();
    start([&result](boost::system::error_code error, auto...) { result = error; });
    while (!result && !is_cancelled && read_brain_clock() < deadline) {
      context.run_one_for(deadline - read_brain_clock());
    }
    if (result && !*result) {
      return {};
    }
    const char* interruption = is_cancelled ? "cancelled" : "timed out";
    Error error{std::string(name) + ": " + (result ? result->message() : interruption)};
    close_socket();
    context.restart();
    context.run();  // The handler refers to `result`.
    return error;
  }

  Result<> connect_socket(const Endpoint& server_endpoint, BrainTime deadline) {
    close_socket();
    const SocketAddress address = to_socket_address(server_endpoint);
    Tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), address.get_pointer(), address.size);
    RETURN_IF_ERROR(run_operation("connect", deadline,
                                  [&](auto handler) { socket.async_connect(endpoint, handler); }));
    boost::system::error_code ignored_error;
    socket.set_option(Tcp::no_delay(true), ignored_error);
    return {};
  }

  // Tries each address of `host`, with an equal share of the remaining time.
  Result<> connect_host(const std::string& host, BrainTime deadline) {
    if (!resolver) {
      resolver.emplace([host] { return resolve_endpoints(host); });
    }
    const ServerResolver::Endpoints endpoints = resolver->get_endpoints(deadline, is_cancelled);
    RETURN_IF_ERROR(endpoints);
    Result<> result;
    for (auto remaining_count = std::ssize(*endpoints); const Endpoint& endpoint : *endpoints) {
      const BrainTime now = read_brain_clock();
      result = connect_socket(endpoint, now + (deadline - now) / remaining_count--);
      if (result) {
        resolver->prefer_endpoint(endpoint);
        break;
      }
    }
    return result;
  }

  Result<> start_tls(const std::string& host, const std::filesystem::path& ca_path,
                     BrainTime deadline) {
    try {
      asio::ssl::context tls_context = make_tls_client_context(ca_path);
      stream.emplace<TlsStream>(socket, tls_context);
    } catch (const boost::system::system_error& error) {
      close_socket();
      return Error{"cannot load ca_file " + ca_path.string() + ": " + error.code().message()};
    }
    auto& tls_stream = std::get<TlsStream>(stream).next_layer();
    set_tls_server_name(tls_stream.native_handle(), host);
    tls_stream.set_verify_callback(asio::ssl::host_name_verification(host));
    return run_operation("TLS handshake", deadline, [&](auto handler) {
      tls_stream.async_handshake(asio::ssl::stream_base::client, handler);
    });
  }

  Result<> upgrade_connection(auto& websocket_stream, const OpenpiServer& server,
                              const std::string& authorization, BrainTime deadline) {
    websocket_stream.binary(true);
    websocket_stream.auto_fragment(false);
    websocket_stream.write_buffer_bytes(kWriteBufferBytes);
    websocket_stream.read_message_max(kMaxMessageBytes);
    if (!authorization.empty()) {
      websocket_stream.set_option(
          websocket::stream_base::decorator([authorization](websocket::request_type& request) {
            request.set(boost::beast::http::field::authorization, authorization);
          }));
    }
    websocket::response_type response;
    Result<> result = run_operation("websocket handshake", deadline, [&](auto handler) {
      websocket_stream.async_handshake(response, server.host, server.target, handler);
    });
    if (!result && response.result_int() >= 300) {
      return Error{"websocket handshake: HTTP status " + std::to_string(response.result_int())};
    }
    return result;
  }

  std::optional<ServerResolver> resolver;
  asio::io_context context{1};
  Tcp::socket socket{context};
  std::variant<PlainStream, TlsStream> stream{std::in_place_type<PlainStream>, socket};
  boost::beast::flat_buffer buffer;
  std::atomic<bool> is_cancelled = false;
};

WebsocketClient::WebsocketClient() : implementation_(std::make_unique<Implementation>()) {}
WebsocketClient::~WebsocketClient() = default;

Result<> WebsocketClient::open_connection(const OpenpiServer& server,
                                          const std::string& authorization,
                                          const std::filesystem::path& ca_path,
                                          BrainTime deadline) {
  RETURN_IF_ERROR(implementation_->connect_host(server.host, deadline));
  if (server.uses_tls) {
    RETURN_IF_ERROR(implementation_->start_tls(get_host(server.host), ca_path, deadline));
  } else {
    implementation_->stream.emplace<PlainStream>(implementation_->socket);
  }
  return std::visit(
      [&](auto& stream) {
        return implementation_->upgrade_connection(stream, server, authorization, deadline);
      },
      implementation_->stream);
}

void WebsocketClient::close_connection() { implementation_->close_socket(); }

Result<> WebsocketClient::send_message(std::string_view bytes, BrainTime deadline) {
  return implementation_->run_operation("send", deadline, [&](auto handler) {
    std::visit([&](auto& stream) { stream.async_write(asio::buffer(bytes), handler); },
               implementation_->stream);
  });
}

Result<WebsocketClient::Message> WebsocketClient::receive_message(BrainTime deadline) {
  boost::beast::flat_buffer& buffer = implementation_->buffer;
  buffer.clear();
  RETURN_IF_ERROR(implementation_->run_operation("receive", deadline, [&](auto handler) {
    std::visit([&](auto& stream) { stream.async_read(buffer, handler); }, implementation_->stream);
  }));
  return Message{
      {static_cast<const char*>(buffer.data().data()), buffer.size()},
      std::visit([](auto& stream) { return stream.got_text(); }, implementation_->stream)};
}

void WebsocketClient::cancel_calls() {
  implementation_->is_cancelled = true;
  asio::post(implementation_->context, [] {});
}

}  // namespace fleetbrain
