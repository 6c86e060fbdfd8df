#include "brain/transport/call_window.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Of all brains together. A leader answers this many calls well within an election timeout.
constexpr std::size_t kSiteSlotCount = 2048;
// By then a robot that still needs a reply has called again, here or at another brain.
constexpr Duration kMaxWaitDuration = 500ms;

}  // namespace

void CallWindow::set_brain_count(std::size_t brain_count) {
  slot_count_ = std::max(kMinSlotCount, kSiteSlotCount / std::max<std::size_t>(brain_count, 1));
}

void CallWindow::add_call(Call call) {
  const RobotId robot_id{call.message.robot_id()};
  if (waiting_calls_.insert_or_assign(robot_id, std::move(call)).second) {
    waiting_order_.push_back(robot_id);
  }
}

std::optional<CallWindow::Call> CallWindow::start_call(BrainTime now) {
  while (used_slot_count_ < slot_count_ && !waiting_order_.empty()) {
    const auto entry = waiting_calls_.extract(waiting_order_.front());
    waiting_order_.pop_front();
    if (now - entry.mapped().arrival_time <= kMaxWaitDuration) {
      ++used_slot_count_;
      return std::move(entry.mapped());
    }
  }
  return std::nullopt;
}

// A site that was removed and added again can get answers to calls of its earlier window.
void CallWindow::end_call() { used_slot_count_ -= std::min<std::size_t>(used_slot_count_, 1); }

}  // namespace fleetbrain
