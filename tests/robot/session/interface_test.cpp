#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kWifi = 0;
constexpr std::size_t kCellular = 1;

RobotOptions make_two_radio_options(std::optional<std::uint64_t> budget_bytes = std::nullopt) {
  RobotOptions options = make_test_options();
  options.horizon = 800ms;
  options.observation_bytes = 20'000;
  options.min_observation_bytes = 5000;
  options.interfaces = {{"wlan0"}, {"wwan0", /*is_metered=*/true, budget_bytes}};
  return options;
}

class InterfaceTest : public testing::Test {
 protected:
  explicit InterfaceTest(RobotOptions options = make_two_radio_options())
      : cluster(std::move(options)) {
    cellular.delay = 20ms;
  }

  void SetUp() override {
    cluster.run_for(20s);
    ASSERT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
    start_time = cluster.get_time();
  }

  [[nodiscard]] InterfaceStatus get_interface(std::size_t index) const {
    return cluster.get_status().interfaces.at(index);
  }
  bool run_until_active(std::size_t index, Duration timeout = 4s) {
    return cluster.run_until([&] { return get_interface(index).state == InterfaceState::kActive; },
                             timeout);
  }
  [[nodiscard]] RobotCounters get_counters() const { return cluster.get_status().counters; }

  ScriptedCluster cluster;
  RobotTime start_time;
  ScriptedInterface& wifi = cluster.interfaces[kWifi];
  ScriptedInterface& cellular = cluster.interfaces[kCellular];
};

TEST_F(InterfaceTest, BackupCostsOnlyRareProbes) {
  const std::uint64_t byte_count = get_interface(kCellular).byte_count;
  cluster.run_for(100s);
  EXPECT_EQ(get_interface(kCellular).state, InterfaceState::kReady);
  EXPECT_EQ(get_interface(kCellular).round_trip, 46ms);
  EXPECT_LT(get_interface(kCellular).byte_count - byte_count, 6000);
  EXPECT_EQ(get_counters().interface_change_count, 0);
  cellular.is_up = false;
  cluster.run_for(30s);
  EXPECT_EQ(get_interface(kCellular).state, InterfaceState::kSilent);
  EXPECT_TRUE(cluster.find_messages(kSyncCase)
                  .back()
                  .message.sync_request()
                  .link()
                  .interface()
                  .lacks_alternative());
}

TEST_F(InterfaceTest, OutageCostsNoTickAndNoOwner) {
  wifi.is_up = false;
  cluster.run_for(5s);
  EXPECT_EQ(get_interface(kCellular).state, InterfaceState::kActive);
  EXPECT_LT(cluster.get_status().observation_budget_bytes, 10'000);
  cluster.assign_task("task");
  EXPECT_TRUE(cluster.run_until(PickState::kAssigned));
  wifi.is_up = true;
  EXPECT_TRUE(run_until_active(kWifi));
  cluster.run_for(3s);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
  EXPECT_EQ(get_counters().owner_change_count, 0);
  EXPECT_EQ(get_counters().interface_change_count, 2);
  EXPECT_EQ(cluster.get_status().observation_budget_bytes, 20'000);
}

TEST_F(InterfaceTest, ChangesPathBeforeOwner) {
  wifi.unreachable_brain_index = 0;
  cluster.run_for(3s);
  EXPECT_EQ(get_counters().owner_change_count, 0);
  EXPECT_EQ(get_counters().interface_change_count, 1);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(InterfaceTest, DeadOwnerCausesNoChangeOfPath) {
  cluster.brains[0].is_silent = true;
  cluster.run_for(3s);
  EXPECT_EQ(get_counters().owner_change_count, 1);
  EXPECT_EQ(get_counters().interface_change_count, 0);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(InterfaceTest, SurvivesTheLossOfPathAndOwnerTogether) {
  cluster.brains[0].is_silent = true;
  wifi.is_up = false;
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(InterfaceTest, PathThatPassesOnlyProbesIsRetriedEverLessOften) {
  wifi.loses_requests = true;
  cluster.run_for(120s);
  EXPECT_EQ(get_counters().owner_change_count, 0);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
  EXPECT_LE(get_counters().interface_change_count, 15);
  wifi.loses_requests = false;
  EXPECT_TRUE(run_until_active(kWifi, 100s));
}

TEST_F(InterfaceTest, FlappingAccessPointIsHeldDown) {
  for (int index = 0; index < 30; ++index) {
    wifi.is_up = false;
    cluster.run_for(1s);
    wifi.is_up = true;
    cluster.run_for(3s);
  }
  EXPECT_LE(get_counters().interface_change_count, 16);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(InterfaceTest, FailedBackupEndsAHoldDownAtOnce) {
  wifi.is_up = false;
  ASSERT_TRUE(run_until_active(kCellular));
  cluster.run_for(400ms);
  wifi.is_up = true;
  cellular.is_up = false;
  EXPECT_TRUE(run_until_active(kWifi, 500ms));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_fallback_ticks(start_time), 0);
}

TEST_F(InterfaceTest, BackupThatDeliversNoChunkEndsAHoldDown) {
  cellular.delay = 400ms;
  for (int index = 0; index < 6; ++index) {
    wifi.is_up = false;
    ASSERT_TRUE(run_until_active(kCellular));
    wifi.is_up = true;
    EXPECT_TRUE(cluster.run_until(
        [&] { return cluster.ticks.back().source == CommandSource::kChunk; }, 1s));
    cluster.run_for(1s);
  }
}

TEST_F(InterfaceTest, ReturnsWhileItHasNoLiveOwner) {
  wifi.is_up = false;
  ASSERT_TRUE(run_until_active(kCellular));
  cluster.brains[0].is_silent = cluster.brains[1].is_silent = true;
  cluster.run_for(3s);
  wifi.is_up = true;
  EXPECT_TRUE(run_until_active(kWifi, 2s));
}

TEST_F(InterfaceTest, OutageOfAllBrainsCostsFewMeteredBytes) {
  const auto set_silent = [&](bool is_silent) {
    for (ScriptedBrain& brain : cluster.brains) {
      brain.is_silent = is_silent;
    }
  };
  set_silent(true);
  cluster.run_for(60s);
  EXPECT_EQ(get_interface(kWifi).state, InterfaceState::kActive);
  const std::uint64_t byte_count = get_interface(kCellular).byte_count;
  cluster.run_for(100s);
  EXPECT_LT(get_interface(kCellular).byte_count - byte_count, 30'000);
  wifi.is_up = false;
  set_silent(false);
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.ticks.back().source == CommandSource::kChunk; }, 2s));
}

TEST_F(InterfaceTest, FaultBeyondBothRadiosChangesTheOwner) {
  cluster.brains[0].loses_request = [](const proto::ChunkRequest& /*request*/) { return true; };
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
  EXPECT_EQ(get_interface(kWifi).state, InterfaceState::kActive);
  EXPECT_LT(cluster.count_fallback_ticks(start_time) * 5ms, 1s);
}

TEST_F(InterfaceTest, BootsThroughTheOnlyInterfaceThatWorks) {
  wifi.is_up = false;
  cluster.reboot_robot();
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_status().state == SessionState::kCloud; }, 2s));
}

TEST_F(InterfaceTest, RepliesOnAnotherInterfaceAndRepeatedOnesShowNothing) {
  wifi.is_up = false;
  ASSERT_TRUE(run_until_active(kCellular));
  // The replies to all probes, those through Wi-Fi too, arrive through the modem.
  for (int index = 0; index < 100; ++index) {
    const RobotTime time = cluster.get_time();
    cluster.run_for(50ms);
    for (const SentMessage& sent : cluster.find_messages(kProbeCase, time)) {
      proto::DownlinkMessage message;
      message.mutable_probe_reply()->set_probe_id(sent.message.probe().probe_id());
      cluster.send_to_robot(0, message);
    }
  }
  EXPECT_EQ(get_interface(kWifi).state, InterfaceState::kSilent);
  EXPECT_EQ(get_counters().interface_change_count, 1);
}

class ShortHorizonInterfaceTest : public InterfaceTest {
 protected:
  ShortHorizonInterfaceTest()
      : InterfaceTest([] {
          RobotOptions options = make_two_radio_options();
          options.horizon = 500ms;
          return options;
        }()) {
    cluster.observation_bytes = 5000;
    cluster.brains[0].hold_time = 130ms;
  }
};

TEST_F(ShortHorizonInterfaceTest, ProbeAfterEachRequestShowsAnOutageBeforeItsChunkIsDue) {
  const std::uint64_t request_count = get_counters().request_count;
  ASSERT_TRUE(cluster.run_until([&] { return get_counters().request_count > request_count; }));
  wifi.is_up = false;
  EXPECT_TRUE(run_until_active(kCellular, cluster.brains[0].hold_time));
}

class BudgetTest : public InterfaceTest {
 protected:
  static constexpr std::uint64_t kBudgetBytes = 1'000'000;
  BudgetTest() : InterfaceTest(make_two_radio_options(kBudgetBytes)) {}
};

TEST_F(BudgetTest, DeadBackupShowsWhileItsBudgetIsLow) {
  cluster.observation_bytes = 5000;
  wifi.is_up = false;
  ASSERT_TRUE(cluster.run_until(
      [&] { return get_interface(kCellular).remaining_budget_bytes < kBudgetBytes / 3; }, 30s));
  wifi.is_up = true;
  ASSERT_TRUE(run_until_active(kWifi));
  cellular.is_up = false;
  cluster.run_for(10min);
  EXPECT_EQ(get_interface(kCellular).state, InterfaceState::kSilent);
}

TEST_F(BudgetTest, SpentBudgetStopsTheInterfaceUntilItRefills) {
  cluster.observation_bytes = 5000;
  wifi.is_up = false;
  cluster.run_for(60s);
  EXPECT_EQ(get_interface(kCellular).state, InterfaceState::kExhausted);
  EXPECT_NEAR(static_cast<double>(get_interface(kCellular).byte_count), kBudgetBytes, 5000);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
  const std::uint64_t chunk_count = get_counters().accepted_chunk_count;
  EXPECT_TRUE(run_until_active(kCellular, 20min));
  cluster.run_for(2s);
  EXPECT_GT(get_counters().accepted_chunk_count, chunk_count);
  wifi.is_up = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
}

}  // namespace
}  // namespace fleetbrain
