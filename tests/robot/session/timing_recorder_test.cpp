#include <gmock/gmock.h>

#include "protocol/chunk_timing.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;

class TimingRecorderTest : public RobotFixture {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < cluster.brains.size(); ++index) {
      cluster.brains[index].modify_reply = [this, index](const proto::ChunkRequest& request,
                                                         proto::DownlinkMessage& reply) {
        proto::Chunk& chunk = *reply.mutable_chunk();
        chunk.mutable_schedule()->set_arrival_time_us(
            static_cast<std::uint32_t>(cluster.get_time().time_since_epoch() / 1us));
        chunk.set_model_time_us(static_cast<std::uint32_t>(cluster.brains[index].hold_time / 1us));
        if (const std::string version = "v" + std::to_string(index);
            request.has_task() && request.model_version_hash() != hash_model_version(version)) {
          chunk.set_model_version(version);
          ++version_count;
        }
      };
    }
    RobotFixture::SetUp();
  }

  void start_task(const std::string& task_id) {
    cluster.assign_task(task_id);
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }
  proto::AttemptTrace finish_task() {
    cluster.saved_outcomes.clear();
    obtain_permit();
    cluster.run_for(200ms);
    EXPECT_TRUE(cluster.get_core().report_outcome(PickOutcome::kFailed));
    EXPECT_TRUE(cluster.run_until([&] { return !cluster.saved_outcomes.empty(); }));
    return cluster.saved_outcomes.at(0).trace();
  }
  proto::TimingSummary find_newest_summary() const {
    proto::TimingSummary summary;
    for (const SentMessage& sent : cluster.find_messages(kSyncCase)) {
      if (sent.message.sync_request().has_recent_timings()) {
        summary = sent.message.sync_request().recent_timings();
      }
    }
    return summary;
  }

  int version_count = 0;
};

double get_quantile_ms(const proto::TimingSummary& summary, ChunkPart part,
                       std::size_t percentile) {
  return to_milliseconds(get_quantile(summary, part, percentile).value());
}

TEST_F(TimingRecorderTest, OwnerLearnsOfEachChunkOnce) {
  cluster.run_for(2s);
  int entry_count = 0;
  for (const SentMessage& sent : cluster.find_messages(kRequestCase)) {
    entry_count += sent.message.chunk_request().chunk_timings_size();
  }
  EXPECT_NEAR(entry_count, static_cast<double>(cluster.get_status().counters.accepted_chunk_count),
              1);
}

TEST_F(TimingRecorderTest, TraceDescribesOnlyItsOwnAttempt) {
  start_task("first");
  cluster.run_for(500ms);
  cluster.is_link_up = false;
  cluster.run_for(1s);
  cluster.is_link_up = true;
  cluster.run_for(1s);
  const proto::AttemptTrace first = finish_task();
  EXPECT_NEAR(first.timings().fallback_ms(),
              5 * static_cast<double>(cluster.count_fallback_ticks(start_time)), 5);
  EXPECT_GT(first.timings().fallback_ms(), 500);
  EXPECT_GE(first.timings().max_missed_chunk_count(), 3);
  EXPECT_NEAR(first.permit_request_ms(), 2500, 15);
  EXPECT_GT(first.permit_ms(), first.permit_request_ms());
  EXPECT_NEAR(first.timings().duration_ms(), first.permit_ms() + 200, 15);

  start_task("second");
  cluster.run_for(1s);
  const proto::AttemptTrace second = finish_task();
  EXPECT_EQ(second.timings().fallback_ms(), 0);
  EXPECT_EQ(second.timings().max_missed_chunk_count(), 0);
  EXPECT_NEAR(second.timings().chunk_count(), 13, 2);
  EXPECT_NEAR(get_quantile_ms(second.timings(), ChunkPart::kModel, 50), 30, 0.7);
  EXPECT_THAT(second.owner_ids(), ElementsAre(0));
  EXPECT_THAT(second.model_versions(), ElementsAre("v0"));
  EXPECT_EQ(version_count, 1);
}

TEST_F(TimingRecorderTest, FailoverShowsBothOwnersAndVersions) {
  start_task("task");
  cluster.run_for(500ms);
  cluster.brains[0].is_silent = true;
  cluster.run_for(2s);
  const proto::AttemptTrace trace = finish_task();
  EXPECT_THAT(trace.owner_ids(), ElementsAre(0, 1));
  EXPECT_THAT(trace.model_versions(), ElementsAre("v0", "v1"));
  EXPECT_GE(trace.timings().max_missed_chunk_count(), 1);
}

TEST_F(TimingRecorderTest, OptionalMoveToAnotherVersionWaitsForTheEndOfTheAttempt) {
  start_task("task");
  cluster.run_for(500ms);
  cluster.brains[0].schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  cluster.run_for(2s);
  EXPECT_THAT(finish_task().model_versions(), ElementsAre("v0"));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{1});
}

TEST_F(TimingRecorderTest, SceneChangeAllowsNoOptionalMoveToAnotherVersion) {
  start_task("task");
  cluster.run_for(500ms);
  cluster.brains[0].schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  // A scene change follows a chunk, while the probe of the standby is in flight.
  for (int index = 0; index < 5; ++index) {
    const auto chunk_count = cluster.get_status().counters.accepted_chunk_count;
    ASSERT_TRUE(cluster.run_until(
        [&] { return cluster.get_status().counters.accepted_chunk_count > chunk_count; }));
    cluster.get_core().notify_scene_change();
    cluster.run_for(300ms);
  }
  EXPECT_THAT(finish_task().model_versions(), ElementsAre("v0"));
}

// The owner's first chunk can still be on its way, and would run after the move.
TEST_F(TimingRecorderTest, OptionalMoveWaitsUntilTheAttemptKnowsItsVersion) {
  cluster.brains[0].modify_reply = nullptr;
  start_task("task");
  cluster.run_for(500ms);
  cluster.brains[0].schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().owner_id, BrainId{0});
}

TEST_F(TimingRecorderTest, TraceOfAWithdrawnAttemptIsRepeatedUntilAReply) {
  start_task("task");
  cluster.run_for(500ms);
  cluster.assignment.reset();
  cluster.modify_sync_reply = [&](const auto&, auto&) { cluster.is_ledger_available = false; };
  ASSERT_TRUE(cluster.run_until(PickState::kIdle));
  const auto count_reports = [&] {
    return std::ranges::count_if(cluster.find_messages(kSyncCase), [](const SentMessage& sent) {
      const auto& attempts = sent.message.sync_request().withdrawn_attempts();
      return attempts.size() == 1 && attempts[0].key().task_id() == "task" &&
             attempts[0].trace().timings().chunk_count() >= 5;
    });
  };
  cluster.run_for(2s);
  EXPECT_GT(count_reports(), 2);
  cluster.modify_sync_reply = nullptr;
  cluster.is_ledger_available = true;
  cluster.run_for(1s);
  const auto report_count = count_reports();
  cluster.run_for(3s);
  EXPECT_EQ(count_reports(), report_count);
}

TEST_F(TimingRecorderTest, RequestForHelpLastsUntilTheAttemptEnds) {
  const auto run_with_output = [&](float value) {
    modify_next_reply([value](proto::DownlinkMessage& reply) {
      proto::OutputSeries& output = *reply.mutable_chunk()->add_outputs();
      output.set_name("request_help");
      output.add_offsets_us(0);
      output.add_values(value);
    });
    cluster.run_for(3s);
    return cluster.find_messages(kSyncCase).back().message.sync_request().requests_help();
  };
  EXPECT_FALSE(run_with_output(1));
  start_task("first");
  EXPECT_FALSE(run_with_output(0));
  EXPECT_TRUE(run_with_output(1));
  finish_task();
  start_task("second");
  EXPECT_FALSE(run_with_output(0));
}

TEST_F(TimingRecorderTest, SummaryCoversTheLastMinute) {
  cluster.brains[0].hold_time = 60ms;
  cluster.run_for(5s);
  cluster.brains[0].hold_time = 30ms;
  cluster.run_for(55s);
  EXPECT_NEAR(get_quantile_ms(find_newest_summary(), ChunkPart::kModel, 99), 60, 1.4);
  EXPECT_EQ(find_newest_summary().fallback_ms(), 0);
  cluster.run_for(20s);
  EXPECT_NEAR(get_quantile_ms(find_newest_summary(), ChunkPart::kModel, 100), 30, 0.7);
  EXPECT_NEAR(find_newest_summary().duration_ms(), 63'000, 3000);
  EXPECT_NEAR(find_newest_summary().chunk_count(), find_newest_summary().duration_ms() / 100.0, 2);
}

}  // namespace
}  // namespace fleetbrain
