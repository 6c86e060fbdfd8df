#include <gtest/gtest.h>

#include <atomic>
#include <set>
#include <thread>

#include "robot/scripted_cluster.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kPickCount = 40;
// Relaxed operations add no ordering of their own, so ThreadSanitizer sees only the core's.
constexpr auto kRelaxed = std::memory_order_relaxed;

// Virtual time, in which the session thread leads the tick thread by at most a few ticks.
struct SharedClock {
  std::atomic<RobotTime> session_time;
  std::atomic<RobotTime> tick_time;
};

// Picks as fast as the permits allow, and returns the ids of the tasks that it picked.
std::vector<std::string> run_ticks(RobotCore& core, SharedClock& clock,
                                   const std::atomic<bool>& is_stopping) {
  std::array<double, 2> positions{0, kOpenWidth};
  std::array<double, 2> velocities{};
  std::vector<std::string> picked_ids;
  PlanSequence previous_sequence;
  for (int tick_count = 0; !is_stopping.load(kRelaxed);) {
    const RobotTime now = clock.tick_time.load(kRelaxed) + 5ms;
    if (now > clock.session_time.load(kRelaxed)) {
      std::this_thread::yield();
      continue;
    }
    const TickOutput output = core.compute_command(now, {positions, velocities});
    std::ranges::copy(output.command.positions, positions.begin());
    std::ranges::copy(output.command.velocities, velocities.begin());
    if (output.source == CommandSource::kChunk) {
      EXPECT_GE(output.sequence, previous_sequence);
      previous_sequence = output.sequence;
    }
    core.request_permit();
    if (output.source == CommandSource::kChunk && core.use_permit(now)) {
      picked_ids.push_back(output.task->id);
      core.report_outcome(PickOutcome::kPicked);
    }
    if (++tick_count % 150 == 0) {
      core.notify_scene_change();
    }
    clock.tick_time.store(now, kRelaxed);
  }
  return picked_ids;
}

TEST(ConcurrencyTest, TwoThreadsExchangeChunksAndEveryOutcome) {
  ScriptedCluster cluster;
  cluster.runs_ticks = false;
  SharedClock clock{cluster.get_time(), cluster.get_time()};
  std::atomic<bool> is_stopping = false;
  std::vector<std::string> picked_ids;
  std::thread tick_thread([&] { picked_ids = run_ticks(cluster.get_core(), clock, is_stopping); });

  std::vector<std::string> expected_ids;
  while (expected_ids.size() < kPickCount) {
    cluster.assign_task(expected_ids.emplace_back("task-" + std::to_string(expected_ids.size())));
    EXPECT_TRUE(cluster.run_until([&] {
      clock.session_time.store(cluster.get_time(), kRelaxed);
      while (cluster.get_time() - clock.tick_time.load(kRelaxed) > 40ms) {
        std::this_thread::yield();
      }
      return !cluster.assignment;
    }));
  }
  is_stopping = true;
  tick_thread.join();

  EXPECT_EQ(picked_ids, expected_ids);
  std::set<std::string> saved_ids;
  for (const proto::Outcome& outcome : cluster.saved_outcomes) {
    EXPECT_EQ(outcome.kind(), proto::Outcome::KIND_PICKED);
    saved_ids.insert(outcome.key().task_id());
  }
  EXPECT_EQ(saved_ids.size(), kPickCount);
}

}  // namespace
}  // namespace fleetbrain
