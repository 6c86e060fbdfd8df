#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

class ReferenceCheck {
 public:
  explicit ReferenceCheck(const RobotEvents& events) {
    for (const FrameEvent& frame : events.frames) {
      frames_.emplace(frame.sequence, FrameRecord{frame.reference_sequence});
    }
    // The events are in time order, so a picture is correct if its reference was.
    for (const PictureEvent& picture : events.pictures) {
      if (const auto frame = frames_.find(picture.sequence); frame != frames_.end()) {
        const std::uint64_t reference = frame->second.reference_sequence;
        const bool is_correct = picture.reference_sequence == reference &&
                                (reference == 0 || has_decoded(picture, reference));
        frame->second.decodings.push_back({picture.brain, picture.process, is_correct});
      }
    }
  }

  // Returns the violation, or an empty string.
  [[nodiscard]] std::string check_chunk(const ReplyEvent& chunk) const {
    const auto frame = frames_.find(chunk.sequence);
    if (frame == frames_.end()) {
      return {};
    }
    const auto& [reference_sequence, decodings] = frame->second;
    if (std::ranges::count(decodings, chunk.brain, &Decoding::brain) == 0) {
      return fmt::format("brain={} sent a chunk for sequence={} without decoding its frame",
                         chunk.brain, chunk.sequence);
    }
    if (!std::ranges::all_of(decodings, &Decoding::is_correct)) {
      return fmt::format(
          "brain={} sent a chunk for sequence={}, which it decoded without the picture of its "
          "reference_sequence={}",
          chunk.brain, chunk.sequence, reference_sequence);
    }
    return {};
  }

 private:
  struct Decoding {
    std::uint32_t brain = 0;
    std::uint64_t process = 0;
    bool is_correct = false;
  };
  struct FrameRecord {
    std::uint64_t reference_sequence = 0;
    std::vector<Decoding> decodings{};
  };

  // Whether the process of `picture` has the correct picture of `sequence`.
  [[nodiscard]] bool has_decoded(const PictureEvent& picture, std::uint64_t sequence) const {
    const auto frame = frames_.find(sequence);
    return frame != frames_.end() &&
           std::ranges::any_of(frame->second.decodings, [&](const Decoding& decoding) {
             return decoding.is_correct && decoding.brain == picture.brain &&
                    decoding.process == picture.process;
           });
  }

  boost::unordered_flat_map<std::uint64_t, FrameRecord> frames_;  // By sequence.
};

}  // namespace

void check_video_references(const RobotHistory& robot, Totals& totals) {
  const ReferenceCheck check(robot.events);
  for (const Exchange& exchange : robot.exchanges) {
    if (exchange.chunk == nullptr || exchange.is_hold()) {
      continue;
    }
    if (std::string message = check.check_chunk(*exchange.chunk); !message.empty()) {
      robot.report_violation(totals, exchange.chunk->time, "P7", std::move(message));
    }
  }
}

}  // namespace fleetbrain::sim
