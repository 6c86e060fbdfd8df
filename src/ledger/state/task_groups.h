#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ledger/state/site_host.h"

namespace fleetbrain {

// The members of each group of tasks, and their counts by state. Nothing is in memory.
class TaskGroups {
 public:
  explicit TaskGroups(StateStore& store) : store_(store) {}

  // Returns STATUS_NOT_FOUND if no task has the group.
  [[nodiscard]] proto::LedgerResponse read_group(std::string_view group) const;
  [[nodiscard]] std::vector<std::string> list_task_ids(std::string_view group,
                                                       std::string_view after_id,
                                                       std::size_t limit) const;

  // Does nothing for a task without a group. std::nullopt is the state of a task that is not in
  // the group.
  void record_transition(const proto::Task& task, std::optional<proto::TaskState> previous_state,
                         std::optional<proto::TaskState> state);

 private:
  StateStore& store_;
};

}  // namespace fleetbrain
