#include "ledger/leader/command_queue.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "ledger/state/responses.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

// A command ends with the operation that exceeds this size. Applying it delays all other input.
constexpr std::size_t kCommandTargetBytes = 4 << 10;
constexpr std::size_t kMaxPendingBytes = 32 << 20;
constexpr std::size_t kMaxPendingCount = 100'000;

// Appends one element of Command.operations to `output`. Returns the size of `operation`.
std::size_t append_operation(const proto::Operation& operation, std::string& output) {
  constexpr std::uint8_t kLengthDelimitedWireType = 2;
  std::array<std::uint8_t, 1 + 10> header = {proto::Command::kOperationsFieldNumber << 3 |
                                             kLengthDelimitedWireType};
  const std::size_t byte_count = operation.ByteSizeLong();
  output.append(header.data(), google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(
                                   byte_count, &header[1]));
  operation.AppendToString(&output);
  return byte_count;
}

}  // namespace

void CommandQueue::raise_ledger_version(BrainTime now, const TaskConfig& config) {
  if (ledger_version_ == kMaxLedgerVersion) {
    return;
  }
  const std::uint32_t common_version = host_.get_common_ledger_version(now);
  if (common_version > ledger_version_) {
    flush_requests(config);
    ledger_version_ = common_version;
    batches_.emplace_back();  // A command without operations.
    flush_requests(config);
  }
}

void CommandQueue::submit_operation(const proto::Operation& operation, LedgerCallback callback,
                                    BrainTime flush_deadline) {
  flush_deadline_ = std::min(flush_deadline_, flush_deadline);
  if (batches_.empty() || batches_.back().byte_count >= kCommandTargetBytes) {
    batches_.emplace_back();
  }
  Batch& batch = batches_.back();
  const std::size_t byte_count = append_operation(operation, batch.operations);
  batch.byte_count += byte_count;
  batch.callbacks.push_back(std::move(callback));
  pending_bytes_ += byte_count;
  ++pending_count_;
}

void CommandQueue::confirm_read(LedgerCallback callback) {
  flush_deadline_ = BrainTime::min();
  reads_.push_back(std::move(callback));
  ++pending_count_;
}

bool CommandQueue::is_full() const {
  return pending_bytes_ >= kMaxPendingBytes || pending_count_ >= kMaxPendingCount;
}

void CommandQueue::flush_requests(const TaskConfig& config) {
  flush_deadline_ = BrainTime::max();
  const auto register_batch = [this](Batch batch) {
    sent_batches_.emplace(next_batch_id_, std::move(batch));
    return [self = std::weak_ptr(self_), batch_id = next_batch_id_++](
               BrainTime now, std::optional<CommandResult> result) {
      if (const auto queue = self.lock()) {
        (*queue)->complete_batch(now, batch_id, std::move(result));
      }
    };
  };
  for (Batch& batch : std::exchange(batches_, {})) {
    proto::Command command;
    command.set_format_version(ledger_version_);
    command.set_time_ms(to_unix_milliseconds(host_.get_wall_time()));
    command.set_max_attempts(config.max_attempts);
    command.set_max_queued_tasks(config.max_queued_tasks);
    command.set_max_returns(config.max_returns);
    command.set_permit_duration_ns(config.permit_duration.count());
    command.set_confirmed_pick_count(site_.pick_count());
    command.set_confirmed_event_count(site_.event_count());
    command.set_max_permit_duration_ns(config.get_max_permit_duration().count());
    if (site_.ledger_id() == 0) {
      command.set_ledger_id(new_ledger_id_);
    }
    command.set_has_tombstones(site_.tombstone_count() > 0);
    if (site_.has_hold() && purge_record_.ByteSizeLong() > 0) {
      *command.mutable_purge_record() = purge_record_;
    }
    std::string bytes = command.SerializeAsString() + std::exchange(batch.operations, {});
    host_.propose_command(std::move(bytes), register_batch(std::move(batch)));
  }
  if (!reads_.empty()) {
    host_.confirm_read([complete = register_batch({.callbacks = std::exchange(reads_, {})})](
                           BrainTime now, bool is_leader) {
      complete(now, is_leader ? std::optional<CommandResult>(std::in_place) : std::nullopt);
    });
  }
}

void CommandQueue::fail_requests(BrainTime now) {
  batches_.push_back({.callbacks = std::exchange(reads_, {})});
  for (Batch& batch : std::exchange(batches_, {})) {
    sent_batches_.emplace(next_batch_id_++, std::move(batch));
  }
  while (!sent_batches_.empty()) {
    complete_batch(now, sent_batches_.begin()->first, std::nullopt);
  }
}

void CommandQueue::complete_batch(BrainTime now, std::uint64_t batch_id,
                                  std::optional<CommandResult> result) {
  const auto node = sent_batches_.extract(batch_id);
  if (node.empty()) {
    return;
  }
  const Batch& batch = node.mapped();
  pending_bytes_ -= batch.byte_count;
  pending_count_ -= batch.callbacks.size();
  std::size_t index = 0;
  for (const LedgerCallback& callback : batch.callbacks) {
    if (!result) {
      callback(now, make_not_leader_response());
    } else if (index < result->size()) {
      callback(now, std::move((*result)[index++]));
    } else {
      callback(now, {});
    }
  }
}

}  // namespace fleetbrain
