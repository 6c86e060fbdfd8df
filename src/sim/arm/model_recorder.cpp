#include "sim/arm/model_recorder.h"

#include "support/common/default_name.h"

namespace fleetbrain::sim {

void ModelRecorder::observe_sync_reply(const proto::SyncReply& reply) {
  if (reply.has_assignment() && reply.sync_id() > sync_id_) {
    sync_id_ = reply.sync_id();
    assignment_ = reply.assignment().key();
  }
}

void ModelRecorder::observe_request(const proto::ChunkRequest& request) {
  const std::string& task_id = assignment_.task_id();
  const std::uint64_t attempt = assignment_.attempt();
  if (!request.has_task() || request.task().task_id() != task_id) {
    return;
  }
  if (task_id != event_.task_id || attempt != event_.attempt ||
      request.sequence() >> 32 != request_sequence_ >> 32) {
    event_ = {.task_id = task_id, .attempt = attempt, .boot_count = request.sequence() >> 32};
    named_versions_.clear();
  }
  if (named_versions_.empty() || named_versions_.rbegin()->second != request.model_version()) {
    named_versions_[request.sequence()] = request.model_version();
  }
  request_sequence_ = request.sequence();
}

void ModelRecorder::observe_chunk(Duration now, const proto::Chunk& chunk,
                                  const RobotLocation& location, HistoryWriter& history) {
  const auto next = named_versions_.upper_bound(chunk.sequence());
  // A chunk that a later one has overtaken cannot run.
  if (next == named_versions_.begin() || chunk.sequence() > request_sequence_ ||
      chunk.sequence() <= chunk_sequence_) {
    return;
  }
  chunk_sequence_ = chunk.sequence();
  const std::string_view version = decode_default_name(
      chunk.has_model_version() ? chunk.model_version() : std::prev(next)->second);
  if (version != event_.version) {
    event_.time = now;
    event_.site = location.site;
    event_.robot_id = location.robot_id;
    event_.version = version;
    history.record_event(event_);
  }
}

}  // namespace fleetbrain::sim
