#include "sim/history/history.h"

#include <gmock/gmock.h>

#include <sstream>

#include "fixtures/temporary_directory.h"
#include "sim/history/event_codec.h"
#include "sim/history/history_export.h"
#include "sim/history/tick_recorder.h"
#include "support/common/file.h"

namespace fleetbrain::sim {
namespace {

using testing::HasSubstr;

const std::vector<Event> kEvents = {
    RequestEvent{-1ns, 9, ~std::uint64_t{0}, 2, 3, 60ms, 4, 256},
    ReplyEvent{0ns, 9, 7, 2, 3, true, 0, 70ms, true},
    MotionEvent{1ns, 9, Transition::kFallbackEntry, 0.5, 1.25},
    FeedPageEvent{2ns, 1, 3ns, 0, {{1, "a\"\n", 2, 3}, {2, "b", 1, 0}}, true},
    SubmitEvent{1ns, 1, 3ns, "a", -1, SubmitResult::kCreated},
    FaultStartEvent{5ns, 0, {1, 2}, {}}};

void write_events(HistorySink& sink, const std::string& name, const std::vector<Event>& events) {
  const std::unique_ptr<HistoryWriter> writer = *sink.open_writer(name);
  for (const Event& event : events) {
    writer->record_event(event);
  }
  ASSERT_TRUE(writer->close_output());
}

// Returns the export, or the error's message.
std::string export_text(const HistorySource& source) {
  std::ostringstream output;
  const Result<> result = export_events(source, output);
  return result ? output.str() : result.error().message;
}

class HistoryFileTest : public testing::Test {
 protected:
  HistoryFileTest() { write_events(*create_file_sink(directory.get_path()), "a", kEvents); }

  [[nodiscard]] std::string export_files() const {
    const auto source = open_file_source({directory.get_path()});
    return source ? export_text(**source) : source.error().message;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "history" / "a.events";
};

TEST_F(HistoryFileTest, ExportsEveryFieldType) {
  EXPECT_EQ(
      export_files(),
      R"({"type":"fault_start","time_ns":5,"fault":0,"brains":[1,2],"robots":[]})"
      "\n"
      R"({"type":"submit","time_ns":1,"site":1,"latency_ns":3,"task_id":"a",)"
      R"("pinned_robot_id":-1,"result":"created"})"
      "\n"
      R"({"type":"feed_page","time_ns":2,"site":1,"latency_ns":3,"after_position":0,"entries":[)"
      R"({"position":1,"task_id":"a\"\n","attempt":2,"robot_id":3},)"
      R"({"position":2,"task_id":"b","attempt":1,"robot_id":0}],"is_final":true})"
      "\n"
      R"({"type":"request","time_ns":-1,"robot":9,"sequence":18446744073709551615,"epoch":2,)"
      R"("brain":3,"delay_ns":60000000,"scene_version":4,"observation_bytes":256})"
      "\n"
      R"({"type":"reply","time_ns":0,"robot":9,"sequence":7,"epoch":2,"brain":3,"is_chunk":true,)"
      R"("go_local_reason":0,"delay_ns":70000000,"is_hold":true})"
      "\n"
      R"({"type":"motion","time_ns":1,"robot":9,"transition":"fallback_entry",)"
      R"("position_jump_ratio":0.5,"acceleration_ratio":1.25})"
      "\n");
}

TEST_F(HistoryFileTest, MergesDirectoriesWithManyBlocks) {
  std::vector<Event> events;
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    events.emplace_back(PowerOffEvent{index * 1s, index % 10});
  }
  const TemporaryDirectory other;
  write_events(*create_file_sink(other.get_path()), "a", events);
  MemoryHistory expected;
  write_events(expected, "a", events);
  write_events(expected, "b", kEvents);
  const auto source = open_file_source({directory.get_path(), other.get_path(), other.get_path()});
  EXPECT_TRUE(export_text(**source) == export_text(expected));
}

TEST_F(HistoryFileTest, RefusesTruncatedFile) {
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(export_files(), HasSubstr("a.events is incomplete"));
}

TEST_F(HistoryFileTest, RefusesCorruptBlockAndOtherVersion) {
  std::string bytes = *read_file(path);
  bytes[35] ^= 1;
  ASSERT_TRUE(replace_file(path, bytes));
  EXPECT_THAT(export_files(), HasSubstr("a.events: corrupt block at offset 20"));
  bytes[7] = '5';
  ASSERT_TRUE(replace_file(path, bytes));
  EXPECT_THAT(export_files(), HasSubstr("the signature is not FBHIST04"));
}

TEST_F(HistoryFileTest, RefusesSecondWriterWithTheSameName) {
  EXPECT_FALSE(create_file_sink(directory.get_path())->open_writer("a"));
}

TEST(EventCodecTest, RefusesEveryTruncation) {
  for (const Event& event : kEvents) {
    std::string bytes;
    append_event(bytes, event);
    for (std::size_t size = 0; size <= bytes.size(); ++size) {
      std::string_view input(bytes.data(), size);
      Event decoded;
      EXPECT_EQ(consume_event(input, decoded), size == bytes.size());
    }
  }
}

TEST(EventCodecTest, ReadsReplyOfVersion2) {
  std::string_view input("\x04\x02\x09\x07\x02\x03\x01\x00", 8);
  Event event;
  ASSERT_TRUE(consume_event(input, event, /*version=*/2));
  EXPECT_THAT(std::get<ReplyEvent>(event),
              testing::FieldsAre(1ns, 9, 7, 2, 3, true, 0, std::nullopt, false));
}

TEST(TickRecorderTest, StartsARunAtANewSourceAndAfterASkippedTick) {
  MemoryHistory history;
  const std::unique_ptr<HistoryWriter> writer = *history.open_writer("a");
  TickRecorder recorder(*writer, 0);
  recorder.record_tick(0ms, 1ms, 1, 1);
  recorder.record_tick(5ms, 11ms, 1, 1);
  recorder.record_tick(15ms, 15ms, 1, 1);
  recorder.record_tick(20ms, 25ms, 0, 0);
  recorder.flush_run();
  ASSERT_TRUE(writer->close_output());
  std::vector<std::tuple<Duration, int, Duration, int>> runs;
  ASSERT_TRUE(read_events(history, 0, [&](const Event& event) {
    const auto& run = std::get<TickRunEvent>(event);
    runs.emplace_back(run.time, run.tick_count, run.last_lag, run.late_count);
  }));
  EXPECT_EQ(runs, (decltype(runs){{0ms, 2, 6ms, 1}, {15ms, 1, 0ms, 0}, {20ms, 1, 5ms, 0}}));
}

}  // namespace
}  // namespace fleetbrain::sim
