#include "robot/session/message_sender.h"

namespace fleetbrain {

MessageSender::MessageSender(const RobotOptions& options, const RobotCredentials& credentials,
                             SecureRandom& random, RobotEnvironment& environment)
    : options_(options),
      environment_(environment),
      channel_(ChannelRole::kRobot, credentials.identity, credentials.key, random, *this),
      link_(options, random.draw_integer()) {
  for (const NetworkInterface& interface : options.interfaces) {
    meters_.emplace_back(interface.budget_bytes_per_day);
    if (options.interfaces.size() > 1) {
      other_links_.emplace_back(options, random.draw_integer());
    }
  }
}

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
  unanswered_time_ = std::min(unanswered_time_, now);
  link_.record_uplink(now, destination, message);
  const std::uint32_t copy_count =
      link_.is_request_fragmented() ? 0 : message.chunk_request().extra_reply_count();
  for (std::uint32_t index = 0; index < copy_count; ++index) {
    channel_.send_message(now.time_since_epoch(), destination, message, lifetime);
  }
  environment_.observe_uplink(now, destination, message);
  return true;
}

void MessageSender::send_probe(RobotTime now, std::size_t interface_index,
                               const Endpoint& destination, const proto::UplinkMessage& message) {
  environment_.select_interface(sending_index_ = interface_index);
  channel_.send_message(now.time_since_epoch(), destination, message);
  environment_.observe_uplink(now, destination, message);
  environment_.select_interface(sending_index_ = interface_index_);
}

void MessageSender::select_interface(RobotTime now, std::size_t interface_index,
                                     const Endpoint& owner, const RoundTripWindow& round_trips) {
  std::swap(link_, other_links_[interface_index_]);
  std::swap(link_, other_links_[interface_index]);
  const LinkController& previous = other_links_[interface_index_];
  environment_.select_interface(sending_index_ = interface_index_ = interface_index);
  update_budgets(now);
  link_.resume_from(previous, owner, round_trips, /*is_backup=*/interface_index > 0);
  unanswered_time_ = RobotTime::max();
  reply_time_ = now;
}

void MessageSender::update_budgets(RobotTime now) {
  for (PathMeter& meter : meters_) {
    meter.advance_time(now);
  }
  if (!meters_.empty() && options_.interfaces[interface_index_].is_metered) {
    link_.set_budget_pressure(meters_[interface_index_].get_pressure());
  }
}

Channel::ReceiveStatus MessageSender::receive_packet(RobotTime now, std::size_t interface_index,
                                                     const Endpoint& source,
                                                     std::string_view packet,
                                                     proto::DownlinkMessage& message) {
  const std::uint64_t truncation_count = channel_.get_truncation_count();
  const auto status = channel_.receive_packet(now.time_since_epoch(), source, packet, message);
  if (status == Channel::ReceiveStatus::kRejected) {
    return status;
  }
  interval_byte_count_ += packet.size();
  if (interface_index < meters_.size()) {
    meters_[interface_index].record_packet(source, packet.size());
  }
  if (status == Channel::ReceiveStatus::kComplete) {
    environment_.observe_downlink(now, source, message);
  }
  if (interface_index != interface_index_) {
    return status;
  }
  if (channel_.get_truncation_count() != truncation_count) {
    link_.get_paths().get_active_path().record_truncation(now);
  }
  if (status == Channel::ReceiveStatus::kComplete) {
    reply_time_ = now;
    reply_source_ = source;
    unanswered_time_ = RobotTime::max();
    link_.record_downlink(
        now, source,
        is_reading_backlog(now) ? proto::DownlinkMessage::default_instance() : message);
  }
  return status;
}

void MessageSender::send_datagram(const Endpoint& destination, std::string_view packet) {
  if (!meters_.empty()) {
    if (meters_[sending_index_].is_exhausted()) {
      return;
    }
    meters_[sending_index_].record_packet(destination, packet.size());
  }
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
  if (is_level_valid && interface_index_ == 0) {
    link_.fill_report(report);
  }
  report.set_bytes_per_s(bytes_per_s_);
}

}  // namespace fleetbrain
