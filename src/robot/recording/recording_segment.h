#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/time.h"
#include "protocol/picture.h"
#include "robot/recording/mcap_encoder.h"

namespace fleetbrain {

// Messages of one time are written in this order. A message of kPreviews is a ChunkRequest with the
// next request's video tensors as JPEG.
enum class Topic : std::uint8_t {
  kRobot,
  kTicks,
  kPicks,
  kPictures,
  kPreviews,
  kRequests,
  kChunks,
  kRefusals
};

enum class Trigger : std::uint8_t { kCall, kFollowingError, kFailedPick, kDoubtfulPick, kPick };

constexpr std::string_view get_trigger_name(Trigger trigger) {
  constexpr std::array kNames = {"call", "following_error", "failed_pick", "doubtful_pick", "pick"};
  return kNames.at(static_cast<std::size_t>(trigger));
}

struct RecordedMessage {
  // With an allowance for the allocations that hold it, and for its index entry in a file.
  [[nodiscard]] std::size_t count_bytes() const {
    return data.size() + (picture != nullptr ? picture->get_byte_count() : 0) + 128;
  }

  Topic topic = Topic::kTicks;
  RobotTime time;
  std::string data;
  std::optional<Trigger> trigger;  // Of the incident that this message shows.
  SharedPicture picture{};         // For kPictures, whose `data` lacks the images.
};

// The history and every file in progress share one copy.
using SharedMessage = std::shared_ptr<const RecordedMessage>;

// The next messages of one file. The segments of different files can alternate.
struct RecordingSegment {
  std::uint64_t file_id = 0;
  Trigger trigger = Trigger::kCall;
  RobotTime trigger_time;
  std::string task_id;  // Of the attempt at that time; empty for none.
  std::vector<SharedMessage> messages;
  std::size_t byte_count = 0;
  std::optional<McapMetadata> metadata;  // Only in the file's last segment.
};

}  // namespace fleetbrain
