#include "etcd_client.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <array>
#include <stdexcept>

#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

std::string_view to_text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  return {const_cast<std::uint8_t*>(get_bytes(name)), const_cast<std::uint8_t*>(get_bytes(value)),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

// An uncompressed gRPC message that holds etcdserverpb.PutRequest{key = 1, value = 2}.
std::string encode_put_request(std::string_view key, std::string_view value) {
  CHECK(key.size() < 128 && value.size() < 128);
  std::string body;
  append_fields(body, std::uint8_t{0},
                htonl(static_cast<std::uint32_t>(4 + key.size() + value.size())));
  append_fields(body, std::uint8_t{0x0a}, static_cast<std::uint8_t>(key.size()));
  body.append(key);
  append_fields(body, std::uint8_t{0x12}, static_cast<std::uint8_t>(value.size()));
  return body.append(value);
}

}  // namespace

EtcdClient::EtcdClient(const Endpoint& endpoint) : authority_(format_endpoint(endpoint)) {
  const SocketAddress address = to_socket_address(endpoint);
  socket_ = FileDescriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (!socket_ || connect(socket_.get(), address.get_pointer(), address.size) != 0 ||
      setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) != 0) {
    throw std::runtime_error(make_system_error("cannot connect to " + authority_).message);
  }
  create_session();
}

void EtcdClient::create_session() {
  nghttp2_session_callbacks* callbacks = nullptr;
  CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks,
      [](nghttp2_session*, const nghttp2_frame*, const std::uint8_t* name, std::size_t name_size,
         const std::uint8_t* value, std::size_t value_size, std::uint8_t, void* client) {
        if (to_text(name, name_size) == "grpc-status") {
          static_cast<EtcdClient*>(client)->has_ok_status_ = to_text(value, value_size) == "0";
        }
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks, [](nghttp2_session*, std::int32_t, std::uint32_t, void* client) {
        static_cast<EtcdClient*>(client)->is_stream_open_ = false;
        return 0;
      });
  nghttp2_session* session = nullptr;
  CHECK(nghttp2_session_client_new(&session, callbacks, this) == 0);
  nghttp2_session_callbacks_del(callbacks);
  session_.reset(session);
  CHECK(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, nullptr, 0) == 0);
}

bool EtcdClient::put_value(std::string_view key, std::string_view value) {
  unsent_body_ = encode_put_request(key, value);
  const std::array headers = {make_header(":method", "POST"),
                              make_header(":scheme", "http"),
                              make_header(":path", "/etcdserverpb.KV/Put"),
                              make_header(":authority", authority_),
                              make_header("content-type", "application/grpc"),
                              make_header("te", "trailers")};
  nghttp2_data_provider provider{};
  provider.read_callback = [](nghttp2_session*, std::int32_t, std::uint8_t* buffer,
                              std::size_t capacity, std::uint32_t* flags, nghttp2_data_source*,
                              void* client) {
    std::string& body = static_cast<EtcdClient*>(client)->unsent_body_;
    const std::size_t size = body.copy(reinterpret_cast<char*>(buffer), capacity);
    *flags |= body.erase(0, size).empty() ? NGHTTP2_DATA_FLAG_EOF : 0;
    return static_cast<ssize_t>(size);
  };
  has_ok_status_ = false;
  is_stream_open_ = nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(),
                                           &provider, nullptr) > 0;
  while (is_stream_open_ && exchange_frames()) {
  }
  return has_ok_status_;
}

bool EtcdClient::exchange_frames() {
  std::string output;
  const std::uint8_t* frame = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_.get(), &frame)) > 0;) {
    output.append(to_text(frame, size));
  }
  if (!write_all(socket_.get(), output)) {
    return false;
  }
  std::array<std::uint8_t, 4096> input{};
  const ssize_t size = read(socket_.get(), input.data(), input.size());
  return size > 0 && nghttp2_session_mem_recv(session_.get(), input.data(), size) == size;
}

}  // namespace fleetbrain
