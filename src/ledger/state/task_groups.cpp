#include "ledger/state/task_groups.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/state/responses.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

std::string make_member_key(std::string_view group, std::string_view task_id) {
  return make_key(KeyPrefix::kGroupIndex, group).append(1, '\0').append(task_id);
}

}  // namespace

proto::LedgerResponse TaskGroups::read_group(std::string_view group) const {
  auto record = read_record<proto::Group>(store_, make_key(KeyPrefix::kGroup, group));
  if (!record) {
    return make_error_response(proto::LedgerResponse::STATUS_NOT_FOUND,
                               fmt::format("no task has group={}", group));
  }
  proto::LedgerResponse response;
  *response.mutable_group() = std::move(*record);
  return response;
}

std::vector<std::string> TaskGroups::list_task_ids(std::string_view group,
                                                   std::string_view after_id,
                                                   std::size_t limit) const {
  const std::size_t id_offset = make_member_key(group, {}).size();
  std::vector<std::string> task_ids;
  store_.scan_range(make_member_key(group, after_id) + '\0',
                    make_key(KeyPrefix::kGroupIndex, group) + '\1',
                    [&](std::string_view key, std::string_view) {
                      task_ids.emplace_back(key.substr(id_offset));
                      return task_ids.size() < limit;
                    });
  return task_ids;
}

void TaskGroups::record_transition(const proto::Task& task,
                                   std::optional<proto::TaskState> previous_state,
                                   std::optional<proto::TaskState> state) {
  if (task.group().empty() || previous_state == state) {
    return;
  }
  const std::string key = make_key(KeyPrefix::kGroup, task.group());
  proto::Group group = read_record<proto::Group>(store_, key).value_or(proto::Group{});
  auto& counts = *group.mutable_task_counts();
  counts.Resize(proto::TaskState_ARRAYSIZE, 0);
  if (previous_state) {
    --counts[*previous_state];
  } else {
    store_.put_value(make_member_key(task.group(), task.id()), {});
  }
  if (state) {
    ++counts[*state];
  } else {
    store_.erase_value(make_member_key(task.group(), task.id()));
  }
  if (std::ranges::max(counts) > 0) {
    store_.put_value(key, group.SerializeAsString());
  } else {
    store_.erase_value(key);
  }
}

}  // namespace fleetbrain
