#include "robot/session/delivery_monitor.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// A robot tries this many standbys in a row. It then waits, twice as long after each further move.
constexpr int kPromptMoveCount = 3;
// Behind a queue a move rarely helps, and its ledger calls add to the queue.
constexpr int kMaxMoveDoublingCount = 1;
constexpr int kMaxQueuedMoveDoublingCount = 3;
// After leaving a failed path, a robot rejects at most this many standbys. Each costs a commit, and
// the ledger may have no better one. One always remains, or the robot would alternate between two.
constexpr int kMaxRejectionCount = 2;

// Completes a sentence about a path, for the operator. `fault` is not PATH_FAULT_NONE.
std::string_view describe_path_fault(proto::PathFault fault) {
  switch (fault) {
    case proto::PATH_FAULT_LOST_REQUESTS:
      return "passes probes, but loses requests: check its MTU, policers and packet loss";
    case proto::PATH_FAULT_LOST_CHUNKS:
      return "passes probes, but loses chunks: check its MTU, policers and packet loss";
    default:
      return "passes probes, but delivers chunks too late";
  }
}

}  // namespace

void DeliveryMonitor::record_request(RobotTime now) {
  if (wait_start_time_ != RobotTime::max() && !second_request_time_) {
    second_request_time_ = now;
  }
  wait_start_time_ = std::min(wait_start_time_, now);
  if (probe_reply_time_ > get_path_loss_time() && retry_time_ <= get_path_loss_time()) {
    retry_time_ = now;
  }
  loss_start_time_ = std::min(loss_start_time_, now);
}

void DeliveryMonitor::restart_wait() {
  wait_start_time_ = RobotTime::max();
  overdue_time_.reset();
  second_request_time_.reset();
  has_wait_timed_out_ = false;
}

void DeliveryMonitor::forget_requests() {
  restart_wait();
  loss_start_time_ = RobotTime::max();
}

// After this time the robot needs no evidence of the cause, which can come and go without end.
RobotTime DeliveryMonitor::get_move_deadline() const {
  if (has_wait_timed_out_ || wait_start_time_ == RobotTime::max()) {
    return RobotTime::max();
  }
  // A trial, or a policy that no brain has measured, can hold a request until it expires.
  const FailoverDetector& detector = context_.leases.get_detector();
  if (detector.get_trial_count() != 0 ||
      (detector.get_hold_time() == 0ns && !timing_.has_hold_time())) {
    return wait_start_time_ + context_.options.horizon + kMaxFailoverTime;
  }
  // At a low rate one lost or replaced request fills the timeout, so the next one gets its time
  // too.
  const Duration timeout = timing_.get_wait_timeout(detector.get_hold_time());
  const RobotTime deadline =
      std::clamp(second_request_time_
                     ? *second_request_time_ + timing_.get_max_reply_time(detector.get_hold_time())
                     : RobotTime::max(),
                 wait_start_time_ + timeout, wait_start_time_ + 2 * timeout);
  // A short roaming gap explains the losses before a probe's reply.
  return retry_time_ <= get_path_loss_time()
             ? deadline
             : std::min(deadline, timing_.get_loss_deadline(get_path_loss_time(), retry_time_));
}

void DeliveryMonitor::handle_probe_reply(RobotTime now) {
  const FailoverDetector& detector = context_.leases.get_detector();
  probe_reply_time_ = now;
  // The wait says nothing about the owner if it ends with a pause, or an outage of the link.
  if (context_.message_sender.is_reading_backlog(now) ||
      (detector.is_owner_silent() &&
       (detector.is_standby_silent() || !context_.leases.get_standby_grant()))) {
    forget_requests();
  }
  if (now - timing_.get_wait_timeout() >= loss_start_time_) {
    get_link().require_min_size(true);
  }
  // Neither lost probes of both brains, nor probes that wait behind a transfer, blame the owner.
  if (now < get_move_deadline() ||
      (detector.has_owner_timed_out() &&
       (detector.has_standby_timed_out() || detector.is_failover_deferred(now)))) {
    return;
  }
  has_wait_timed_out_ = true;
  offer_move(now);
}

void DeliveryMonitor::record_overdue_request(RobotTime now, RobotTime send_time) {
  if (!overdue_time_ && send_time >= outage_end_time_) {
    overdue_time_ = now;
  }
}

void DeliveryMonitor::handle_reply(RobotTime now, bool is_late) {
  previous_fault_ = proto::PATH_FAULT_NONE;
  restart_wait();
  if (is_late) {
    // The delay may be the robot's own pause.
    if (!context_.message_sender.is_reading_backlog(now) &&
        context_.leases.get_detector().get_trial_count() == 0) {
      get_record().record_failure(now, proto::PATH_FAULT_DELAY);
      offer_time_ = now;
    }
    return;
  }
  loss_start_time_ = get_link().get_path().get_unconfirmed_request_time(loss_start_time_);
  DeliveryRecord& record = get_record();
  record.record_reply(now, /*ends_fallback=*/now < publisher_.get_gap_end());
  if (now - kRecoveryTimeLimit > std::max(record.get_failure_time(), move_time_)) {
    move_count_ = 0;
  }
}

void DeliveryMonitor::handle_owner_probe_reply(RobotTime now, const proto::ProbeReply& reply,
                                               bool was_silent, PlanSequence received_sequence) {
  if (reply.pending_sequence() > received_sequence.value) {
    loss_start_time_ = get_link().get_path().get_unconfirmed_request_time(loss_start_time_);
  }
  if (was_silent) {
    outage_end_time_ = now;
    overdue_time_.reset();
  }
  // A brain at its packet limit drops probes itself.
  if (!was_silent && context_.leases.get_probe_losses().is_owner_lossier() &&
      reply.trial_count() == 0 && !get_link().get_path().is_brain_at_packet_limit()) {
    lossy_end_time_ = now + kMaxFailoverTime;
    offer_time_ = now;
  }
  if (!overdue_time_ || RobotTime{Duration{reply.send_time_ns()}} < *overdue_time_) {
    return;
  }
  overdue_time_.reset();
  const PlanSequence sent_sequence{reply.sent_sequence()};
  const bool is_chunk_lost =
      sent_sequence > received_sequence &&
      (reply.pending_sequence() == sent_sequence.value || sent_sequence > lost_sequence_);
  // A trial holds a request for long, and a move would repeat it on another brain.
  if (reply.trial_count() != 0 || (!is_chunk_lost && reply.pending_sequence() != 0)) {
    return;
  }
  lost_sequence_ = sent_sequence;
  context_.leases.get_detector().record_lost_request();
  get_record().record_failure(
      now, is_chunk_lost ? proto::PATH_FAULT_LOST_CHUNKS : proto::PATH_FAULT_LOST_REQUESTS);
  offer_time_ = now;
}

// Link control slows the requests on a failed path, so the offers do not wait for further failures.
void DeliveryMonitor::offer_move(RobotTime now) {
  if (!has_failed(now)) {
    offer_time_ = RobotTime::max();
    return;
  }
  offer_time_ =
      now + (timing_.is_coverage_critical() ? kMaxRecoveryStep : timing_.get_turnaround());
  const int doubling_count =
      std::min(move_count_ - kPromptMoveCount,
               get_link().has_queue() ? kMaxQueuedMoveDoublingCount : kMaxMoveDoublingCount);
  if ((timing_.is_coverage_critical() || is_lossy(now) || has_wait_timed_out_) &&
      (doubling_count < 0 || now >= move_time_ + kMaxFailoverTime * (1 << doubling_count))) {
    context_.leases.get_detector().request_handover(now,
                                                    proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  }
}

// The link's loss rate excuses more failures only while the robot is covered.
bool DeliveryMonitor::has_failed(RobotTime now) const {
  if (is_lossy(now) || has_wait_timed_out_) {
    return true;
  }
  return get_record().get_fault() != proto::PATH_FAULT_NONE &&
         get_record().get_failure_count() >=
             (now < publisher_.get_coverage_end()
                  ? context_.leases.get_detector().get_failure_threshold()
                  : FailoverDetector::kMinFailureCount);
}

// After a lasting fallback, no standby is worse than a path that has failed.
bool DeliveryMonitor::accepts_standby(RobotTime now, const proto::ProbeReply& reply,
                                      bool has_unanswered_request) const {
  // The result of a trial in progress would not reach the next owner, which would repeat it.
  if (context_.leases.get_detector().get_trial_count() != 0 && has_unanswered_request &&
      !has_failed(now)) {
    return false;
  }
  if (has_wait_timed_out_ || now - 2 * kMaxRecoveryStep > publisher_.get_coverage_end()) {
    return reply.has_capacity() || (has_failed(now) && !reply.is_stalled());
  }
  return reply.has_capacity() && !has_standby_penalty(now);
}

bool DeliveryMonitor::handle_owner_change(RobotTime now) {
  const bool has_path_failed = has_failed(now);
  const proto::PathFault fault =
      is_lossy(now) ? proto::PATH_FAULT_LOST_REQUESTS : get_record().get_fault();
  lossy_end_time_ = RobotTime::min();
  previous_fault_ = has_path_failed ? fault : proto::PATH_FAULT_NONE;
  previous_brain_ = get_link().get_path().get_brain();
  // A wait that has timed out without any loss is the brain's fault, and not the path's.
  get_record().record_departure(now, previous_fault_ != proto::PATH_FAULT_NONE);
  get_link().select_path(context_.leases.get_active_grant()->endpoint, has_path_failed);
  owner_change_time_ = now;
  restart_wait();
  if (has_path_failed) {
    ++move_count_;
    move_time_ = now;
    remaining_rejection_count_ = move_count_ <= kPromptMoveCount ? kMaxRejectionCount : 1;
  }
  return has_path_failed;
}

void DeliveryMonitor::handle_interface_change(RobotTime now) {
  outage_end_time_ = now;
  forget_requests();
  lossy_end_time_ = RobotTime::min();
  previous_fault_ = proto::PATH_FAULT_NONE;
}

void DeliveryMonitor::handle_timeout(RobotTime now) {
  if (!context_.leases.get_active_grant()) {
    forget_requests();
  }
  // The size stays low until the fallback ends, because a scene change can void the first chunk.
  if (now - timing_.get_wait_timeout() < loss_start_time_ && !timing_.is_in_fallback(now)) {
    get_link().require_min_size(false);
  }
  // The standby's reply completes the move.
  check_time_ = get_move_deadline();
  if (now >= check_time_) {
    check_time_ = RobotTime::max();
    context_.leases.get_detector().suspect_owner(now);
  }
  if (now >= offer_time_) {
    offer_move(now);
  }
  const Epoch epoch = context_.leases.get_standby_epoch();
  // If all paths have a penalty, rejecting any but the previous one can lead back to that one.
  if (remaining_rejection_count_ > 0 && epoch != rejected_epoch_ && has_standby_penalty(now) &&
      (move_count_ <= 1 || context_.leases.get_standby_grant()->endpoint == previous_brain_)) {
    --remaining_rejection_count_;
    rejected_epoch_ = epoch;
    rejection_end_time_ = now + kMaxFailoverTime;
  }
}

bool DeliveryMonitor::needs_other_standby(RobotTime now) const {
  return now < rejection_end_time_ && context_.leases.get_standby_epoch() == rejected_epoch_;
}

bool DeliveryMonitor::has_standby_penalty(RobotTime now) const {
  const std::optional<HeldGrant>& standby = context_.leases.get_standby_grant();
  const PathState* path = standby ? get_link().get_paths().find_path(standby->endpoint) : nullptr;
  return path != nullptr && path->get_deliveries().has_penalty(now);
}

proto::PathFault DeliveryMonitor::get_fault() const {
  const DeliveryRecord& record = get_record();
  const bool is_repeated =
      move_count_ > 0 || record.get_failure_count() >= FailoverDetector::kMinFailureCount;
  const bool is_current = !context_.leases.get_detector().is_owner_silent();
  if (!is_repeated || !is_current || get_link().has_queue()) {
    return proto::PATH_FAULT_NONE;
  }
  return record.get_fault() != proto::PATH_FAULT_NONE ? record.get_fault() : previous_fault_;
}

std::string DeliveryMonitor::describe_fault() const {
  const proto::PathFault fault = get_fault();
  const std::optional<HeldGrant>& owner = context_.leases.get_active_grant();
  if (fault == proto::PATH_FAULT_NONE || !owner) {
    return {};
  }
  return "the path to brain " + std::to_string(owner->lease.brain_id.value) + " " +
         std::string(describe_path_fault(fault));
}

}  // namespace fleetbrain
