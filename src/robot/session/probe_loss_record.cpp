#include "robot/session/probe_loss_record.h"

#include <bit>
#include <initializer_list>

namespace fleetbrain {
namespace {

constexpr std::uint32_t kRoundCount = 32;
// With equal loss rates, the owner's excess reaches this in about one of 200 records.
constexpr int kMinExcessLossCount = 8;
constexpr int kStandbyLossWeight = 3;

std::uint32_t shift_mask(std::uint32_t mask, std::uint32_t age) {
  return age < kRoundCount ? mask << age : 0;
}

// The rounds from the newest answered one back.
std::uint32_t select_settled_rounds(std::uint32_t reply_mask) {
  return shift_mask(~0U, std::countr_zero(reply_mask));
}

}  // namespace

void ProbeLossRecord::record_round(std::uint32_t round, bool has_both_probes) {
  for (std::uint32_t* mask : {&probed_mask_, &owner_reply_mask_, &standby_reply_mask_}) {
    *mask = shift_mask(*mask, round - newest_round_);
  }
  newest_round_ = round;
  probed_mask_ |= has_both_probes ? 1 : 0;
}

void ProbeLossRecord::record_reply(std::uint32_t round, bool is_from_standby) {
  (is_from_standby ? standby_reply_mask_ : owner_reply_mask_) |=
      shift_mask(1, newest_round_ - round);
}

bool ProbeLossRecord::is_owner_lossier() const {
  const std::uint32_t rounds = probed_mask_ & select_settled_rounds(owner_reply_mask_) &
                               select_settled_rounds(standby_reply_mask_);
  return std::popcount(rounds & standby_reply_mask_ & ~owner_reply_mask_) >=
         kMinExcessLossCount +
             kStandbyLossWeight * std::popcount(rounds & owner_reply_mask_ & ~standby_reply_mask_);
}

}  // namespace fleetbrain
