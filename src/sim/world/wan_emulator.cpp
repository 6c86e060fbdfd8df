#include "sim/world/wan_emulator.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

constexpr Duration kWanQueueLength = 100ms;
// Linux's least retransmission timeout, which doubles with each loss.
constexpr Duration kRetransmissionTimeout = 200ms;
constexpr int kMaxRetransmissionCount = 6;

bool has_rate_override(const Fault& fault) { return fault.wan.mbit_s.has_value(); }

}  // namespace

WanEmulator::WanEmulator(const Scenario& scenario)
    : scenario_(scenario),
      brains_(scenario.zones.empty() ? std::vector<BrainLocation>{}
                                     : list_initial_brains(scenario)),
      links_(scenario.zones.size()),
      outbound_queues_(links_.size()),
      cellular_outage_counts_(scenario.cellular ? scenario.sites.size() : 0),
      idle_times_(2 * (links_.size() + cellular_outage_counts_.size() +
                       std::ranges::count_if(scenario.faults, has_rate_override))),
      usage_(idle_times_.size()) {
  for (std::uint32_t zone = 0; zone < links_.size(); ++zone) {
    update_link(zone);
  }
}

void WanEmulator::start_fault(const Fault& fault) {
  if (is_wan_fault(fault)) {
    faults_.push_back(&fault);
    update_link(fault.zone);
  } else if (fault.kind == FaultKind::kCellularOutage) {
    ++cellular_outage_counts_[fault.site];
  }
}

void WanEmulator::end_fault(const Fault& fault) {
  if (std::erase(faults_, &fault) > 0) {
    update_link(fault.zone);
  } else if (fault.kind == FaultKind::kCellularOutage) {
    --cellular_outage_counts_[fault.site];
  }
}

std::optional<Duration> WanEmulator::forward_datagram(Duration now, std::uint32_t source_zone,
                                                      std::uint32_t destination_zone,
                                                      std::size_t payload_bytes, Random& random) {
  Duration delay{};
  if (source_zone == destination_zone) {
    return delay;
  }
  for (const auto& [zone, queue] : list_queues(source_zone, destination_zone)) {
    const std::optional<WanSettings>& link = links_[zone];
    if (!link || (link->max_packet_bytes > 0 && payload_bytes > link->max_packet_bytes) ||
        (link->mbit_s > 0 && idle_times_[queue] - now > kWanQueueLength)) {
      return std::nullopt;
    }
    delay += enqueue_bytes(now, queue, payload_bytes + kIpHeaderBytes, link->mbit_s) + link->delay;
    if (link->loss > 0 && random.draw_bernoulli(link->loss)) {
      return std::nullopt;
    }
  }
  return delay;
}

std::optional<Duration> WanEmulator::forward_message(Duration now, std::uint32_t source_zone,
                                                     std::uint32_t destination_zone,
                                                     std::size_t byte_count, Random& random) {
  std::optional<Duration> delay = get_path_delay(source_zone, destination_zone);
  if (!delay || source_zone == destination_zone) {
    return delay;
  }
  for (const auto& [zone, queue] : list_queues(source_zone, destination_zone)) {
    *delay += enqueue_bytes(now, queue, byte_count + kIpHeaderBytes, links_[zone]->mbit_s);
  }
  const double loss = 1 - (1 - links_[source_zone]->loss) * (1 - links_[destination_zone]->loss);
  for (int loss_count = 0; loss > 0 && random.draw_bernoulli(loss); ++loss_count) {
    if (loss_count == kMaxRetransmissionCount) {
      return std::nullopt;
    }
    *delay += kRetransmissionTimeout * (1 << loss_count);
  }
  return delay;
}

std::optional<Duration> WanEmulator::enqueue_cellular_packet(Duration now, std::uint32_t site,
                                                             bool is_uplink,
                                                             std::size_t payload_bytes) {
  const std::size_t queue = 2 * (links_.size() + site) + (is_uplink ? 0 : 1);
  const double mbit_s = scenario_.cellular->site_mbit_s;
  if (cellular_outage_counts_[site] > 0 ||
      (mbit_s > 0 && idle_times_[queue] - now > kWanQueueLength)) {
    return std::nullopt;
  }
  return enqueue_bytes(now, queue, payload_bytes + kIpHeaderBytes, mbit_s);
}

std::optional<Duration> WanEmulator::get_path_delay(std::uint32_t source_zone,
                                                    std::uint32_t destination_zone) const {
  if (source_zone == destination_zone) {
    return Duration{};
  }
  if (!links_[source_zone] || !links_[destination_zone]) {
    return std::nullopt;
  }
  return links_[source_zone]->delay + links_[destination_zone]->delay;
}

void WanEmulator::raise_idle_times(const WanQueueTimes& idle_times) {
  for (std::size_t queue = 0; queue < std::min(idle_times.size(), idle_times_.size()); ++queue) {
    idle_times_[queue] = std::max(idle_times_[queue], idle_times[queue]);
  }
}

std::array<std::pair<std::uint32_t, std::size_t>, 2> WanEmulator::list_queues(
    std::uint32_t source_zone, std::uint32_t destination_zone) const {
  return {{{source_zone, outbound_queues_[source_zone]},
           {destination_zone, outbound_queues_[destination_zone] + 1}}};
}

Duration WanEmulator::enqueue_bytes(Duration now, std::size_t queue, std::size_t byte_count,
                                    double mbit_s) {
  if (mbit_s <= 0) {
    return {};
  }
  const Duration transmission_time =
      scale_duration(1us, 8 * static_cast<double>(byte_count) / mbit_s);
  usage_[queue] += transmission_time;
  idle_times_[queue] = std::max(idle_times_[queue], now) + transmission_time;
  return idle_times_[queue] - now;
}

void WanEmulator::update_link(std::uint32_t zone) {
  links_[zone] = apply_wan_faults(scenario_, zone, faults_);
  std::size_t link_index = zone;
  for (const Fault* fault : faults_) {
    if (fault->zone == zone && has_rate_override(*fault)) {
      link_index = links_.size() + cellular_outage_counts_.size() +
                   std::count_if(scenario_.faults.data(), fault, has_rate_override);
    }
  }
  outbound_queues_[zone] = 2 * link_index;
}

void SharedWanQueues::add_usage(Duration start_time, const WanQueueTimes& usage) {
  idle_times_.resize(std::max(idle_times_.size(), usage.size()));
  for (std::size_t queue = 0; queue < usage.size(); ++queue) {
    if (usage[queue] > 0ns) {
      idle_times_[queue] = std::max(idle_times_[queue], start_time) + usage[queue];
    }
  }
}

bool has_limited_wan(const Scenario& scenario) {
  return (scenario.cellular && scenario.cellular->site_mbit_s > 0) ||
         std::ranges::any_of(scenario.zones,
                             [](const ZoneSettings& zone) { return zone.wan.mbit_s > 0; }) ||
         std::ranges::any_of(scenario.faults,
                             [](const Fault& fault) { return fault.wan.mbit_s > 0.0; });
}

}  // namespace fleetbrain::sim
