#include "policy/openpi/server_connection.h"

#include <algorithm>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "config/secrets.h"
#include "policy/openpi/openpi_codec.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// The server pings every 20 s, and closes the connection if no pong follows within 20 s. Pings are
// answered only during a call, so an idle connection is replaced. That also finds a dead server.
constexpr Duration kMaxIdleTime = 2s;
// A new connection starts a new session, so one that has a history is kept for longer.
constexpr Duration kMaxSessionIdleTime = 15s;

// The header that openpi's own client sends. Empty if `api_key_path` is empty.
Result<std::string> read_authorization(const std::filesystem::path& api_key_path) {
  if (api_key_path.empty()) {
    return std::string();
  }
  const Result<std::string> key = read_secret_file(api_key_path);
  RETURN_IF_ERROR(key);
  if (key->empty() || std::ranges::any_of(*key, [](unsigned char byte) { return byte < ' '; })) {
    return Error{api_key_path.string() + ": expected an API key on one line"};
  }
  return "Api-Key " + *key;
}

}  // namespace

Result<> ServerConnection::open_connection(BrainTime deadline) {
  close_connection();
  const Result<std::string> authorization = read_authorization(settings_.api_key_path);
  RETURN_IF_ERROR(authorization);
  RETURN_IF_ERROR(client_.open_connection(server_, *authorization, settings_.ca_path, deadline));
  const Result<WebsocketClient::Message> metadata = client_.receive_message(deadline);
  RETURN_IF_ERROR(metadata);
  needs_session_id_ = needs_openpi_session(metadata->bytes);
  last_reply_time_ = read_brain_clock();
  return {};
}

void ServerConnection::close_connection() {
  client_.close_connection();
  last_reply_time_.reset();
  end_session();
}

Result<> ServerConnection::refresh_connection() {
  if (!has_reply_within(kMaxIdleTime)) {
    RETURN_IF_ERROR(open_connection(read_brain_clock() + settings_.request_timeout));
  }
  if (needs_session_id_ && settings_.max_session_count == 0) {
    return Error{
        "the server announces needs_session_id, so its model keeps a history for each robot. Set "
        "policy.openpi.max_sessions to the number of histories that it can hold"};
  }
  return {};
}

Result<> ServerConnection::select_session(std::optional<std::uint64_t> cache_id) {
  if (cache_id && cache_id == cache_id_ && has_reply_within(kMaxSessionIdleTime)) {
    return {};
  }
  RETURN_IF_ERROR(refresh_connection());
  cache_id_ = cache_id;
  // A server can keep a history under its id for good, so no id is ever used again.
  if (settings_.max_session_count > 0) {
    session_id_ = to_string(boost::uuids::random_generator()());
  }
  return {};
}

Result<WebsocketClient::Message> ServerConnection::exchange_messages(std::string& request,
                                                                     BrainTime deadline) {
  if (settings_.max_session_count > 0) {
    set_openpi_session(session_id_, request);
  }
  RETURN_IF_ERROR(client_.send_message(request, deadline));
  Result<WebsocketClient::Message> reply = client_.receive_message(deadline);
  last_reply_time_ = reply && !reply->is_text ? std::optional(read_brain_clock()) : std::nullopt;
  return reply;
}

}  // namespace fleetbrain
