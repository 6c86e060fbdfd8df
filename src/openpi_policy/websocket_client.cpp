#include "openpi_policy/websocket_client.h"

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <optional>

#include "common/check.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

constexpr std::size_t kMaxMessageBytes = 16 << 20;
// The size of the pieces in which a message is masked and written.
constexpr std::size_t kWriteBufferBytes = 128 << 10;

}  // namespace

struct WebsocketClient::Implementation {
  void close_socket() {
    boost::system::error_code ignored_error;
    if (stream) {
      stream->next_layer().close(ignored_error);
    }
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

  asio::io_context context{1};
  std::optional<boost::beast::websocket::stream<Tcp::socket, /*deflateSupported=*/false>> stream;
  boost::beast::flat_buffer buffer;
  std::atomic<bool> is_cancelled = false;
};

WebsocketClient::WebsocketClient() : implementation_(std::make_unique<Implementation>()) {}
WebsocketClient::~WebsocketClient() = default;

Result<> WebsocketClient::open_connection(const OpenpiServer& server, BrainTime deadline) {
  auto& stream = implementation_->stream.emplace(implementation_->context);
  stream.binary(true);
  stream.auto_fragment(false);
  stream.write_buffer_bytes(kWriteBufferBytes);
  stream.read_message_max(kMaxMessageBytes);
  const SocketAddress address = to_socket_address(server.endpoint);
  Tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), address.get_pointer(), address.size);
  RETURN_IF_ERROR(implementation_->run_operation("connect", deadline, [&](auto handler) {
    stream.next_layer().async_connect(endpoint, handler);
  }));
  boost::system::error_code ignored_error;
  stream.next_layer().set_option(Tcp::no_delay(true), ignored_error);
  return implementation_->run_operation("websocket handshake", deadline, [&](auto handler) {
    stream.async_handshake(server.host, server.target, handler);
  });
}

void WebsocketClient::close_connection() { implementation_->close_socket(); }

Result<> WebsocketClient::send_message(std::string_view bytes, BrainTime deadline) {
  return implementation_->run_operation("send", deadline, [&](auto handler) {
    implementation_->stream->async_write(asio::buffer(bytes), handler);
  });
}

Result<WebsocketClient::Message> WebsocketClient::receive_message(BrainTime deadline) {
  boost::beast::flat_buffer& buffer = implementation_->buffer;
  buffer.clear();
  RETURN_IF_ERROR(implementation_->run_operation("receive", deadline, [&](auto handler) {
    implementation_->stream->async_read(buffer, handler);
  }));
  return Message{{static_cast<const char*>(buffer.data().data()), buffer.size()},
                 implementation_->stream->got_text()};
}

void WebsocketClient::cancel_calls() {
  implementation_->is_cancelled = true;
  asio::post(implementation_->context, [] {});
}

}  // namespace fleetbrain
