#include "robot/session/interface_prober.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {

std::uint64_t InterfaceProber::add_probe(RobotTime now, bool is_for_owner) {
  probes_[next_id_ % probes_.size()] = {now, is_for_owner, /*is_awaited=*/true};
  return next_id_++;
}

void InterfaceProber::record_reply(RobotTime now, std::uint64_t probe_id, Duration max_round_trip,
                                   bool measures_link) {
  const std::uint64_t age = next_id_ - 1 - probe_id;
  Probe& probe = probes_[probe_id % probes_.size()];
  if (age >= probes_.size() || !std::exchange(probe.is_awaited, false)) {
    return;
  }
  probe.is_prompt = now - probe.send_time <= max_round_trip;
  if (measures_link) {
    // The round trip of a request omits the jitter of its uplink, which the brain measures.
    const Duration round_trip = now - probe.send_time;
    const Duration base_delay = round_trips_.has_sample()
                                    ? std::min(round_trips_.get_min_round_trip(), round_trip)
                                    : round_trip;
    round_trips_.add_sample(now, (base_delay + round_trip) / 2);
  }
  if (probe.is_prompt) {
    prompt_time_ = std::max(prompt_time_, probe.send_time);
  }
  if (probe.is_for_owner) {
    owner_answered_time_ = std::max(owner_answered_time_, probe.send_time);
  }
  if (probe.send_time < answered_time_) {
    return;
  }
  answered_time_ = probe.send_time;
  std::size_t prompt_count = 0;
  for (std::uint64_t index = age; index < std::min(age + kStableProbeCount, probes_.size());
       ++index) {
    prompt_count += get_probe(index).is_prompt ? 1 : 0;
  }
  is_stable_ = probe.is_prompt && prompt_count + 1 >= kStableProbeCount;
}

void InterfaceProber::forget_probes() {
  probes_.fill({});
  answered_time_ = owner_answered_time_ = prompt_time_ = RobotTime::min();
  is_stable_ = false;
}

}  // namespace fleetbrain
