#include "ledger/replica/health_monitor.h"

#include <fmt/format.h>

namespace fleetbrain {
namespace {

constexpr Duration kTargetSampleInterval = 100ms;
constexpr std::size_t kMaxTargetCount = 2 * HealthMonitor::kMaxDelay / kTargetSampleInterval;

}  // namespace

void HealthMonitor::record_sync_completion(BrainTime now) {
  // A disk whose every sync is late must not be healthy at the start of each.
  slow_disk_expiry_time_ = is_sync_late(now) ? now + 2 * kMaxDelay : BrainTime::min();
  sync_start_time_.reset();
}

void HealthMonitor::record_progress(BrainTime now, const raft::ReplicationProgress& progress) {
  reply_silence_ = progress.reply_silence;
  long_round_trip_ = progress.long_round_trip;
  // target_index decreases only at a change of leader.
  std::erase_if(targets_, [&](const Target& target) {
    return target.index <= progress.commit_index || target.index > progress.target_index;
  });
  if (progress.target_index > progress.commit_index &&
      (targets_.empty() || now - targets_.back().time >= kTargetSampleInterval)) {
    targets_.push_back({now, progress.target_index});
  }
  if (targets_.size() > kMaxTargetCount) {
    targets_.pop_front();
  }
}

std::string HealthMonitor::describe_problem(BrainTime now, bool is_leader) const {
  const auto delay_s = kMaxDelay / 1s;
  if (is_sync_late(now) || now < slow_disk_expiry_time_) {
    return fmt::format("a sync of the disk has taken over {} s", to_seconds(kMaxSyncDuration));
  }
  if (reply_silence_ > kMaxDelay) {
    return fmt::format("no reply has reached the leader for over {} s", delay_s);
  }
  if (long_round_trip_ > kMaxDelay) {
    return fmt::format("the round trip to the leader is over {} s", delay_s);
  }
  if (targets_.empty() || now - targets_.front().time <= kMaxDelay) {
    return {};
  }
  return is_leader ? fmt::format("a write has waited over {} s for a majority", delay_s)
                   : fmt::format("the log is over {} s behind the leader's", delay_s);
}

bool HealthMonitor::is_sync_late(BrainTime now) const {
  return sync_start_time_ && now - *sync_start_time_ > kMaxSyncDuration;
}

}  // namespace fleetbrain
