#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "ledger/state/state_records.h"
#include "ledger/state/task_groups.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {

inline constexpr std::size_t kMaxTaskIdBytes = 128;

constexpr bool is_open(proto::TaskState state) { return state <= proto::TASK_STATE_IN_DOUBT; }

// What a robot needs to take a task.
struct TaskRequirement {
  std::optional<RobotId> pinned_robot_id;
  std::string labels;
  friend auto operator<=>(const TaskRequirement&, const TaskRequirement&) = default;
};

TaskRequirement get_requirement(const proto::Task& task);

// The size of the task's payload, labels, group and history.
std::size_t get_content_bytes(const proto::Task& task);

// Stores and indexes a site's tasks; the task_* files decide their transitions. Open tasks are
// also in memory. A returned pointer is valid until the next write.
class TaskTable {
 public:
  static constexpr std::uint32_t kMaxPageSize = 1000;
  // A page ends before the task whose content would exceed this total.
  static constexpr std::size_t kMaxPagePayloadBytes = 512 << 10;

  // Negated priority, due time and queue_order.
  using QueueKey = std::tuple<std::int32_t, std::int64_t, std::uint64_t>;
  // Task ids by a number that is local to this object, and increases with each insertion.
  using RetryQueue = std::map<std::uint64_t, std::string>;

  static QueueKey get_queue_key(const proto::Task& task) {
    return {-task.priority(), task.due_time_ms() != 0 ? task.due_time_ms() : INT64_MAX,
            task.queue_order()};
  }

  // Loads the open tasks.
  explicit TaskTable(StateStore& store);

  [[nodiscard]] std::optional<proto::Task> find_task(std::string_view task_id) const;
  [[nodiscard]] std::optional<proto::Task> find_open_task(std::string_view task_id) const;
  // Returns what the id's tombstone holds, as a task that lacks its content and has
  // `submit_time_ms`. It can be stored like any closed task.
  [[nodiscard]] std::optional<proto::Task> find_purged_task(std::string_view task_id,
                                                            std::int64_t submit_time_ms = 0) const;
  // The task, or else find_purged_task.
  [[nodiscard]] std::optional<proto::Task> find_known_task(std::string_view task_id,
                                                           std::int64_t submit_time_ms = 0) const;
  // Empty if the id has no such record.
  [[nodiscard]] proto::ReleasedId read_released_id(std::string_view task_id) const;
  // The task that is assigned to the robot, or started by it and not in doubt.
  [[nodiscard]] const proto::Task* find_robot_task(RobotId robot_id) const;
  // The lowest id of the robot's tasks in doubt; empty without any.
  [[nodiscard]] std::string find_doubt_task_id(RobotId robot_id) const;
  // The queued task that the robot should run next: by QueueKey. Of the retry queue, only
  // claim.retry_task_id() is considered.
  [[nodiscard]] std::optional<proto::Task> find_next_task(const proto::RobotOperation& claim,
                                                          std::string_view robot_labels) const;
  // The queued tasks that have a failure_reason. They are in neither the shared nor a pinned queue.
  [[nodiscard]] const RetryQueue& get_retry_queue() const { return retry_queue_; }
  [[nodiscard]] proto::TaskPage list_tasks(const proto::ListTasksRequest& request) const;
  // Of the tasks in `first_state` or a later open state.
  [[nodiscard]] std::vector<std::string> get_open_task_ids(proto::TaskState first_state) const;

  // Requires is_open(state).
  [[nodiscard]] std::size_t get_task_count(proto::TaskState state) const {
    return open_tasks_[state].size();
  }
  // By the label set that their tasks require. None is empty.
  [[nodiscard]] const auto& get_shared_queues() const { return shared_queues_.by_labels; }
  // Of the tasks in the shared queues whose only pool label is that of `pool`.
  [[nodiscard]] std::size_t get_pool_task_count(const std::string& pool) const;
  // By pinned_robot_id. None is empty.
  [[nodiscard]] const auto& get_pinned_queues() const { return pinned_queues_; }
  [[nodiscard]] std::size_t get_pinned_queue_size(RobotId robot_id) const;
  [[nodiscard]] bool has_pinned_task(RobotId robot_id, std::string_view robot_labels) const;
  // One for each requirement of a queued task outside the retry queue.
  [[nodiscard]] std::size_t get_queue_count() const { return queue_count_; }
  [[nodiscard]] bool has_queue(const TaskRequirement& requirement) const;
  // Visits each requirement once, in no fixed order. Includes the retry queue.
  void visit_queued_requirements(
      const std::function<void(const TaskRequirement&, std::size_t task_count)>& visitor) const;
  // The number of store_task calls on this object.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] std::size_t count_queued_tasks(std::int32_t min_priority) const;
  // The get_content_bytes of all open tasks.
  [[nodiscard]] std::size_t get_payload_bytes() const { return payload_bytes_; }
  [[nodiscard]] const TaskGroups& get_groups() const { return groups_; }
  TaskGroups& get_groups() { return groups_; }

  // `previous_state` is std::nullopt for a new task.
  void store_task(proto::Task&& task, std::optional<proto::TaskState> previous_state);
  void erase_closed_task(const proto::Task& task);
  // Replaces the closed `task` by its tombstone.
  void purge_task(const proto::Task& task, std::uint32_t content_fingerprint);
  // Adds to the id's record. `pick` is empty if no pick of the task was counted.
  void store_released_id(const proto::AttemptKey& key, const proto::ReleasedId::CountedPick& pick);

 private:
  // Serialized, because a parsed task takes five allocations and over twice the memory.
  struct OpenTask {
    [[nodiscard]] std::string_view get_id() const { return {&record[id_offset], id_size}; }
    [[nodiscard]] proto::Task parse_task() const;

    std::string record;
    std::uint64_t slot = 0;
    std::uint32_t id_offset = 0;  // In `record`.
    std::uint32_t id_size = 0;
  };
  // Orders as the id does. Most comparisons end at `prefix`, without a cache miss on the id.
  struct IdKey {
    explicit IdKey(std::string_view task_id);
    [[nodiscard]] std::string_view get_id() const { return id; }

    std::uint64_t prefix = 0;  // The first 8 bytes, big-endian.
    std::string_view id;
  };
  // 16 bytes, so that a B-tree node holds 15 entries and a lookup visits few nodes.
  struct IdEntry {
    [[nodiscard]] std::string_view get_id() const { return open_task->get_id(); }

    std::uint64_t prefix = 0;  // As in IdKey.
    std::unique_ptr<OpenTask> open_task;
  };
  struct IdLess {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const auto& left, const auto& right) const {
      return left.prefix != right.prefix ? left.prefix < right.prefix
                                         : left.get_id() < right.get_id();
    }
  };
  using IdIndex = absl::btree_set<IdEntry, IdLess>;
  using Queue = absl::btree_map<QueueKey, const OpenTask*>;
  struct Queues {
    std::map<std::string, Queue> by_labels;
    std::size_t task_count = 0;
  };

  std::uint64_t allocate_slot();
  void insert_open_task(const proto::Task& task, std::string record, std::uint64_t slot);
  // Returns the task's slot.
  std::uint64_t remove_open_task(proto::TaskState state, std::string_view task_id);
  void enqueue_task(const proto::Task& task, const OpenTask* open_task);
  void dequeue_task(const proto::Task& task, const OpenTask* open_task);
  void add_pool_task_count(const proto::Task& task, int increment);
  void write_closed_task(proto::Task task);
  void collect_open_tasks(proto::TaskState state, std::string_view after_id, std::size_t limit,
                          std::vector<proto::Task>& tasks) const;

  StateStore& store_;
  TaskGroups groups_{store_};
  std::array<IdIndex, proto::TASK_STATE_IN_DOUBT + 1> open_tasks_;
  Queues shared_queues_;
  std::unordered_map<RobotId, Queues> pinned_queues_;
  std::size_t queue_count_ = 0;
  std::map<std::string, std::size_t> pool_task_counts_;         // By format_pool_name. None is 0.
  absl::btree_map<std::int32_t, std::size_t> priority_counts_;  // Of the queued tasks.
  std::map<TaskRequirement, std::size_t> retry_counts_;         // None is 0.
  RetryQueue retry_queue_;
  std::unordered_map<const OpenTask*, std::uint64_t> retry_sequences_;  // Keys of retry_queue_.
  std::uint64_t next_retry_sequence_ = 0;
  std::unordered_map<RobotId, proto::Task> robot_tasks_;
  std::set<std::pair<RobotId, std::string>> doubt_task_ids_;
  // The lowest free slot is used first, so a restarted replica chooses like the others.
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> free_slots_;
  std::uint64_t slot_count_ = 0;
  std::size_t payload_bytes_ = 0;
  std::uint64_t change_count_ = 0;
  bool has_tombstones_ = read_site_record(store_).tombstone_count() > 0;
};

}  // namespace fleetbrain
