#pragma once

#include "protocol/channel.h"
#include "robot/platform/robot_environment.h"
#include "robot/session/credentials.h"

namespace fleetbrain {

// The robot's Channel, with every message shown to the environment's observer.
class MessageSender {
 public:
  MessageSender(const RobotCredentials& credentials, SecureRandom& random,
                RobotEnvironment& environment)
      : environment_(environment),
        channel_(ChannelRole::kRobot, credentials.identity, credentials.key, random, environment) {}

  // Returns false if the message exceeds kMaxMessageBytes.
  bool send_message(RobotTime now, const Endpoint& destination, const proto::UplinkMessage& message,
                    Duration lifetime) {
    if (!channel_.send_message(now.time_since_epoch(), destination, message, lifetime)) {
      return false;
    }
    environment_.observe_uplink(now, destination, message);
    return true;
  }

  Channel::ReceiveStatus receive_packet(RobotTime now, const Endpoint& source,
                                        std::string_view packet, proto::DownlinkMessage& message) {
    const auto status = channel_.receive_packet(now.time_since_epoch(), source, packet, message);
    if (status == Channel::ReceiveStatus::kComplete) {
      environment_.observe_downlink(now, source, message);
    }
    return status;
  }

  void handle_timeout(RobotTime now) {
    if (now >= get_next_deadline()) {
      channel_.handle_timeout(now.time_since_epoch());
    }
  }
  [[nodiscard]] RobotTime get_next_deadline() const {
    return RobotTime{channel_.get_next_deadline()};
  }
  void prefetch_state() const { channel_.prefetch_state(); }

 private:
  RobotEnvironment& environment_;
  Channel channel_;
};

}  // namespace fleetbrain
