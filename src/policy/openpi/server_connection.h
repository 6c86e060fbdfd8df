#pragma once

#include <optional>
#include <string>

#include "policy/openpi/websocket_client.h"

namespace fleetbrain {

// One connection to an openpi server. The protocol matches replies to requests by order, so one
// request is in flight at a time. With settings.max_session_count, it carries one session at a
// time, because some servers reset their model whenever a connection's session_id changes.
class ServerConnection {
 public:
  // Both must outlive the object.
  ServerConnection(const OpenpiSettings& settings, const OpenpiServer& server)
      : settings_(settings), server_(server) {}

  Result<> open_connection(BrainTime deadline);
  void close_connection();
  // Replaces a connection that is closed or idle.
  Result<> refresh_connection();
  // Like refresh_connection. Continues the session of `cache_id` if the connection has it, and
  // otherwise starts a new one. No later call continues the session of std::nullopt.
  Result<> select_session(std::optional<std::uint64_t> cache_id);
  // The next call starts a new session.
  void end_session() { cache_id_.reset(); }

  // Sends `request`, which is from encode_openpi_observation, in the selected session. A text reply
  // is a traceback, after which the connection is closed.
  Result<WebsocketClient::Message> exchange_messages(std::string& request, BrainTime deadline);
  // Any thread. Fails the call in progress and every later one.
  void cancel_calls() { client_.cancel_calls(); }

 private:
  [[nodiscard]] bool has_reply_within(Duration duration) const {
    return last_reply_time_ && read_brain_clock() - *last_reply_time_ <= duration;
  }

  const OpenpiSettings& settings_;
  const OpenpiServer& server_;
  WebsocketClient client_;
  std::optional<BrainTime> last_reply_time_;  // Absent without a connection.
  bool needs_session_id_ = false;             // As the server has announced.
  std::optional<std::uint64_t> cache_id_;
  std::string session_id_;
};

}  // namespace fleetbrain
