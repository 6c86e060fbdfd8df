#include "sim/preload/preload.h"

#include <fmt/core.h>

#include "ledger/state/site_history.h"
#include "ledger/state/state_records.h"
#include "ledger/state/task_table.h"
#include "support/common/random.h"

namespace fleetbrain::sim {
namespace {

constexpr std::chrono::sys_days kStartDay = std::chrono::year(2025) / 1 / 1;
constexpr std::uint64_t kHistoryMilliseconds = std::chrono::days(365) / 1ms;
constexpr std::uint64_t kRobotCount = 1000;

}  // namespace

std::string get_preloaded_task_id(std::uint64_t sequence) {
  return fmt::format("preloaded-{:09}", sequence);
}

void preload_picks(StateStore& store, std::uint64_t pick_count,
                   std::string (*make_task_id)(std::uint64_t sequence)) {
  SiteHistory history(store);
  TaskTable tasks(store);
  Random random(pick_count);
  for (std::uint64_t index = 0; index < pick_count; ++index) {
    proto::Pick pick;
    pick.set_task_id(make_task_id(history.get_record().pick_count() + 1));
    pick.set_robot_id(static_cast<std::uint32_t>(random.draw_index(kRobotCount)));
    pick.set_attempt(1);
    pick.set_save_time_ms(to_unix_milliseconds(kStartDay) +
                          static_cast<std::int64_t>(index * kHistoryMilliseconds / pick_count));
    proto::Task task;
    task.set_id(pick.task_id());
    task.set_state(proto::TASK_STATE_PICKED);
    task.set_attempt(pick.attempt());
    task.set_robot_id(pick.robot_id());
    task.set_update_delay_ms(random.draw_duration(4s, 10s) / 1ms);
    task.set_submit_time_ms(pick.save_time_ms() - task.update_delay_ms());
    history.count_submission(pick.save_time_ms());
    task.set_pick_sequence(history.append_pick(pick));
    tasks.store_task(std::move(task), std::nullopt);
  }
  history.flush_record();
}

}  // namespace fleetbrain::sim
