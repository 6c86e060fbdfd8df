#include "robot/recording/message_selector.h"

#include <gtest/gtest.h>

#include "proto/robot_recording.pb.h"

namespace fleetbrain {
namespace {

constexpr Duration kStep = 100ms;

struct SelectedFile {
  Trigger trigger{};
  std::vector<Duration> times;
  std::size_t byte_count = 0;
  bool is_finished = false;
  McapMetadata metadata;
};

class SelectorRun {
 public:
  explicit SelectorRun(const RecordingOptions& options) : selector_(options, /*horizon=*/500ms) {}

  void run_for(Duration duration, std::size_t message_bytes = 0) {
    for (const RobotTime end_time = now_ + duration; now_ < end_time;) {
      add_message({Topic::kTicks, now_ += kStep, std::string(message_bytes, 'x')});
    }
  }
  void add_pick_event(proto::RecordedPick::Event event, const std::string& task_id = "t1") {
    proto::RecordedPick pick;
    pick.set_event(event);
    pick.set_task_id(task_id);
    add_message({Topic::kPicks, now_, pick.SerializeAsString()});
  }
  void start_incident(Trigger trigger) { selector_.start_incident(now_, trigger); }

  std::map<std::uint64_t, SelectedFile> files;

 private:
  void add_message(RecordedMessage message) {
    selector_.add_message(std::make_shared<RecordedMessage>(std::move(message)));
    for (const RecordingSegment& segment : selector_.take_segments(now_)) {
      SelectedFile& file = files[segment.file_id];
      EXPECT_FALSE(file.is_finished);
      file.trigger = segment.trigger;
      file.byte_count += segment.byte_count;
      file.is_finished = segment.metadata.has_value();
      file.metadata = segment.metadata.value_or(McapMetadata{});
      for (const SharedMessage& entry : segment.messages) {
        file.times.push_back(entry->time.time_since_epoch());
      }
    }
  }

  MessageSelector selector_;
  RobotTime now_;
};

TEST(MessageSelectorTest, IncidentHasTheDurationBeforeItAndASecondAfterIt) {
  SelectorRun run({.duration = 3s});
  run.add_pick_event(proto::RecordedPick::EVENT_ASSIGNED);
  run.run_for(10s);
  EXPECT_TRUE(run.files.empty());
  run.start_incident(Trigger::kCall);
  run.run_for(10s);
  ASSERT_EQ(run.files.size(), 1);
  EXPECT_TRUE(run.files[1].is_finished);
  ASSERT_EQ(run.files[1].times.size(), 41);
  EXPECT_EQ(run.files[1].times.front(), 7s);
  EXPECT_EQ(run.files[1].times.back(), 11s);
}

TEST(MessageSelectorTest, RepeatedTriggersShareAFileOfBoundedLength) {
  SelectorRun run({.duration = 3s});
  run.start_incident(Trigger::kFollowingError);
  for (int count = 0; count < 10; ++count) {
    run.run_for(500ms);
    run.start_incident(Trigger::kCall);
  }
  ASSERT_EQ(run.files.size(), 2);
  EXPECT_EQ(run.files[1].trigger, Trigger::kFollowingError);
  EXPECT_EQ(run.files[1].times.back(), 4s);
}

TEST(MessageSelectorTest, FailuresOfTwoTasksGetAFileEach) {
  SelectorRun run({.duration = 3s});
  for (const std::string task_id : {"t1", "t2"}) {
    run.add_pick_event(proto::RecordedPick::EVENT_ASSIGNED, task_id);
    run.run_for(kStep);
    run.start_incident(Trigger::kFailedPick);
    run.add_pick_event(proto::RecordedPick::EVENT_FAILED, task_id);
  }
  run.run_for(2s);
  ASSERT_EQ(run.files.size(), 2);
  EXPECT_EQ(run.files[1].metadata["task_id"], "t1");
  EXPECT_EQ(run.files[2].metadata,
            (McapMetadata{{"attempt", "0"}, {"outcome", "failed"}, {"task_id", "t2"}}));
}

TEST(MessageSelectorTest, LargeMessagesShortenTheHistory) {
  SelectorRun run({.max_buffer_bytes = 4 << 20});
  run.run_for(10s, 100'000);
  run.start_incident(Trigger::kCall);
  run.run_for(kStep);
  EXPECT_EQ(run.files[1].times.at(0), 8100ms);
}

TEST(MessageSelectorTest, PickIsWholeAlthoughItExceedsTheBuffer) {
  SelectorRun run({.duration = 1s, .records_picks = true, .max_buffer_bytes = 4 << 20});
  run.run_for(5s);
  run.add_pick_event(proto::RecordedPick::EVENT_ASSIGNED);
  run.run_for(20s, 100'000);
  run.add_pick_event(proto::RecordedPick::EVENT_PICKED);
  run.run_for(5s);
  ASSERT_EQ(run.files.size(), 1);
  ASSERT_EQ(run.files[1].times.size(), 6 + 200 + 2);
  EXPECT_EQ(run.files[1].times.front(), 4500ms);
  EXPECT_EQ(run.files[1].metadata,
            (McapMetadata{{"attempt", "0"}, {"outcome", "picked"}, {"task_id", "t1"}}));
}

TEST(MessageSelectorTest, EndlessPickIsTruncatedAtAQuarterOfTheDirectory) {
  SelectorRun run({.records_picks = true, .max_directory_bytes = 4 << 20});
  run.add_pick_event(proto::RecordedPick::EVENT_ASSIGNED);
  run.run_for(20s, 100'000);
  ASSERT_EQ(run.files.size(), 1);
  EXPECT_LE(run.files[1].byte_count, 1 << 20);
  EXPECT_EQ(run.files[1].metadata["is_truncated"], "true");
}

}  // namespace
}  // namespace fleetbrain
