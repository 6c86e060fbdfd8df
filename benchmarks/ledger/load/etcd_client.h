#pragma once

#include <nghttp2/nghttp2.h>

#include <memory>
#include <string>

#include "support/common/endpoint.h"
#include "support/common/file.h"

namespace fleetbrain {

// A blocking client of etcd's native gRPC interface, which is faster than its JSON gateway.
class EtcdClient {
 public:
  // Throws std::runtime_error if the connection fails.
  explicit EtcdClient(const Endpoint& endpoint);
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  // Returns whether etcd acknowledged the write. `key` and `value` are under 128 bytes each.
  bool put_value(std::string_view key, std::string_view value);

 private:
  void create_session();
  bool exchange_frames();

  std::string authority_;
  FileDescriptor socket_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr,
                                                                        nghttp2_session_del};
  std::string unsent_body_;
  bool is_stream_open_ = false;
  bool has_ok_status_ = false;
};

}  // namespace fleetbrain
