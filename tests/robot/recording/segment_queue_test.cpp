#include "robot/recording/segment_queue.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

namespace fleetbrain {
namespace {

using testing::ElementsAre;

struct ScriptedSink final : SegmentSink {
  Result<> check_space() override { return {}; }
  Result<std::filesystem::path> write_segment(const RecordingSegment& segment) override {
    calls.push_back("write " + std::to_string(segment.file_id));
    return calls.size() == 1 ? finish_first_write() : std::filesystem::path("file");
  }
  void discard_file(std::uint64_t file_id) override {
    calls.push_back("discard " + std::to_string(file_id));
  }
  [[nodiscard]] std::uint64_t get_deleted_count() const override { return 0; }

  std::function<Result<std::filesystem::path>()> finish_first_write;
  std::vector<std::string> calls;
};

RecordingSegment make_segment(std::uint64_t file_id, bool is_last = false) {
  return {.file_id = file_id,
          .byte_count = 100,
          .metadata = is_last ? std::optional(McapMetadata{}) : std::nullopt};
}

TEST(SegmentQueueTest, BlockedDiskFailsTheFileAndBlocksNoCaller) {
  SegmentQueue queue(/*max_bytes=*/300);
  std::promise<void> write_start;
  std::promise<void> write_end;
  ScriptedSink sink;
  sink.finish_first_write = [&] {
    write_start.set_value();
    write_end.get_future().wait();
    return std::filesystem::path();
  };
  queue.push_segment(make_segment(1));
  std::thread writer([&] { queue.write_segments(sink); });
  write_start.get_future().wait();
  for (int count = 1; count <= 10; ++count) {
    queue.push_segment(make_segment(1, count == 10));
  }
  queue.push_segment(make_segment(2, /*is_last=*/true));
  EXPECT_THAT(queue.get_status().error, testing::HasSubstr("the disk is too slow"));
  EXPECT_FALSE(queue.close_queue(1ms));
  write_end.set_value();
  writer.join();

  EXPECT_THAT(sink.calls, ElementsAre("write 1", "discard 1", "write 2"));
  const RecordingStatus status = queue.get_status();
  EXPECT_EQ(status.failed_file_count, 1);
  EXPECT_EQ(status.written_file_count, 1);
  EXPECT_EQ(status.error, "");
}

TEST(SegmentQueueTest, FailedWriteDiscardsTheRestOfItsFile) {
  SegmentQueue queue(/*max_bytes=*/300);
  ScriptedSink sink;
  sink.finish_first_write = [] { return Error{"I/O error"}; };
  queue.push_segment(make_segment(1));
  queue.push_segment(make_segment(2));
  queue.push_segment(make_segment(1, /*is_last=*/true));
  queue.close_queue(0ms);
  queue.write_segments(sink);
  EXPECT_THAT(sink.calls, ElementsAre("write 1", "discard 1", "write 2"));
  EXPECT_EQ(queue.get_status().error, "I/O error");
  EXPECT_EQ(queue.get_status().written_file_count, 0);
}

}  // namespace
}  // namespace fleetbrain
