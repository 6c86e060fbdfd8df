#include "server/drain_controller.h"

#include <algorithm>

#include "support/common/check.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

constexpr Duration kShutdownPollPeriod = 20ms;
constexpr std::size_t kMaxDrainWriteIdCount = 1000;

}  // namespace

DrainController::DrainController(EventLoop& loop, ChunkService& chunks, LedgerService& ledger,
                                 const HttpServer& http)
    : loop_(loop),
      chunks_(chunks),
      ledger_(ledger),
      http_(http),
      timer_(loop, [this](BrainTime now) { continue_shutdown(now); }) {}

Result<> DrainController::set_draining(bool is_draining, const std::string& write_id) {
  if (std::ranges::count(write_ids_, write_id) > 0) {
    return {};
  }
  if (!is_draining && is_shutting_down()) {
    return Error{"the brain has received SIGTERM and is stopping"};
  }
  if (!write_id.empty()) {
    write_ids_.push_back(write_id);
  }
  if (write_ids_.size() > kMaxDrainWriteIdCount) {
    write_ids_.pop_front();
  }
  chunks_.set_draining(is_draining);
  drain_start_time_ =
      is_draining ? std::optional(drain_start_time_.value_or(read_brain_clock())) : std::nullopt;
  log_event(LogLevel::kInfo, is_draining ? "draining" : "resumed",
            {{"robot_count", static_cast<std::int64_t>(chunks_.get_status().robot_count)}});
  return {};
}

void DrainController::start_shutdown(Duration drain_timeout) {
  CHECK(set_draining(true));
  const BrainTime now = read_brain_clock();
  shutdown_.emplace(*drain_start_time_, now + drain_timeout);
  continue_shutdown(now);
}

void DrainController::continue_shutdown(BrainTime now) {
  const ShutdownProgress progress{
      .robot_count = chunks_.get_status().robot_count,
      .is_ledger_stopped = ledger_.get_node().is_stopped(),
      .active_request_count = http_.get_counters().active_request_count};
  const ShutdownSequence::Action action = shutdown_->advance_phase(now, progress);
  if (action == ShutdownSequence::Action::kStopLedger) {
    if (progress.robot_count > 0) {
      log_event(LogLevel::kWarning, "drain_timed_out",
                {{"robot_count", static_cast<std::int64_t>(progress.robot_count)}});
    }
    ledger_.begin_graceful_stop();
  } else if (action == ShutdownSequence::Action::kExit) {
    loop_.stop();
  }
  timer_.schedule_by(now + kShutdownPollPeriod);
}

}  // namespace fleetbrain
