#include "ledger/replica/snapshot_transfer.h"

#include <fmt/format.h>

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxTransferCount = 16;
constexpr Duration kIdleTransferTimeout = 60s;
// Kept after the last chunk, in case that is lost.
constexpr Duration kFinishedTransferTimeout = 5s;
// A request is first repeated after the time that a link of about 10 Mbit/s takes for the previous
// chunk, or after twice the measured time between chunks. The interval then grows with the silence.
constexpr Duration kMinRetryInterval = 20ms;
constexpr Duration kPageRetryDelayPerByte = 700ns;
// A longer wait, as on a link below 0.5 Mbit/s, is attributed to a loss.
constexpr Duration kMaxRetryDelayPerByte = 16us;
// A request asks for several chunks if the last one waited this long, because the round trip then
// limits the transfer. Otherwise one chunk at a time interrupts the source's other work less.
constexpr Duration kSlowReplyTime = 10ms;
constexpr std::uint32_t kMaxChunksPerRequest = 4;
// A source that is silent this long gives way to another one, and is then abandoned.
constexpr Duration kStallTimeout = 400ms;
constexpr Duration kAbandonTimeout = 10s;

}  // namespace

proto::SnapshotChunk SnapshotSender::read_chunk(BrainTime now,
                                                const proto::SnapshotRequest& request) {
  proto::SnapshotChunk chunk;
  chunk.set_transfer_id(request.transfer_id());
  chunk.set_begin_key(request.begin_key());
  auto transfer = transfers_.find(request.transfer_id());
  if (transfer == transfers_.end()) {
    if (!request.begin_key().empty() || store_.get_applied().position().index() == 0) {
      chunk.set_is_unavailable(true);
      return chunk;
    }
    if (transfers_.size() == kMaxTransferCount) {
      transfers_.erase(std::ranges::min_element(
          transfers_, {}, [](const auto& entry) { return entry.second.expiry_time; }));
    }
    transfer = transfers_.emplace(request.transfer_id(), Transfer{store_.create_snapshot()}).first;
    ++context_.counters.sent_snapshot_count;
  }
  read_snapshot_chunk(transfer->second.snapshot, request.begin_key(),
                      context_.options.snapshot_chunk_bytes, chunk);
  transfer->second.expiry_time =
      now + (chunk.next_key().empty() ? kFinishedTransferTimeout : kIdleTransferTimeout);
  return chunk;
}

void SnapshotSender::send_chunks(BrainTime now, BrainId receiver_id, SiteId site_id,
                                 proto::SnapshotRequest request) {
  const std::uint32_t count = std::min(request.extra_chunk_count(), kMaxChunksPerRequest - 1) + 1;
  for (std::uint32_t index = 0; index < count; ++index) {
    proto::SnapshotChunk chunk = read_chunk(now, request);
    request.set_begin_key(chunk.next_key());
    *context_.outbox.add_item(receiver_id, site_id).mutable_snapshot_chunk() = std::move(chunk);
    if (request.begin_key().empty()) {
      return;
    }
  }
}

void SnapshotSender::release_idle_snapshots(BrainTime now) {
  std::erase_if(transfers_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
}

void SnapshotReceiver::start_transfer(BrainTime now, BrainId source_id) {
  if (transfer_) {
    if (transfer_->source_id == source_id || now - transfer_->progress_time < kStallTimeout) {
      return;
    }
    abandon_transfer();
  }
  context_.environment.log_event(LedgerEnvironment::Severity::kInfo, site_id_,
                                 fmt::format("copying a snapshot from brain {}", source_id.value));
  transfer_ = Transfer{.source_id = source_id,
                       .id = context_.random(),
                       .progress_time = now,
                       .retry_interval = kMinRetryInterval};
  request_chunk(now);
}

std::optional<raft::SnapshotMetadata> SnapshotReceiver::handle_chunk(
    BrainTime now, const proto::SnapshotChunk& chunk) {
  if (!transfer_ || chunk.transfer_id() != transfer_->id) {
    return std::nullopt;
  }
  // A duplicate counts too: the awaited chunk is queued behind it, and a request would add more.
  const Duration wait_time = now - std::exchange(transfer_->progress_time, now);
  transfer_->retry_interval = std::max<Duration>(
      kMinRetryInterval + kPageRetryDelayPerByte * std::ssize(chunk.records()),
      std::min(2 * wait_time, kMaxRetryDelayPerByte * std::ssize(chunk.records())));
  schedule_retry(now);
  if (chunk.begin_key() != transfer_->next_key) {
    return std::nullopt;
  }
  const raft::LogPosition position = raft::decode_position(chunk.metadata().position());
  if (chunk.begin_key().empty()) {
    transfer_->position = position;
  }
  // A delayed copy of the first request makes a restarted source take a new snapshot under this id.
  if (chunk.is_unavailable() || position != transfer_->position) {
    abandon_transfer();
    return std::nullopt;
  }
  transfer_->next_key = chunk.next_key();
  transfer_->byte_count += chunk.records().size();
  transfer_->max_wait_time = std::max(transfer_->max_wait_time, wait_time);
  const bool is_last = chunk.next_key().empty();
  if (!is_last && --transfer_->awaited_chunk_count == 0) {
    const bool is_slow = std::exchange(transfer_->max_wait_time, {}) >= kSlowReplyTime;
    transfer_->chunks_per_request = is_slow ? kMaxChunksPerRequest : 1;
    // The source reads the next chunk while this one is written.
    request_chunk(now);
    context_.outbox.send_messages();
  }
  if (!store_.stage_records(chunk.records())) {
    abandon_transfer();
    return std::nullopt;
  }
  if (!is_last) {
    return std::nullopt;
  }
  transfer_.reset();
  return chunk.metadata();
}

void SnapshotReceiver::handle_timeout(BrainTime now) {
  if (now < get_next_deadline()) {
    return;
  }
  if (now - transfer_->progress_time < kAbandonTimeout) {
    transfer_->chunks_per_request = 1;
    request_chunk(now);
  } else {
    abandon_transfer();
  }
}

BrainTime SnapshotReceiver::get_next_deadline() const {
  return transfer_ ? transfer_->retry_time : BrainTime::max();
}

std::string SnapshotReceiver::describe_progress() const {
  return transfer_ ? fmt::format("copying a snapshot from brain {}: {} MiB received",
                                 transfer_->source_id.value, transfer_->byte_count >> 20)
                   : std::string();
}

void SnapshotReceiver::request_chunk(BrainTime now) {
  proto::SnapshotRequest& request =
      *context_.outbox.add_item(transfer_->source_id, site_id_).mutable_snapshot_request();
  request.set_transfer_id(transfer_->id);
  request.set_begin_key(transfer_->next_key);
  request.set_extra_chunk_count(transfer_->chunks_per_request - 1);
  transfer_->awaited_chunk_count = transfer_->chunks_per_request;
  schedule_retry(now);
}

void SnapshotReceiver::schedule_retry(BrainTime now) {
  transfer_->retry_time = now + transfer_->retry_interval + (now - transfer_->progress_time) / 4;
}

void SnapshotReceiver::abandon_transfer() {
  transfer_.reset();
  store_.discard_staged_records();
}

}  // namespace fleetbrain
