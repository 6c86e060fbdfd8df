#include "robot/session/message_sender.h"

namespace fleetbrain {

MessageSender::MessageSender(const RobotOptions& options, const RobotCredentials& credentials,
                             SecureRandom& random, RobotEnvironment& environment)
    : environment_(environment),
      channel_(ChannelRole::kRobot, credentials.identity, credentials.key, random, *this),
      link_(options, random.draw_integer()) {}

bool MessageSender::send_message(RobotTime now, const Endpoint& destination,
                                 const proto::UplinkMessage& message, Duration lifetime,
                                 Duration period) {
  channel_.set_parity_group_size(link_.get_parity_group_size());
  channel_.set_pacing(
      std::min({link_.get_pacing_time(message.ByteSizeLong()), lifetime / 2, period}),
      /*allows_bursts=*/!link_.get_path().get_burst_limit().is_active());
  if (!channel_.send_message(now.time_since_epoch(), destination, message, lifetime)) {
    return false;
  }
  send_time_ = now;
  link_.record_uplink(now, destination, message);
  const std::uint32_t copy_count =
      link_.is_request_fragmented() ? 0 : message.chunk_request().extra_reply_count();
  for (std::uint32_t index = 0; index < copy_count; ++index) {
    channel_.send_message(now.time_since_epoch(), destination, message, lifetime);
  }
  environment_.observe_uplink(now, destination, message);
  return true;
}

Channel::ReceiveStatus MessageSender::receive_packet(RobotTime now, const Endpoint& source,
                                                     std::string_view packet,
                                                     proto::DownlinkMessage& message) {
  const std::uint64_t truncation_count = channel_.get_truncation_count();
  const auto status = channel_.receive_packet(now.time_since_epoch(), source, packet, message);
  if (channel_.get_truncation_count() != truncation_count) {
    link_.get_paths().get_active_path().record_truncation(now);
  }
  interval_byte_count_ += status != Channel::ReceiveStatus::kRejected ? packet.size() : 0;
  if (status == Channel::ReceiveStatus::kComplete) {
    environment_.observe_downlink(now, source, message);
    link_.record_downlink(
        now, source,
        is_reading_backlog(now) ? proto::DownlinkMessage::default_instance() : message);
  }
  return status;
}

void MessageSender::send_datagram(const Endpoint& destination, std::string_view packet) {
  interval_byte_count_ += packet.size();
  environment_.send_datagram(destination, packet);
}

void MessageSender::fill_link_report(RobotTime now, bool is_level_valid,
                                     proto::LinkReport& report) {
  if (const Duration interval = now - interval_start_time_; interval >= 1s) {
    bytes_per_s_ = static_cast<std::uint32_t>(static_cast<double>(interval_byte_count_) /
                                              to_seconds(interval));
    interval_start_time_ = now;
    interval_byte_count_ = 0;
  }
  if (is_level_valid) {
    link_.fill_report(report);
  }
  report.set_bytes_per_s(bytes_per_s_);
}

}  // namespace fleetbrain
