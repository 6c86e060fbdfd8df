#pragma once

#include <map>
#include <string>

#include "proto/robot_packet.pb.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Records which model versions computed the chunks of each attempt, from one arm's messages.
class ModelRecorder {
 public:
  void observe_sync_reply(const proto::SyncReply& reply);
  void observe_request(const proto::ChunkRequest& request);
  void observe_chunk(Duration now, const proto::Chunk& chunk, const RobotLocation& location,
                     HistoryWriter& history);
  // Of the attempt's newest chunk.
  [[nodiscard]] const std::string& get_version() const { return event_.version; }

 private:
  proto::AttemptKey assignment_;  // The newest.
  std::uint64_t sync_id_ = 0;
  ModelEvent event_;  // Its version is empty before the attempt's first chunk.
  // The version that the attempt's requests name, from each sequence on.
  std::map<std::uint64_t, std::string> named_versions_;
  std::uint64_t request_sequence_ = 0;  // Of the attempt's newest request.
  std::uint64_t chunk_sequence_ = 0;    // Of the newest chunk.
};

}  // namespace fleetbrain::sim
