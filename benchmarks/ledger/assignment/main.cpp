// The CPU time of the state machine for one assignment, with 200,000 queued tasks.
#include <fmt/core.h>

#include <ctime>

#include "ledger/leader/robot_availability.h"
#include "support/common/check.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kTaskCount = 200'000;
constexpr std::uint32_t kRobotCount = 4000;

// Open tasks and robots are in memory, so this benchmark reads nothing back.
class DiscardingStore : public StateStore {
 public:
  std::optional<std::string> get_value(std::string_view /*key*/) override { return std::nullopt; }
  void scan_range(std::string_view /*begin_key*/, std::string_view /*end_key*/,
                  const Visitor& /*visitor*/) override {}
  void put_value(std::string_view /*key*/, std::string /*value*/) override {}
  void erase_value(std::string_view /*key*/) override {}
};

using LabelSource = std::string (*)(std::uint32_t index);

std::string make_no_labels(std::uint32_t /*index*/) { return {}; }

std::string make_zone_labels(std::uint32_t index) {
  return *make_label_set(
      {fmt::format("zone={}", index % 100), fmt::format("tool={}", index / 100 % 10)});
}

std::string make_bit_labels(std::uint32_t mask) {
  std::vector<std::string> labels;
  for (int bit = 0; bit < 10; ++bit) {
    labels.insert(labels.end(), mask >> bit & 1, fmt::format("skill={}", bit));
  }
  return *make_label_set(labels);
}

void apply_operation(SiteState& state, const auto& fill_operation) {
  proto::Command command;
  command.set_format_version(kMaxLedgerVersion);
  command.set_max_queued_tasks(kTaskCount);
  fill_operation(*command.add_operations());
  state.apply_command(command.SerializeAsString());
}

double measure_cpu_us(const auto& run) {
  const std::clock_t start = std::clock();
  run();
  return static_cast<double>(std::clock() - start) * 1e6 / CLOCKS_PER_SEC;
}

void measure_assignments(const char* name, LabelSource make_task_labels,
                         LabelSource make_robot_labels) {
  DiscardingStore store;
  SiteState state(store);
  RobotAvailability availability(state);
  for (std::uint32_t index = 0; index < kTaskCount; ++index) {
    apply_operation(state, [&](proto::Operation& operation) {
      proto::Task& task = *operation.mutable_submit_tasks()->add_tasks();
      task.set_id(std::to_string(index));
      task.set_labels(make_task_labels(index));
    });
  }
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    apply_operation(state, [&](proto::Operation& operation) {
      operation.mutable_boot_robot()->set_robot_id(index);
      operation.mutable_boot_robot()->mutable_request()->set_nonce("nonce");
      operation.mutable_boot_robot()->mutable_request()->set_labels(make_robot_labels(index));
    });
    availability.update_robot(RobotId{index}, proto::ROBOT_MODE_CLOUD);
  }
  double total_us = 0;
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    total_us += measure_cpu_us([&] {
      apply_operation(state, [&](proto::Operation& operation) {
        operation.mutable_update_robot()->set_robot_id(index);
        operation.mutable_update_robot()->set_boot_count(1);
        operation.mutable_update_robot()->set_claims_task(true);
      });
    });
    const proto::Task* task = state.get_tasks().find_robot_task(RobotId{index});
    CHECK(task != nullptr && task->id() == std::to_string(index));
  }
  proto::SiteStatus status;
  const double status_us = measure_cpu_us([&] { availability.annotate_status({}, status); });
  CHECK(status.unassignable_task_count() == 0);
  fmt::print("{:<44} {:6.1f} us an assignment, {:5.0f} us a status\n", name, total_us / kRobotCount,
             status_us);
}

}  // namespace
}  // namespace fleetbrain

int main() {
  using namespace fleetbrain;
  measure_assignments("no labels", make_no_labels, make_no_labels);
  measure_assignments("1,000 label sets, each robot matches one", make_zone_labels,
                      make_zone_labels);
  measure_assignments(
      "1,000 label sets, each robot matches all",
      [](std::uint32_t index) { return make_bit_labels(1 + index % 1000); },
      [](std::uint32_t) { return make_bit_labels(1023); });
}
