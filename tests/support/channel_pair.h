#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "proto/robot_control.pb.h"
#include "protocol/channel.h"

namespace fleetbrain {

// A robot's Channel that sends byte strings to a brain's Channel, in virtual time.
class ChannelPair {
 public:
  struct Delivery {
    Duration time;
    std::string data;
  };
  // Returns the delay of the packet that is being sent, or std::nullopt to lose it.
  using Link = std::function<std::optional<Duration>(bool is_uplink, std::size_t byte_count)>;

  ChannelPair(const ChannelOptions& options, Link link)
      : link_(std::move(link)),
        robot_(ChannelRole::kRobot, {}, SecretKey{1}, random_, uplink_, options),
        brain_(ChannelRole::kBrain, {}, SecretKey{1}, random_, downlink_, options) {}

  bool send_data(const std::string& data, Duration lifetime) {
    proto::Tensor message;
    message.set_data(data);
    return robot_.send_message(now, {}, message, lifetime);
  }

  void run_until(Duration end) {
    while (get_next_deadline() <= end) {
      now = std::max(now, get_next_deadline());
      while (!packets_.empty() && packets_.begin()->first <= now) {
        const auto [is_uplink, packet] = std::move(packets_.extract(packets_.begin()).mapped());
        receive_packet(is_uplink, packet);
      }
      robot_.handle_timeout(now);
      brain_.handle_timeout(now);
    }
    now = end;
  }

  void receive_packet(bool is_uplink, const std::string& packet) {
    proto::Tensor message;
    if ((is_uplink ? brain_ : robot_).receive_packet(now, {}, packet, message) ==
        Channel::ReceiveStatus::kComplete) {
      deliveries.push_back({now, std::move(*message.mutable_data())});
    }
  }

  [[nodiscard]] Duration get_next_deadline() const {
    return std::min({robot_.get_next_deadline(), brain_.get_next_deadline(),
                     packets_.empty() ? Duration::max() : packets_.begin()->first});
  }

  Duration now{};
  std::vector<Delivery> deliveries;
  std::string last_packet;  // The one that the link is being asked about.

 private:
  struct Sink : DatagramSink {
    Sink(ChannelPair& owner, bool is_uplink_sink) : pair(owner), is_uplink(is_uplink_sink) {}
    void send_datagram(const Endpoint& /*destination*/, std::string_view packet) override {
      pair.last_packet = packet;
      if (const std::optional<Duration> delay = pair.link_(is_uplink, packet.size())) {
        pair.packets_.emplace(pair.now + *delay, std::pair(is_uplink, pair.last_packet));
      }
    }
    ChannelPair& pair;
    bool is_uplink;
  };

  Link link_;
  SecureRandom random_{SecretKey{2}};
  Sink uplink_{*this, true};
  Sink downlink_{*this, false};
  Channel robot_;
  Channel brain_;
  std::multimap<Duration, std::pair<bool, std::string>> packets_;
};

}  // namespace fleetbrain
