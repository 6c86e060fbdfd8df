#pragma once

#include <memory>
#include <string_view>

#include "config/adapter_settings.h"

namespace fleetbrain {

// A blocking websocket connection with deadlines. Any Error closes the connection, so a message
// that arrives after its deadline is never read.
class WebsocketClient {
 public:
  struct Message {
    std::string_view bytes;  // Valid until the next call.
    bool is_text = false;
  };

  WebsocketClient();
  ~WebsocketClient();

  // Replaces any previous connection. An empty `authorization` sends no such header, and an empty
  // `ca_path` trusts the system's authorities. Each call must name the same `server`.
  Result<> open_connection(const OpenpiServer& server, const std::string& authorization,
                           const std::filesystem::path& ca_path, BrainTime deadline);
  void close_connection();
  // Each requires an open connection.
  Result<> send_message(std::string_view bytes, BrainTime deadline);
  Result<Message> receive_message(BrainTime deadline);

  // Any thread. Fails the call in progress and every later one.
  void cancel_calls();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
