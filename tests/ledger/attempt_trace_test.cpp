#include "ledger/ledger_fixture.h"
#include "ledger/state/attempt_traces.h"
#include "protocol/chunk_timing.h"

namespace fleetbrain {
namespace {

proto::AttemptTrace make_robot_trace(std::uint32_t duration_ms = 4200) {
  proto::AttemptTrace trace;
  trace.add_owner_ids(3'000'000'000);
  trace.add_model_versions("pi0-finetuned-2027-01-10-step100");
  trace.set_permit_request_ms(2000);
  trace.set_permit_ms(2020);
  trace.set_grasp_ms(2400);
  trace.mutable_timings()->set_duration_ms(duration_ms);
  trace.mutable_timings()->set_chunk_count(42);
  trace.mutable_timings()->set_quantiles(std::string(kQuantileCodeCount, 'x'));
  return trace;
}

class AttemptTraceTest : public LedgerFixture {
 protected:
  using LedgerFixture::LedgerFixture;

  void report_trace(ScriptedRobot& sender, const proto::AttemptKey& key, Outcome::Kind kind,
                    const proto::AttemptTrace& trace = make_robot_trace()) {
    sender.add_outcome(key, kind);
    *sender.state.mutable_outcomes()->rbegin()->mutable_trace() = trace;
    EXPECT_EQ(sender.send_sync().saved_outcomes_size(), 1);
  }
  proto::AttemptTrace get_trace(const proto::AttemptKey& key) {
    const proto::Task task = get_task(key.task_id());
    const proto::AttemptTrace* trace = find_attempt_trace(task, key.attempt());
    return trace != nullptr ? *trace : proto::AttemptTrace();
  }
  proto::SiteStatus get_site_status() {
    proto::LedgerRequest request;
    request.mutable_get_site_status()->set_includes_timings(true);
    return site.call_ledger(request).site_status();
  }
};

TEST_F(AttemptTraceTest, PickHasBothSidesTimesInUnder100Bytes) {
  submit_task("a");
  robot.take_task();
  site.advance_time(700ms);
  const proto::AttemptKey key = robot.start_task();
  report_trace(robot, key, Outcome::KIND_PICKED);
  const proto::AttemptTrace trace = get_trace(key);
  EXPECT_NEAR(trace.start_ms(), 700, 50);
  EXPECT_EQ(trace.timings().duration_ms(), 4200);
  EXPECT_THAT(trace.model_versions(), ElementsAre(make_robot_trace().model_versions(0)));
  proto::Task task = get_task("a");
  const std::size_t traced_bytes = task.ByteSizeLong();
  task.clear_traces();
  EXPECT_LT(traced_bytes - task.ByteSizeLong(), 100);
  EXPECT_THAT(task.attempts(), IsEmpty());

  report_trace(robot, key, Outcome::KIND_PICKED, make_robot_trace(1));
  EXPECT_EQ(get_trace(key).timings().duration_ms(), 4200);
  ASSERT_EQ(get_site_status().pick_cycles_size(), 1);
  EXPECT_EQ(get_site_status().pick_cycles(0).sum_s(), 4.2);
}

TEST_F(AttemptTraceTest, OlderSdkGetsWhatTheLedgerKnows) {
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  site.advance_time(500ms);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_THAT(get_trace(key).owner_ids(), ElementsAre(get_robot(1).owner().brain_id()));
  EXPECT_TRUE(get_trace(key).has_start_ms());
  EXPECT_FALSE(get_trace(key).has_timings());
  EXPECT_NEAR(get_site_status().pick_cycles(0).sum_s(), 0.5, 0.05);
}

TEST_F(AttemptTraceTest, LateTraceGoesToItsOwnAttemptAndOnlyFromItsRobot) {
  submit_task("a");
  const proto::AttemptKey first_key = robot.take_task();
  site.advance_time(kSilenceDuration);
  const proto::AttemptKey second_key = other_robot.start_task();
  report_trace(other_robot, second_key, Outcome::KIND_PICKED);
  for (ScriptedRobot* sender : {&other_robot, &robot}) {
    EXPECT_FALSE(get_trace(first_key).has_timings());
    sender->state.clear_current_attempt();
    Outcome& report = *sender->state.add_withdrawn_attempts();
    *report.mutable_key() = first_key;
    *report.mutable_trace() = make_robot_trace(9000);
    sender->send_sync();
  }
  EXPECT_EQ(get_trace(first_key).timings().duration_ms(), 9000);
  EXPECT_EQ(get_trace(second_key).timings().duration_ms(), 4200);
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

TEST_F(AttemptTraceTest, AttemptInDoubtGetsItsTraceFromALaterLeader) {
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  site.advance_time(kSilenceDuration);
  ASSERT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
  site.crash_leader();
  report_trace(robot, key, Outcome::KIND_UNKNOWN);
  EXPECT_TRUE(get_trace(key).has_start_ms());
  EXPECT_EQ(get_trace(key).timings().duration_ms(), 4200);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
}

TEST_F(AttemptTraceTest, OversizedTraceCostsNoPick) {
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  proto::AttemptTrace trace = make_robot_trace();
  trace.mutable_timings()->set_quantiles(std::string(500, 'x'));
  report_trace(robot, key, Outcome::KIND_PICKED, trace);
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
  EXPECT_FALSE(get_trace(key).has_timings());
}

TEST_F(AttemptTraceTest, SlowestRobotsAreThoseWithARecentSummary) {
  for (const auto& [sender, latency] : {std::pair(&robot, 50ms), {&other_robot, 400ms}}) {
    sender->state.mutable_recent_timings()->set_quantiles(
        std::string(kQuantileCodeCount, static_cast<char>(encode_duration(latency))));
    sender->send_sync();
  }
  const auto has_id = [](std::uint32_t robot_id) {
    return testing::Property(&proto::RobotStatus::robot_id, robot_id);
  };
  EXPECT_THAT(get_site_status().slowest_robots(), ElementsAre(has_id(2), has_id(1)));
  site.advance_time(20s);
  robot.send_sync();
  EXPECT_THAT(get_site_status().slowest_robots(), ElementsAre(has_id(1)));
  EXPECT_TRUE(get_robot(2).has_recent_timings());
  site.advance_time(41s);
  EXPECT_FALSE(get_robot(2).has_recent_timings());
}

class Version4AttemptTraceTest : public AttemptTraceTest {
 protected:
  Version4AttemptTraceTest() : AttemptTraceTest(kLedgerVersion4) {}
};

// A replica of release 0.4.0 must store the same bytes.
TEST_F(Version4AttemptTraceTest, StoresNoTrace) {
  submit_task("a");
  report_trace(robot, robot.start_task(), Outcome::KIND_PICKED);
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
  EXPECT_THAT(get_task("a").traces(), IsEmpty());
}

}  // namespace
}  // namespace fleetbrain
