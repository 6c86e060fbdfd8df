#include "ledger/state/task_table.h"

#include <algorithm>
#include <span>

#include "config/pools.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

// Picked tasks need no index: they are nearly all of the closed ones.
std::optional<KeyPrefix> get_index_prefix(proto::TaskState state) {
  switch (state) {
    case proto::TASK_STATE_FAILED:
      return KeyPrefix::kFailedIndex;
    case proto::TASK_STATE_CANCELLED:
      return KeyPrefix::kCancelledIndex;
    default:
      return std::nullopt;
  }
}

bool is_retry(const proto::Task& task) {
  return task.state() == proto::TASK_STATE_QUEUED &&
         task.failure_reason() != proto::FAILURE_REASON_NONE;
}

proto::Task parse_closed_task(std::string_view task_id, std::string_view value) {
  auto task = parse_state_record<proto::Task>(value);
  task.set_id(task_id.data(), task_id.size());
  return task;
}

// Counts the tasks of one page, in order.
class PageBudget {
 public:
  explicit PageBudget(std::size_t limit) : limit_(limit) {}

  // Returns false if `task` does not fit the page. The first task always does.
  bool add_task(const proto::Task& task) {
    payload_bytes_ += get_content_bytes(task);
    return ++task_count_ == 1 ||
           (task_count_ <= limit_ && payload_bytes_ <= TaskTable::kMaxPagePayloadBytes);
  }

 private:
  std::size_t limit_;
  std::size_t task_count_ = 0;
  std::size_t payload_bytes_ = 0;
};

// Appends a page of closed tasks after `after_id` in the table or index `prefix`, and one more.
void collect_closed_tasks(StateStore& store, KeyPrefix prefix, std::string_view after_id,
                          std::size_t limit, std::vector<proto::Task>& tasks) {
  PageBudget budget(limit);
  const auto add_task = [&](std::string_view task_id, std::string_view value) {
    return budget.add_task(tasks.emplace_back(parse_closed_task(task_id, value)));
  };
  std::vector<std::string> indexed_ids;
  scan_prefix(store, make_key(prefix, after_id) + '\0',
              [&](std::string_view key, std::string_view value) {
                if (prefix == KeyPrefix::kClosedTask) {
                  return add_task(key.substr(1), value);
                }
                indexed_ids.emplace_back(key.substr(1));
                return indexed_ids.size() <= limit;
              });
  for (const std::string& task_id : indexed_ids) {
    if (!add_task(task_id, store.get_value(make_key(KeyPrefix::kClosedTask, task_id)).value())) {
      break;
    }
  }
}

}  // namespace

TaskRequirement get_requirement(const proto::Task& task) {
  return {
      task.has_pinned_robot_id() ? std::optional(RobotId{task.pinned_robot_id()}) : std::nullopt,
      task.labels()};
}

std::size_t get_content_bytes(const proto::Task& task) {
  std::size_t byte_count = task.payload().size() + task.labels().size() + task.group().size();
  for (const proto::AttemptRecord& attempt : task.attempts()) {
    byte_count += attempt.ByteSizeLong();
  }
  for (const proto::AttemptTrace& trace : task.traces()) {
    byte_count += trace.ByteSizeLong();
  }
  return byte_count;
}

proto::Task TaskTable::OpenTask::parse_task() const {
  return parse_state_record<proto::Task>(record);
}

TaskTable::IdKey::IdKey(std::string_view task_id) : id(task_id) {
  for (std::size_t index = 0; index < sizeof(prefix); ++index) {
    prefix = prefix << 8 | (index < id.size() ? static_cast<std::uint8_t>(id[index]) : 0);
  }
}

TaskTable::TaskTable(StateStore& store) : store_(store) {
  scan_prefix(
      store_, make_key(KeyPrefix::kOpenTask), [this](std::string_view key, std::string_view value) {
        const std::uint64_t slot = get_key_number(key);
        while (slot_count_ < slot) {
          free_slots_.push(slot_count_++);
        }
        insert_open_task(parse_state_record<proto::Task>(value), std::string(value), slot_count_++);
        return true;
      });
}

std::optional<proto::Task> TaskTable::find_open_task(std::string_view task_id) const {
  const IdKey key(task_id);
  for (const auto& tasks : open_tasks_) {
    if (const auto entry = tasks.find(key); entry != tasks.end()) {
      return entry->open_task->parse_task();
    }
  }
  return std::nullopt;
}

std::optional<proto::Task> TaskTable::find_task(std::string_view task_id) const {
  if (std::optional<proto::Task> task = find_open_task(task_id)) {
    return task;
  }
  const auto value = store_.get_value(make_key(KeyPrefix::kClosedTask, task_id));
  return value ? std::optional(parse_closed_task(task_id, *value)) : std::nullopt;
}

std::optional<proto::Task> TaskTable::find_purged_task(std::string_view task_id,
                                                       std::int64_t submit_time_ms) const {
  const auto value = has_tombstones_ ? store_.get_value(make_tombstone_key(task_id)) : std::nullopt;
  if (!value) {
    return std::nullopt;
  }
  proto::Task task = parse_closed_task(task_id, *value);
  task.set_lacks_content(true);
  task.set_has_permanent_id(true);
  task.set_submit_time_ms(submit_time_ms);
  return task;
}

std::optional<proto::Task> TaskTable::find_known_task(std::string_view task_id,
                                                      std::int64_t submit_time_ms) const {
  std::optional<proto::Task> task = find_task(task_id);
  return task ? std::move(task) : find_purged_task(task_id, submit_time_ms);
}

proto::ReleasedId TaskTable::read_released_id(std::string_view task_id) const {
  return read_record<proto::ReleasedId>(store_, make_key(KeyPrefix::kReleasedId, task_id))
      .value_or(proto::ReleasedId{});
}

const proto::Task* TaskTable::find_robot_task(RobotId robot_id) const {
  const auto entry = robot_tasks_.find(robot_id);
  return entry != robot_tasks_.end() ? &entry->second : nullptr;
}

std::string TaskTable::find_doubt_task_id(RobotId robot_id) const {
  const auto entry = doubt_task_ids_.lower_bound({robot_id, ""});
  return entry != doubt_task_ids_.end() && entry->first == robot_id ? entry->second : "";
}

std::optional<proto::Task> TaskTable::find_next_task(const proto::RobotOperation& claim,
                                                     std::string_view robot_labels) const {
  const Queue::value_type* first = nullptr;
  const auto compare_queue = [&](const std::string&, const Queue& queue) {
    if (first == nullptr || queue.begin()->first < first->first) {
      first = &*queue.begin();
    }
  };
  if (!claim.excludes_shared_queue()) {
    visit_label_subsets(shared_queues_.by_labels, robot_labels, compare_queue);
  }
  if (const auto pinned = pinned_queues_.find(RobotId{claim.robot_id()});
      pinned != pinned_queues_.end()) {
    visit_label_subsets(pinned->second.by_labels, robot_labels, compare_queue);
  }
  if (std::optional<proto::Task> retry = find_open_task(claim.retry_task_id());
      retry && is_retry(*retry) && includes_labels(robot_labels, retry->labels()) &&
      (first == nullptr || get_queue_key(*retry) < first->first)) {
    return retry;
  }
  return first == nullptr ? std::nullopt : std::optional(first->second->parse_task());
}

proto::TaskPage TaskTable::list_tasks(const proto::ListTasksRequest& request) const {
  const std::size_t limit = std::clamp(request.limit(), 1U, kMaxPageSize);
  const std::string& after_id = request.after_id();
  // Each source adds one candidate beyond its page, which shows whether another page exists.
  std::vector<proto::Task> tasks;
  if (!request.group().empty()) {
    for (const std::string& task_id : groups_.list_task_ids(request.group(), after_id, limit + 1)) {
      tasks.push_back(find_task(task_id).value());
    }
  } else if (request.has_alarm()) {
    collect_closed_tasks(store_, KeyPrefix::kAlarmIndex, after_id, limit, tasks);
  } else if (!request.has_state()) {
    collect_closed_tasks(store_, KeyPrefix::kClosedTask, after_id, limit, tasks);
    for (std::size_t state = 0; state < open_tasks_.size(); ++state) {
      collect_open_tasks(static_cast<proto::TaskState>(state), after_id, limit, tasks);
    }
    std::ranges::sort(tasks, {}, &proto::Task::id);
  } else if (is_open(request.state())) {
    collect_open_tasks(request.state(), after_id, limit, tasks);
  } else {
    collect_closed_tasks(store_, get_index_prefix(request.state()).value_or(KeyPrefix::kClosedTask),
                         after_id, limit, tasks);
  }
  proto::TaskPage page;
  PageBudget budget(limit);
  const auto page_end = std::ranges::find_if_not(
      tasks, [&](const proto::Task& task) { return budget.add_task(task); });
  if (page_end != tasks.end()) {
    tasks.erase(page_end, tasks.end());
    page.set_next_id(tasks.back().id());
  }
  for (proto::Task& task : tasks) {
    if (request.has_state() ? task.state() == request.state()
                            : !request.has_alarm() || task.alarm() != proto::ALARM_NONE) {
      *page.add_tasks() = std::move(task);
    }
  }
  return page;
}

std::vector<std::string> TaskTable::get_open_task_ids(proto::TaskState first_state) const {
  std::vector<std::string> task_ids;
  for (const auto& tasks : std::span(open_tasks_).subspan(first_state)) {
    for (const auto& entry : tasks) {
      task_ids.emplace_back(entry.get_id());
    }
  }
  return task_ids;
}

std::size_t TaskTable::get_pinned_queue_size(RobotId robot_id) const {
  const auto queue = pinned_queues_.find(robot_id);
  return queue != pinned_queues_.end() ? queue->second.task_count : 0;
}

bool TaskTable::has_pinned_task(RobotId robot_id, std::string_view robot_labels) const {
  bool has_task = false;
  if (const auto queues = pinned_queues_.find(robot_id); queues != pinned_queues_.end()) {
    visit_label_subsets(queues->second.by_labels, robot_labels,
                        [&](const std::string&, const Queue&) { has_task = true; });
  }
  return has_task;
}

bool TaskTable::has_queue(const TaskRequirement& requirement) const {
  if (!requirement.pinned_robot_id) {
    return shared_queues_.by_labels.contains(requirement.labels);
  }
  const auto queues = pinned_queues_.find(*requirement.pinned_robot_id);
  return queues != pinned_queues_.end() && queues->second.by_labels.contains(requirement.labels);
}

void TaskTable::visit_queued_requirements(
    const std::function<void(const TaskRequirement&, std::size_t task_count)>& visitor) const {
  TaskRequirement requirement;
  const auto visit_queues = [&](std::optional<RobotId> robot_id, const Queues& queues) {
    requirement.pinned_robot_id = robot_id;
    for (const auto& [labels, queue] : queues.by_labels) {
      requirement.labels = labels;
      const auto retries = retry_counts_.find(requirement);
      visitor(requirement, queue.size() + (retries == retry_counts_.end() ? 0 : retries->second));
    }
  };
  visit_queues(std::nullopt, shared_queues_);
  for (const auto& [robot_id, queues] : pinned_queues_) {
    visit_queues(robot_id, queues);
  }
  for (const auto& [retry_requirement, task_count] : retry_counts_) {
    if (!has_queue(retry_requirement)) {
      visitor(retry_requirement, task_count);
    }
  }
}

std::size_t TaskTable::get_pool_task_count(const std::string& pool) const {
  const auto entry = pool_task_counts_.find(format_pool_name(pool));
  return entry == pool_task_counts_.end() ? 0 : entry->second;
}

std::size_t TaskTable::count_queued_tasks(std::int32_t min_priority) const {
  std::size_t task_count = 0;
  for (auto entry = priority_counts_.lower_bound(min_priority); entry != priority_counts_.end();
       ++entry) {
    task_count += entry->second;
  }
  return task_count;
}

void TaskTable::store_task(proto::Task&& task, std::optional<proto::TaskState> previous_state) {
  ++change_count_;
  groups_.record_transition(task, previous_state, task.state());
  std::optional<std::uint64_t> slot;
  if (previous_state && is_open(*previous_state)) {
    slot = remove_open_task(*previous_state, task.id());
  } else if (previous_state) {
    if (is_open(task.state())) {
      CHECK(previous_state != proto::TASK_STATE_PICKED);
      store_.erase_value(make_key(KeyPrefix::kClosedTask, task.id()));
    }
    if (const auto prefix = get_index_prefix(*previous_state)) {
      store_.erase_value(make_key(*prefix, task.id()));
    }
  }
  if (is_open(task.state())) {
    slot = slot ? *slot : allocate_slot();
    std::string record = task.SerializeAsString();
    store_.put_value(make_key(KeyPrefix::kOpenTask, *slot), record);
    insert_open_task(task, std::move(record), *slot);
    return;
  }
  if (slot) {
    store_.erase_value(make_key(KeyPrefix::kOpenTask, *slot));
    free_slots_.push(*slot);
  }
  write_closed_task(std::move(task));
}

void TaskTable::erase_closed_task(const proto::Task& task) {
  groups_.record_transition(task, task.state(), std::nullopt);
  if (const auto prefix = get_index_prefix(task.state())) {
    store_.erase_value(make_key(*prefix, task.id()));
  }
  if (task.alarm() != proto::ALARM_NONE) {
    store_.erase_value(make_key(KeyPrefix::kAlarmIndex, task.id()));
  }
  store_.erase_value(make_key(KeyPrefix::kClosedTask, task.id()));
}

// The tombstone has every field by which an outcome or a resolution of the task is classified.
void TaskTable::purge_task(const proto::Task& task, std::uint32_t content_fingerprint) {
  erase_closed_task(task);
  proto::Task tombstone;
  tombstone.set_content_fingerprint(content_fingerprint);
  tombstone.set_state(task.state());
  tombstone.set_attempt(task.attempt());
  tombstone.set_picked_attempt(task.picked_attempt());
  if (task.state() == proto::TASK_STATE_PICKED) {
    tombstone.set_robot_id(task.robot_id());
  }
  tombstone.set_close_generation(task.close_generation());
  tombstone.set_min_attempt_generation(task.min_attempt_generation());
  store_.put_value(make_tombstone_key(task.id()), tombstone.SerializeAsString());
  has_tombstones_ = true;
}

void TaskTable::store_released_id(const proto::AttemptKey& key,
                                  const proto::ReleasedId::CountedPick& pick) {
  proto::ReleasedId tombstone = read_released_id(key.task_id());
  tombstone.set_attempt(std::max(tombstone.attempt(), key.attempt()));
  if (pick.attempt() != 0) {
    *tombstone.add_picks() = pick;
  }
  store_.put_value(make_key(KeyPrefix::kReleasedId, key.task_id()), tombstone.SerializeAsString());
}

std::uint64_t TaskTable::allocate_slot() {
  if (free_slots_.empty()) {
    return slot_count_++;
  }
  const std::uint64_t slot = free_slots_.top();
  free_slots_.pop();
  return slot;
}

void TaskTable::insert_open_task(const proto::Task& task, std::string record, std::uint64_t slot) {
  // Any occurrence of the id's bytes will do.
  const auto id_offset = static_cast<std::uint32_t>(record.find(task.id()));
  auto entry = std::make_unique<OpenTask>(
      OpenTask{std::move(record), slot, id_offset, static_cast<std::uint32_t>(task.id().size())});
  const OpenTask* open_task = entry.get();
  CHECK(open_tasks_.at(task.state()).insert({IdKey(task.id()).prefix, std::move(entry)}).second);
  payload_bytes_ += get_content_bytes(task);
  if (task.state() == proto::TASK_STATE_QUEUED) {
    enqueue_task(task, open_task);
  } else if (task.state() != proto::TASK_STATE_IN_DOUBT) {
    CHECK(robot_tasks_.emplace(RobotId{task.robot_id()}, task).second);
  } else if (task.has_robot_id()) {
    doubt_task_ids_.emplace(RobotId{task.robot_id()}, task.id());
  }
}

std::uint64_t TaskTable::remove_open_task(proto::TaskState state, std::string_view task_id) {
  const auto entry = open_tasks_[state].find(IdKey(task_id));
  CHECK(entry != open_tasks_[state].end());
  const proto::Task task = entry->open_task->parse_task();
  if (state == proto::TASK_STATE_QUEUED) {
    dequeue_task(task, entry->open_task.get());
  } else if (state != proto::TASK_STATE_IN_DOUBT) {
    robot_tasks_.erase(RobotId{task.robot_id()});
  } else {
    doubt_task_ids_.erase({RobotId{task.robot_id()}, task.id()});
  }
  payload_bytes_ -= get_content_bytes(task);
  const std::uint64_t slot = entry->open_task->slot;
  open_tasks_[state].erase(entry);
  return slot;
}

void TaskTable::enqueue_task(const proto::Task& task, const OpenTask* open_task) {
  ++priority_counts_[task.priority()];
  if (is_retry(task)) {
    retry_sequences_[open_task] = next_retry_sequence_;
    retry_queue_[next_retry_sequence_++] = task.id();
    ++retry_counts_[get_requirement(task)];
    return;
  }
  Queues& queues =
      task.has_pinned_robot_id() ? pinned_queues_[RobotId{task.pinned_robot_id()}] : shared_queues_;
  Queue& queue = queues.by_labels[task.labels()];
  queue_count_ += queue.empty() ? 1 : 0;
  // Most tasks go to the end.
  queue.emplace_hint(queue.end(), get_queue_key(task), open_task);
  ++queues.task_count;
  add_pool_task_count(task, 1);
}

void TaskTable::dequeue_task(const proto::Task& task, const OpenTask* open_task) {
  --priority_counts_[task.priority()];
  if (is_retry(task)) {
    retry_queue_.erase(retry_sequences_.extract(open_task).mapped());
    if (const auto count = retry_counts_.find(get_requirement(task)); --count->second == 0) {
      retry_counts_.erase(count);
    }
    return;
  }
  const RobotId robot_id{task.pinned_robot_id()};
  Queues& queues = task.has_pinned_robot_id() ? pinned_queues_.at(robot_id) : shared_queues_;
  const auto queue = queues.by_labels.find(task.labels());
  queue->second.erase(get_queue_key(task));
  if (queue->second.empty()) {
    queues.by_labels.erase(queue);
    --queue_count_;
  }
  if (--queues.task_count == 0 && task.has_pinned_robot_id()) {
    pinned_queues_.erase(robot_id);
  }
  add_pool_task_count(task, -1);
}

void TaskTable::add_pool_task_count(const proto::Task& task, int increment) {
  const std::vector<std::string_view> names = list_labelled_pools(task.labels());
  if (names.size() == 1 && !task.has_pinned_robot_id()) {
    const auto entry = pool_task_counts_.try_emplace(std::string(names.front())).first;
    entry->second += increment;
    if (entry->second == 0) {
      pool_task_counts_.erase(entry);
    }
  }
}

void TaskTable::write_closed_task(proto::Task task) {
  if (const auto prefix = get_index_prefix(task.state())) {
    store_.put_value(make_key(*prefix, task.id()), {});
  }
  if (task.alarm() != proto::ALARM_NONE) {
    store_.put_value(make_key(KeyPrefix::kAlarmIndex, task.id()), {});
  }
  const std::string key = make_key(KeyPrefix::kClosedTask, task.id());
  task.clear_id();
  task.clear_boot_count();
  task.clear_queue_order();
  store_.put_value(key, task.SerializeAsString());
}

void TaskTable::collect_open_tasks(proto::TaskState state, std::string_view after_id,
                                   std::size_t limit, std::vector<proto::Task>& tasks) const {
  const auto& open_tasks = open_tasks_.at(state);
  auto entry = open_tasks.upper_bound(IdKey(after_id));
  PageBudget budget(limit);
  while (entry != open_tasks.end() &&
         budget.add_task(tasks.emplace_back(entry->open_task->parse_task()))) {
    ++entry;
  }
}

}  // namespace fleetbrain
