#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/channel.h"

namespace fleetbrain::sim {

// Impersonates a brain that has lost one robot and does not know it. It reads the robot's uplink
// with the robot's key, learns the epoch that the robot uses on that brain, and from `start_time`
// answers each request of a higher epoch with a chunk under the old one. The chunk is sealed,
// immediate, and echoes the pending sequence, so only the epoch fence can reject it.
class Zombie final : private DatagramSink {
 public:
  Zombie(const SecretKey& cluster_secret, const RobotIdentity& identity, BrainId brain_id,
         Duration start_time);

  // Takes each packet that the robot sends. Returns the packet to deliver to the robot from the
  // zombie brain's address, if any.
  std::optional<std::string> forge_reply(Duration now, std::string_view uplink_packet);

  [[nodiscard]] BrainId get_brain_id() const { return brain_id_; }

 private:
  void send_datagram(const Endpoint& destination, std::string_view packet) override;

  BrainId brain_id_;
  Duration start_time_;
  SecureRandom random_;
  Channel channel_;
  Epoch old_epoch_;
  std::string sealed_packet_;
};

}  // namespace fleetbrain::sim
