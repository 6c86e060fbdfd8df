#pragma once

#include <optional>
#include <vector>

#include "ns3_network.h"
#include "sim/scenario/phy_rate.h"
#include "sim/world/contention_cell.h"

namespace fleetbrain::sim {

// A cell that ns-3 simulates. The first packet fixes its stations and its spatial streams.
class Ns3Cell final : public WifiCell {
 public:
  Ns3Cell(std::uint64_t seed, const MacOptions& options) : seed_(seed), options_(options) {}

  std::uint32_t add_station(std::uint32_t robot_id) override {
    robot_ids_.push_back(robot_id);
    return static_cast<std::uint32_t>(robot_ids_.size() - 1);
  }

  void advance_time(Duration time) override {
    now_ = time;
    if (network_) {
      network_->run_until(time);
    }
  }

  void apply_settings(const WifiSettings& wifi) override {
    wifi_ = wifi;
    if (network_) {
      network_->set_rts_threshold(wifi.use_rts ? kRtsThresholdBytes : UINT16_MAX);
      for (std::uint32_t index = 0; index < robot_ids_.size(); ++index) {
        network_->set_station_mcs(index, get_station_mcs(wifi, robot_ids_[index]));
      }
    }
  }

  void enqueue_packet(std::uint32_t station_index, LinkDirection direction, std::size_t byte_count,
                      DeliveryHandler handler) override {
    if (!network_) {
      network_.emplace(Ns3Network::Options{
          .station_count = static_cast<std::uint32_t>(robot_ids_.size()),
          .spatial_streams = wifi_.spatial_streams,
          .max_attempt_count = options_.max_attempt_count,
          .packet_lifetime = options_.packet_lifetime,
          .has_video_downlink = options_.downlink_category == AccessCategory::kVideo,
          .seed = seed_,
          .start_time = now_});
      apply_settings(wifi_);
    }
    network_->send_packet(station_index, direction == LinkDirection::kUplink,
                          static_cast<std::uint32_t>(byte_count), std::move(handler));
  }

 private:
  std::uint64_t seed_;
  MacOptions options_;
  WifiSettings wifi_;
  std::vector<std::uint32_t> robot_ids_;
  Duration now_{};
  std::optional<Ns3Network> network_;
};

}  // namespace fleetbrain::sim
