#pragma once

#include <boost/describe.hpp>
#include <cstdint>

#include "fleetbrain/time.h"

// The events of one robot's video; see events.h. A reference_sequence of 0 means no reference.
namespace fleetbrain::sim {

// The RequestEvent of the same time has a video frame, and states its size as JPEG.
struct FrameEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint64_t sequence = 0;
  std::uint64_t reference_sequence = 0;  // Of the picture that the encoder used.
  std::uint32_t wire_bytes = 0;          // The data of all tensors.
};
BOOST_DESCRIBE_STRUCT(FrameEvent, (), (time, robot, sequence, reference_sequence, wire_bytes))

// A brain has decoded that frame.
struct PictureEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint32_t brain = 0;
  std::uint64_t process = 0;  // Differs between the processes of a brain.
  std::uint64_t sequence = 0;
  std::uint64_t reference_sequence = 0;  // Of the picture that the decoder used.
};
BOOST_DESCRIBE_STRUCT(PictureEvent, (), (time, robot, brain, process, sequence, reference_sequence))

}  // namespace fleetbrain::sim
