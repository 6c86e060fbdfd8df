#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "proto/ledger.pb.h"

namespace fleetbrain {

// One response for each operation of a command.
using CommandResult = std::vector<proto::LedgerResponse>;

// The replicated key-value state of one site. Reads see every applied command. Writes are allowed
// only while a command is applied, and are stored atomically with that command's log index.
class StateStore {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~StateStore() = default;
  virtual std::optional<std::string> get_value(std::string_view key) = 0;
  // Visits the keys in [begin_key, end_key) in ascending byte order. `visitor` must not write.
  virtual void scan_range(std::string_view begin_key, std::string_view end_key,
                          const Visitor& visitor) = 0;
  virtual void put_value(std::string_view key, std::string value) = 0;
  virtual void erase_value(std::string_view key) = 0;
};

// What a replica provides to its SiteService. Each callback runs exactly once, never inside the
// call that registered it, unless the SiteService is destroyed first.
class SiteHost {
 public:
  // `result` is the return value of SiteService::apply_command, or std::nullopt if this replica
  // lost leadership first, in which case the command may still be committed.
  using CommitCallback = std::function<void(BrainTime now, std::optional<CommandResult> result)>;
  // If `is_leader`, the state includes every command committed before the confirm_read call.
  using ReadCallback = std::function<void(BrainTime now, bool is_leader)>;

  virtual ~SiteHost() = default;
  virtual StateStore& get_state_store() = 0;
  virtual WallTime get_wall_time() = 0;
  // When this leader next sends to its followers even without a command. It can be in the past.
  [[nodiscard]] virtual BrainTime get_next_send_time() const = 0;
  // The highest ledger version that every member of the group is known to support.
  [[nodiscard]] virtual std::uint32_t get_common_ledger_version(BrainTime now) const = 0;
  // Of the group's committed configuration. It never decreases within a generation.
  [[nodiscard]] virtual std::uint64_t get_voter_change_count() const = 0;
  // False if `generation`, which another history has started and the robot has seen, may have
  // replaced this history.
  [[nodiscard]] virtual bool has_outlasted_generation(std::uint32_t /*generation*/,
                                                      RobotId /*robot_id*/) const {
    return true;
  }
  virtual void propose_command(std::string command, CommitCallback callback) = 0;
  virtual void confirm_read(ReadCallback callback) = 0;
  // The prompt may be lost.
  virtual void send_prompt(BrainId brain_id, const proto::RobotPrompt& prompt) = 0;
  // After this call has returned, restarts the leadership in a generation above `used_generation`.
  virtual void request_generation(std::uint32_t used_generation) = 0;
};

}  // namespace fleetbrain
