#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

// The robot starts under epoch 1 on brain 1.
class FailoverTest : public CheckerTest {
 protected:
  void add_move_at(Duration time) {
    add_boot_until(1s);
    add_chunk(1s, std::min<Duration>(time, 1700ms));
    add_fallback(std::min<Duration>(time, 1700ms), time);
    add_cloud_control(time, 10s, 2);
  }
  [[nodiscard]] double get_failover_ms() const { return make_report().metrics.failover_p99_ms; }
};

TEST_F(FailoverTest, CountsFromTheKillToTheFirstTickUnderAnotherOwner) {
  add_fault({.kind = kBrainKill}, 1010ms, std::nullopt, {1});
  add_move_at(1400ms);
  EXPECT_EQ(get_failover_ms(), 390);
  EXPECT_EQ(make_report().metrics.failover_p50_ms, 390);
}

TEST_F(FailoverTest, CountsAPartitionFromRobots) {
  add_fault({.kind = kPartition, .peers = PartitionPeers::kRobots}, 1s, 4s, {1});
  add_move_at(2s);
  EXPECT_EQ(get_failover_ms(), 1000);
}

TEST_F(FailoverTest, IgnoresFaultsThatDoNotTakeTheOwner) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {3});
  add_fault({.kind = kBrainDrain}, 1s, std::nullopt, {1});
  add_fault({.kind = kPartition, .peers = PartitionPeers::kBrains}, 1s, 4s, {1});
  add_move_at(2s);
  EXPECT_EQ(get_failover_ms(), 0);
}

TEST_F(FailoverTest, IgnoresAPauseWithoutMoveOrFallback) {
  add_fault({.kind = kBrainPause}, 1s, 1050ms, {1});
  add_boot_until(10s);
  EXPECT_EQ(get_failover_ms(), 0);
}

TEST_F(FailoverTest, CountsFiveSecondsForAFallbackWithoutMove) {
  add_fault({.kind = kBrainPause}, 1s, 2s, {1});
  add_run_with_fallback(1100ms, 2200ms);
  EXPECT_EQ(get_failover_ms(), 5000);
}

TEST_F(FailoverTest, CountsFiveSecondsForALaterMove) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1});
  add_move_at(8s);
  EXPECT_EQ(get_failover_ms(), 5000);
}

TEST_F(FailoverTest, IgnoresAChunkInFlightFromASecondKilledBrain) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1, 2});
  add_boot_until(1020ms);
  add_chunk(1020ms, 1600ms, 2);
  add_cloud_control(1600ms, 10s, 3);
  EXPECT_EQ(get_failover_ms(), 600);
}

}  // namespace
}  // namespace fleetbrain::sim
