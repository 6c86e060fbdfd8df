#include "raft/message_validation.h"

#include "raft/configuration.h"
#include "raft/incarnation_vector.h"
#include "raft/log.h"

namespace fleetbrain::raft {
namespace {

constexpr int kMaxIncarnationCount = 4096;
// Counters stay below this, so that adding to them cannot overflow.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;
constexpr std::uint64_t kMaxQuorumAgeMilliseconds = std::uint64_t{1} << 41;  // 69 years.

bool is_valid_segment(const LogSegment& segment, Term sender_term) {
  LogPosition position = decode_position(segment.previous());
  if (position.index >= kMaxCounter) {
    return false;
  }
  for (const Entry& entry : segment.entries()) {
    if (entry.index() != position.index + 1 || entry.term() < position.term ||
        (entry.has_configuration() && !is_valid_configuration(entry.configuration()))) {
      return false;
    }
    position = {entry.term(), entry.index()};
  }
  return position.term <= sender_term;
}

bool is_valid_vector(const Message& message) {
  const IncarnationVector& vector = message.incarnations();
  return vector.size() <= kMaxIncarnationCount &&
         find_incarnation(vector, MemberId{message.sender_id()}) != 0 &&
         std::all_of(vector.begin(), vector.end(),
                     [](const auto& incarnation) { return incarnation.number() < kMaxCounter; });
}

}  // namespace

bool is_well_formed(const Message& message) {
  if (message.sender_id() == message.receiver_id() || message.term() >= kMaxCounter ||
      message.quorum_age_ms() > kMaxQuorumAgeMilliseconds || !is_valid_vector(message)) {
    return false;
  }
  switch (message.body_case()) {
    case Message::kAppendRequest:
      return is_valid_segment(message.append_request().segment(), message.term());
    case Message::kFetchReply:
      return is_valid_segment(message.fetch_reply().segment(), message.term());
    case Message::kRecoveryReply:
      // Only an empty log has no configuration.
      return decode_position(message.recovery_reply().last_position()) == LogPosition{} ||
             is_valid_configuration(message.recovery_reply().configuration());
    default:
      return true;
  }
}

}  // namespace fleetbrain::raft
