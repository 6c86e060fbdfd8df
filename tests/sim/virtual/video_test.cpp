#include <gtest/gtest.h>

#include <map>
#include <set>

#include "sim/checker/checker.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"

namespace fleetbrain::sim {
namespace {

// Eight robots, whose events are all in shard 0.
class VideoRunTest : public testing::Test {
 protected:
  void run_scenario(const std::string& keys) {
    const Result<Scenario> scenario = parse_scenario(keys + R"(
duration_s = 12
brains = {count = 3, replicas = 3}
control = {codec = "video", observation_bytes = 8000}
tasks = {per_robot_hour = 1500, scene_changes_per_robot_hour = 0}
sites = [{name = "a", robots = 8}]
)",
                                                     "test.toml");
    ASSERT_TRUE(scenario) << scenario.error().message;
    MemoryHistory history;
    ASSERT_TRUE(run_virtual(*scenario, history, /*thread_count=*/1));
    const Result<Report> report = check_history(*scenario, history);
    ASSERT_EQ(describe_failure(report), "");
    ASSERT_TRUE(read_events(history, /*shard=*/0, [&](const Event& event) {
      if (const auto* request = std::get_if<RequestEvent>(&event)) {
        EXPECT_EQ(request->observation_bytes, 8000);
        requests[{request->robot, request->sequence}] = *request;
      } else if (const auto* frame = std::get_if<FrameEvent>(&event)) {
        frames.push_back(*frame);
      } else if (const auto* picture = std::get_if<PictureEvent>(&event)) {
        pictures.push_back(*picture);
      } else if (const auto* reply = std::get_if<ReplyEvent>(&event); reply && reply->is_chunk) {
        chunk_times.try_emplace({reply->robot, reply->sequence}, reply->time);
      }
    }));
  }

  // The key frames that follow the chunk of an earlier frame of their lease.
  [[nodiscard]] int count_late_key_frames() const {
    std::map<std::pair<std::uint32_t, std::uint64_t>, Duration> confirmation_times;  // By epoch.
    int count = 0;
    for (const FrameEvent& frame : frames) {
      const std::uint64_t epoch = requests.at({frame.robot, frame.sequence}).epoch;
      Duration& time = confirmation_times.try_emplace({frame.robot, epoch}, 1h).first->second;
      count += frame.reference_sequence == 0 && frame.time > time ? 1 : 0;
      if (const auto chunk = chunk_times.find({frame.robot, frame.sequence});
          chunk != chunk_times.end()) {
        time = std::min(time, chunk->second);
      }
    }
    return count;
  }

  std::map<std::pair<std::uint32_t, std::uint64_t>, RequestEvent> requests;  // By sequence.
  std::map<std::pair<std::uint32_t, std::uint64_t>, Duration> chunk_times;   // By sequence.
  std::vector<FrameEvent> frames;
  std::vector<PictureEvent> pictures;
};

TEST_F(VideoRunTest, LossOutageAndFailoverNeedNoKeyFrameAfterTheFirstChunk) {
  run_scenario(R"(
wifi = {loss = 0.15}
faults = [{kind = "ap_outage", at_s = 2, duration_s = 2, site = "a", access_point = 0},
          {kind = "brain_kill", at_s = 7, target = "brain:1"}])");
  // An owner gets JPEG until one of its replies has arrived.
  EXPECT_GE(frames.size() + 16, requests.size());
  EXPECT_GT(frames.size(), pictures.size() + 10);
  EXPECT_GT(std::ranges::count(frames, 0, &FrameEvent::reference_sequence), 8);
  EXPECT_EQ(count_late_key_frames(), 0);
}

TEST_F(VideoRunTest, RestartedOwnersGetKeyFramesUntilOneIsConfirmed) {
  run_scenario(R"(
wifi = {loss = 0, burst_interval_s = 0}
faults = [{kind = "brain_kill", at_s = 5, target = "random:3", restart_after_s = 0.02}])");
  std::set<std::pair<std::uint32_t, std::uint64_t>> streams;
  for (const PictureEvent& picture : pictures) {
    streams.emplace(picture.robot, picture.process);
  }
  EXPECT_GE(streams.size(), 16);
  EXPECT_LE(std::ranges::count(frames, 0, &FrameEvent::reference_sequence), 2 * streams.size());
}

TEST_F(VideoRunTest, BrainsThatAnnounceNoVideoGetJpeg) {
  run_scenario("virtual = {pictures_per_brain = 0}");
  EXPECT_GT(requests.size(), 800);
  EXPECT_TRUE(frames.empty());
}

}  // namespace
}  // namespace fleetbrain::sim
