#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "fleetbrain/identifiers.h"
#include "ledger/ledger_client.h"

// A write takes effect at most once, and never after a definite answer. A Router therefore sends a
// second copy only of a repeatable write, or if the response to the first has is_unexecuted or
// records_write_id. A receiver executes no other copy.
namespace fleetbrain {

// True for the requests of clients and operators that change something.
[[nodiscard]] bool is_client_write(const proto::LedgerRequest& request);
// True if the state machine ignores a copy of the write once another copy has succeeded.
[[nodiscard]] bool is_repeatable_write(const proto::LedgerRequest& request);
// Makes the copies of an audit record recognizable. No-op for any other request.
void set_action_id(proto::LedgerRequest& request, std::uint64_t request_id);
// True for a write that is no ledger command. The write_id is recorded with its audit entry.
[[nodiscard]] bool is_recorded_after_success(const proto::LedgerRequest& request);
// Returns the read that answers a copy of such a write. Requires is_recorded_after_success.
[[nodiscard]] proto::LedgerRequest make_read_for_copy(const proto::LedgerRequest& request);
// Gives an id to a write that needs one and has none, and removes one that nothing records.
void set_write_id(proto::LedgerRequest& request, BrainId brain_id, std::uint64_t request_id);
// True if the response refuses the write, or a part of it that another copy could still apply.
[[nodiscard]] bool has_refusal(const proto::LedgerResponse& response);
// The same, except for STATUS_UNAVAILABLE, which leaves the outcome unknown.
[[nodiscard]] bool has_definite_refusal(const proto::LedgerResponse& response);

// The recently forwarded writes. It must outlive the callbacks that it has wrapped.
class ReceivedWrites {
 public:
  // The sender and its request id.
  using Key = std::pair<BrainId, std::uint64_t>;

  // Returns false for a copy that must not be executed. Otherwise it wraps `callback`.
  [[nodiscard]] bool admit_write(const Key& key, bool is_repeatable, LedgerCallback& callback);

 private:
  class Attempt;

  std::map<Key, bool> permissions_;  // Whether a copy may be executed.
  // The limit is a count and no time, because a pause of this process delays the copies too.
  std::deque<Key> keys_by_age_;
};

}  // namespace fleetbrain
