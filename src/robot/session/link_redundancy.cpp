#include <algorithm>
#include <cmath>

#include "protocol/channel_options.h"
#include "robot/session/link_controller.h"

// How many copies and how much parity a LinkController spends on packet loss.
namespace fleetbrain {
namespace {

// A packet is sent twice above this loss rate, and three times above three times this rate.
constexpr double kAcceptedLossRate = 0.025;
// One loss keeps the rate above this for about 300 requests.
constexpr double kRecentLossRate = 1e-6;

}  // namespace

bool LinkController::is_lossy() const {
  return get_path().has_all_samples() && get_path().get_loss_rate() > kAcceptedLossRate;
}

// Behind a queue, copies of small messages would multiply the traffic that fills it.
int LinkController::get_copy_count(bool is_loss_costly) const {
  if (get_path().is_brain_at_packet_limit() ||
      (is_congested() && !get_path().is_request_fragmented())) {
    return 1;
  }
  const double loss_rate = get_path().get_loss_rate();
  // The first of two copies also has half the jitter.
  const bool is_copy_useful =
      has_spare_airtime() && surge_delay_ < kTargetDelay &&
      (get_path().get_jitter() > horizon_ / 64 || (is_loss_costly && loss_rate > kRecentLossRate));
  return 1 + (is_copy_useful || loss_rate > kAcceptedLossRate ? 1 : 0) +
         (loss_rate > 3 * kAcceptedLossRate ? 1 : 0);
}

// A group repairs one loss, so it should expect a third of one.
std::uint8_t LinkController::get_parity_group_size() const {
  const double max_size = ChannelOptions{}.parity_group_size;
  const double loss_rate = has_spare_airtime() ? get_path().get_loss_rate() : 0;
  return static_cast<std::uint8_t>(std::ceil(1 / std::max(3 * loss_rate, 1 / max_size)));
}

}  // namespace fleetbrain
