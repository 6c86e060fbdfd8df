#pragma once

#include "protocol/channel.h"
#include "robot/platform/robot_environment.h"
#include "robot/session/credentials.h"
#include "robot/session/link_controller.h"

namespace fleetbrain {

// The robot's Channel, with every message shown to link control and to the environment's observer.
class MessageSender final : private DatagramSink {
 public:
  MessageSender(const RobotOptions& options, const RobotCredentials& credentials,
                SecureRandom& random, RobotEnvironment& environment);

  // Returns false if the message exceeds kMaxMessageBytes. Pacing takes at most `period`, after
  // which the next message would wait behind this one.
  bool send_message(RobotTime now, const Endpoint& destination, const proto::UplinkMessage& message,
                    Duration lifetime, Duration period = Duration::max());
  Channel::ReceiveStatus receive_packet(RobotTime now, const Endpoint& source,
                                        std::string_view packet, proto::DownlinkMessage& message);

  void handle_timeout(RobotTime now) {
    if (now >= get_next_deadline()) {
      channel_.handle_timeout(now.time_since_epoch());
    }
  }
  [[nodiscard]] RobotTime get_next_deadline() const {
    return RobotTime{channel_.get_next_deadline()};
  }
  void prefetch_state() const { channel_.prefetch_state(); }

  // The process has resumed at `now`. The packets that it reads next have waited in its socket, so
  // they do not measure the link.
  void record_pause(RobotTime now) { backlog_end_time_ = now + kBacklogReadTime; }
  [[nodiscard]] bool is_reading_backlog(RobotTime now) const { return now < backlog_end_time_; }

  // Of the newest message. Another message at that time shares its channel access.
  [[nodiscard]] RobotTime get_send_time() const { return send_time_; }
  [[nodiscard]] const LinkController& get_link() const { return link_; }
  LinkController& get_link() { return link_; }
  // bytes_per_s covers the time between calls that are at least a second apart.
  // It omits the congestion level unless `is_level_valid`.
  void fill_link_report(RobotTime now, bool is_level_valid, proto::LinkReport& report);

 private:
  static constexpr Duration kBacklogReadTime = 10ms;

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  [[nodiscard]] bool is_blocked() const override { return environment_.is_blocked(); }

  RobotEnvironment& environment_;
  Channel channel_;
  LinkController link_;
  RobotTime send_time_;
  RobotTime backlog_end_time_ = RobotTime::min();
  RobotTime interval_start_time_;
  std::size_t interval_byte_count_ = 0;  // Of packets in both directions.
  std::uint32_t bytes_per_s_ = 0;        // In the previous interval.
};

}  // namespace fleetbrain
