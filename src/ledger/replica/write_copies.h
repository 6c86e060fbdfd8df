#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "ledger/ledger_client.h"

// A write takes effect at most once, and never after a definite answer. A Router therefore sends a
// second copy only of a repeatable write, and a receiver executes only one copy of any write.
namespace fleetbrain {

// True for the requests of clients and operators that change something.
[[nodiscard]] bool is_client_write(const proto::LedgerRequest& request);
// True if the state machine ignores a copy of the write once another copy has succeeded.
[[nodiscard]] bool is_repeatable_write(const proto::LedgerRequest& request);
// True if the response refuses the write, or a part of it that another copy could still apply.
[[nodiscard]] bool has_refusal(const proto::LedgerResponse& response);

// The forwarded writes of which a further copy must not be executed.
class ReceivedWrites {
 public:
  // The sender and its request id.
  using Key = std::pair<BrainId, std::uint64_t>;

  // Returns false if `key` is present.
  [[nodiscard]] bool add_write(const Key& key);
  void remove_write(const Key& key);

 private:
  // The limit is a count and no time, because a pause of this process delays the copies too.
  std::set<Key> newer_keys_;
  std::set<Key> older_keys_;
};

}  // namespace fleetbrain
