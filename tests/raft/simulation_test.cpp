#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>
#include <string>

#include "raft/random_schedule.h"

namespace fleetbrain::raft {
namespace {

constexpr int kMaxFailureCount = 20;

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

// RAFT_FIRST_SEED and RAFT_LAST_SEED select other seeds, for a sweep or a replay.
void run_seeds(std::uint64_t default_seed_count, bool starts_with_one_voter) {
  const std::uint64_t first_seed = read_environment_number("RAFT_FIRST_SEED", 1);
  const std::uint64_t last_seed =
      read_environment_number("RAFT_LAST_SEED", first_seed + default_seed_count - 1);
  int failure_count = 0;
  for (std::uint64_t seed = first_seed; seed <= last_seed && failure_count < kMaxFailureCount;
       ++seed) {
    std::cout << "seed=" << seed << '\n' << std::flush;  // Names the seed of an abort.
    const std::string failure = run_random_schedule(seed, starts_with_one_voter).failure;
    EXPECT_TRUE(failure.empty()) << "failure=" << failure;
    failure_count += failure.empty() ? 0 : 1;
  }
}

TEST(RaftSimulationTest, IsSafeAndConvergesUnderRandomFaults) {
  run_seeds(/*default_seed_count=*/200, /*starts_with_one_voter=*/false);
}

TEST(RaftSimulationTest, GrowsFromOneVoterUnderRandomFaults) {
  run_seeds(/*default_seed_count=*/50, /*starts_with_one_voter=*/true);
}

// Appends of one entry each are reordered, so a lagging follower rejects nearly all of them.
TEST(RaftSimulationTest, CatchesUpFromTheLeadersDiskOverALinkThatReorders) {
  EXPECT_EQ(run_random_schedule(1611).failure, "");
}

TEST(RaftSimulationTest, MakesProgressDuringFaults) {
  ScheduleResult total;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const ScheduleResult result = run_random_schedule(seed);
    total.applied_index += result.applied_index;
    total.confirmed_read_count += result.confirmed_read_count;
    total.installed_snapshot_count += result.installed_snapshot_count;
  }
  EXPECT_GT(total.applied_index, 2000U);
  EXPECT_GT(total.confirmed_read_count, 1000U);
  EXPECT_GT(total.installed_snapshot_count, 50U);
}

TEST(RaftSimulationTest, RepeatsARunFromItsSeed) {
  EXPECT_EQ(run_random_schedule(7).message_count, run_random_schedule(7).message_count);
}

}  // namespace
}  // namespace fleetbrain::raft
