#pragma once

#include <optional>
#include <vector>

#include "protocol/channel.h"
#include "robot/platform/robot_environment.h"
#include "robot/session/credentials.h"
#include "robot/session/link_controller.h"
#include "robot/session/path_meter.h"

namespace fleetbrain {

// The robot's Channel, with every message shown to link control and to the environment's observer.
// Messages take the selected network interface, each of which has its own LinkController.
class MessageSender final : private DatagramSink {
 public:
  MessageSender(const RobotOptions& options, const RobotCredentials& credentials,
                SecureRandom& random, RobotEnvironment& environment);

  // Returns false if the message exceeds kMaxMessageBytes. Pacing takes at most `period`, after
  // which the next message would wait behind this one.
  bool send_message(RobotTime now, const Endpoint& destination, const proto::UplinkMessage& message,
                    Duration lifetime, Duration period = Duration::max());
  // Sends one packet through any interface, unseen by link control.
  void send_probe(RobotTime now, std::size_t interface_index, const Endpoint& destination,
                  const proto::UplinkMessage& message);
  Channel::ReceiveStatus receive_packet(RobotTime now, std::size_t interface_index,
                                        const Endpoint& source, std::string_view packet,
                                        proto::DownlinkMessage& message);

  // `round_trips` are those of that interface's probes. get_link() keeps its address.
  void select_interface(RobotTime now, std::size_t interface_index, const Endpoint& owner,
                        const RoundTripWindow& round_trips);
  [[nodiscard]] std::size_t get_interface_index() const { return interface_index_; }
  [[nodiscard]] const PathMeter& get_meter(std::size_t interface_index) const {
    return meters_[interface_index];
  }
  // Refills the byte budgets, and passes that of the selected interface to link control.
  void update_budgets(RobotTime now);
  // Of the newest message that the selected interface has received.
  [[nodiscard]] RobotTime get_reply_time() const { return reply_time_; }
  [[nodiscard]] const std::optional<Endpoint>& get_reply_source() const { return reply_source_; }
  // Of the first message that has been sent since; RobotTime::max() if there is none.
  [[nodiscard]] RobotTime get_unanswered_time() const { return unanswered_time_; }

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
  // It omits the congestion level unless `is_level_valid`, and on a backup interface.
  void fill_link_report(RobotTime now, bool is_level_valid, proto::LinkReport& report);

 private:
  static constexpr Duration kBacklogReadTime = 10ms;

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  [[nodiscard]] bool is_blocked() const override { return environment_.is_blocked(); }

  const RobotOptions& options_;
  RobotEnvironment& environment_;
  Channel channel_;
  LinkController link_;
  // By interface, if there are several. The entry of the selected one is unused.
  std::vector<LinkController> other_links_;
  std::vector<PathMeter> meters_;  // One for each of RobotOptions::interfaces.
  std::size_t interface_index_ = 0;
  std::size_t sending_index_ = 0;  // Differs from interface_index_ only within send_probe.
  RobotTime reply_time_ = RobotTime::min();
  std::optional<Endpoint> reply_source_;
  RobotTime unanswered_time_ = RobotTime::max();
  RobotTime send_time_;
  RobotTime backlog_end_time_ = RobotTime::min();
  RobotTime interval_start_time_;
  std::size_t interval_byte_count_ = 0;  // Of packets in both directions.
  std::uint32_t bytes_per_s_ = 0;        // In the previous interval.
};

}  // namespace fleetbrain
