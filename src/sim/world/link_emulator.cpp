#include "sim/world/link_emulator.h"

#include <algorithm>

#include "sim/world/contention_cell.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {
namespace {

Duration draw_exponential_duration(Random& random, Duration mean) {
  return scale_duration(mean, random.draw_exponential(1));
}

bool has_contention(const Scenario& scenario) {
  return std::ranges::count(list_wifi_settings(scenario), WifiModel::kContention,
                            &WifiSettings::model) > 0;
}

}  // namespace

std::size_t LinkEmulator::add_link(Duration now, std::uint32_t robot,
                                   const RobotLocation& location) {
  AccessPoint& access_point = get_access_point(location.site, location.access_point);
  WifiCell* const cell = access_point.cell;
  links_.push_back({.access_point = &access_point,
                    .wan_delay = scenario_.sites[location.site].wan_delay,
                    .packet_random = make_random(scenario_.seed, RandomStream::kPackets, robot),
                    .roaming_random = make_random(scenario_.seed, RandomStream::kRoaming, robot),
                    .gap_end = now,
                    .robot = robot,
                    .station_index = cell != nullptr ? cell->add_station(location.robot_id) : 0,
                    .zone = scenario_.sites[location.site].home_zone,
                    .site = location.site});
  schedule_gap(now, links_.back());
  return links_.size() - 1;
}

bool LinkEmulator::transmit_packet(Duration now, std::size_t link_index, LinkDirection direction,
                                   std::uint32_t brain, std::size_t byte_count,
                                   ArrivalHandler handler, Radio radio) {
  now_ = now;
  Link& link = links_[link_index];
  advance_gaps(now, link);
  if (partitions_.blocks_robot_packet(brain, direction)) {
    return false;
  }
  const std::uint32_t zone = wan_.get_zone(brain);
  if (zone == link.zone) {
    return transmit_locally(now, link_index, direction, byte_count, std::move(handler), radio);
  }
  // A packet from a robot crosses the WAN after the Wi-Fi hop, and one to a robot before it.
  std::optional<Duration> downlink_delay;
  if (direction == LinkDirection::kDownlink) {
    downlink_delay = wan_.forward_datagram(now, zone, link.zone, byte_count, link.packet_random);
    if (!downlink_delay) {
      return false;
    }
  }
  auto add_wan_delays = [=, this, handler = std::move(handler)](const ArrivalTimes& times) {
    Link& sender = links_[link_index];
    ArrivalTimes delayed_times;
    for (const Duration time : times) {
      if (const std::optional<Duration> delay =
              downlink_delay ? downlink_delay
                             : wan_.forward_datagram(now_, sender.zone, zone, byte_count,
                                                     sender.packet_random)) {
        delayed_times.push_back(time + *delay);
      }
    }
    if (!delayed_times.empty()) {
      handler(delayed_times);
    }
  };
  return transmit_locally(now, link_index, direction, byte_count, std::move(add_wan_delays), radio);
}

bool LinkEmulator::transmit_by_cellular(Duration now, Link& link, LinkDirection direction,
                                        std::size_t byte_count, const ArrivalHandler& handler) {
  const CellularSettings& cellular = *scenario_.cellular;
  const std::optional<Duration> queueing_delay =
      wan_.enqueue_cellular_packet(now, link.site, direction == LinkDirection::kUplink, byte_count);
  if (!queueing_delay || link.packet_random.draw_bernoulli(cellular.loss)) {
    return false;
  }
  handler({now + *queueing_delay + link.wan_delay + cellular.base_delay +
           draw_exponential_duration(link.packet_random, cellular.jitter)});
  return true;
}

bool LinkEmulator::transmit_locally(Duration now, std::size_t link_index, LinkDirection direction,
                                    std::size_t byte_count, ArrivalHandler handler, Radio radio) {
  Link& link = links_[link_index];
  if (radio == Radio::kCellular) {
    return transmit_by_cellular(now, link, direction, byte_count, handler);
  }
  AccessPoint& access_point = *link.access_point;
  const WifiSettings& wifi = *access_point.wifi;
  if (access_point.outage_count > 0 || now < link.gap_end ||
      byte_count + kIpHeaderBytes > wifi.mtu) {
    return false;
  }
  if (direction == LinkDirection::kUplink && wifi.policer_mbit_s > 0 &&
      !link.policer.admit_packet(now, byte_count + kIpHeaderBytes, wifi.policer_mbit_s,
                                 wifi.policer_burst_bytes)) {
    return false;
  }
  if (wifi.model == WifiModel::kContention) {
    access_point.cell->advance_time(now);
    access_point.cell->enqueue_packet(
        link.station_index, direction, byte_count + kIpHeaderBytes,
        [this, link_index, handler = std::move(handler)](Duration time) {
          if (links_[link_index].access_point->outage_count == 0) {
            forward_packet(time, links_[link_index], handler);
          }
        });
    return true;
  }
  if (wifi.access_point_mbit_s <= 0) {
    return forward_packet(now, link, handler);
  }
  access_point.advance_queue(now);
  if (access_point.backlog > wifi.queue) {
    return false;
  }
  const double bit_count = 8 * static_cast<double>(byte_count);
  access_point.backlog +=
      scale_duration(1us, wifi.packet_overhead_us + bit_count / wifi.access_point_mbit_s);
  return forward_packet(now + access_point.backlog, link, handler);
}

void LinkEmulator::advance_cells(Duration now) {
  now_ = now;
  for (const auto& cell : cells_) {
    cell->advance_time(now);
  }
}

bool LinkEmulator::forward_packet(Duration time, Link& link, const ArrivalHandler& handler) {
  const WifiSettings& wifi = *link.access_point->wifi;
  if (link.packet_random.draw_bernoulli(wifi.loss)) {
    return false;
  }
  ArrivalTimes times(link.packet_random.draw_bernoulli(wifi.duplicate) ? 2 : 1);
  for (Duration& arrival_time : times) {
    arrival_time = time + link.wan_delay + wifi.base_delay +
                   draw_exponential_duration(link.packet_random, wifi.jitter);
  }
  handler(times);
  return true;
}

void LinkEmulator::start_fault(Duration now, std::uint32_t fault_index,
                               const std::vector<std::uint32_t>& brains) {
  advance_cells(now);
  const Fault& fault = scenario_.faults[fault_index];
  wan_.start_fault(fault);
  if (fault.kind == FaultKind::kPartition) {
    partitions_.add_partition(fault_index, fault, brains);
  } else if (fault.kind == FaultKind::kApOutage) {
    ++get_access_point(fault.site, fault.access_point).outage_count;
  } else if (fault.kind == FaultKind::kWifiDegrade) {
    AccessPoint& access_point = get_access_point(fault.site, fault.access_point);
    access_point.degrade_faults.push_back(fault_index);
    select_wifi_settings(now, access_point);
  }
}

void LinkEmulator::end_fault(Duration now, std::uint32_t fault_index) {
  advance_cells(now);
  const Fault& fault = scenario_.faults[fault_index];
  wan_.end_fault(fault);
  if (fault.kind == FaultKind::kPartition) {
    partitions_.remove_partition(fault_index);
  } else if (fault.kind == FaultKind::kApOutage) {
    --get_access_point(fault.site, fault.access_point).outage_count;
  } else if (fault.kind == FaultKind::kWifiDegrade) {
    AccessPoint& access_point = get_access_point(fault.site, fault.access_point);
    std::erase(access_point.degrade_faults, fault_index);
    select_wifi_settings(now, access_point);
  }
}

void LinkEmulator::flush_history(Duration now) {
  for (Link& link : links_) {
    advance_gaps(now, link);
  }
}

// The background traffic arrives at a constant rate, and fills the queue if it exceeds the link's.
void LinkEmulator::AccessPoint::advance_queue(Duration now) {
  const Duration elapsed = now - std::exchange(backlog_time, now);
  // The bound keeps the product below within the range of Duration.
  const double background_fraction =
      wifi->access_point_mbit_s > 0
          ? std::min(wifi->background_mbit_s / wifi->access_point_mbit_s, 2.0)
          : 0;
  if (background_fraction < 1) {
    backlog = std::max(backlog - elapsed + scale_duration(elapsed, background_fraction), 0ns);
  } else {
    backlog =
        std::min(backlog + scale_duration(elapsed, background_fraction - 1), wifi->queue + 1ns);
  }
}

LinkEmulator::AccessPoint& LinkEmulator::get_access_point(std::uint32_t site, std::uint32_t index) {
  const auto [entry, is_new] =
      access_points_.try_emplace({site, index}, AccessPoint{&scenario_.wifi});
  if (is_new && has_contention(scenario_)) {
    const Random random =
        make_random(scenario_.seed, RandomStream::kContention, std::uint64_t{site} << 32 | index);
    cells_.push_back(cell_factory_ ? cell_factory_(random)
                                   : std::make_unique<ContentionCell>(random));
    cells_.back()->apply_settings(scenario_.wifi);
    entry->second.cell = cells_.back().get();
  }
  return entry->second;
}

void LinkEmulator::select_wifi_settings(Duration now, AccessPoint& access_point) {
  for (Link& link : links_) {
    advance_gaps(now, link);
  }
  access_point.advance_queue(now);
  access_point.wifi = access_point.degrade_faults.empty()
                          ? &scenario_.wifi
                          : &scenario_.faults[access_point.degrade_faults.back()].wifi;
  if (access_point.cell != nullptr) {
    access_point.cell->apply_settings(*access_point.wifi);
  }
  for (Link& link : links_) {
    if (link.access_point == &access_point) {
      // The interval is exponential, so a new draw does not bias it.
      schedule_gap(std::max(now, link.gap_end), link);
    }
  }
}

void LinkEmulator::advance_gaps(Duration now, Link& link) {
  while (link.next_gap_start <= now) {
    const Duration length =
        draw_exponential_duration(link.roaming_random, link.access_point->wifi->burst);
    history_.record_event(RoamingGapEvent{link.next_gap_start, link.robot, length});
    link.gap_end = link.next_gap_start + length;
    schedule_gap(link.gap_end, link);
  }
}

void LinkEmulator::schedule_gap(Duration now, Link& link) {
  const Duration interval = link.access_point->wifi->burst_interval;
  link.next_gap_start =
      interval > Duration{}
          ? now + Duration{1} + draw_exponential_duration(link.roaming_random, interval)
          : Duration::max();
}

Duration get_min_link_delay(const Scenario& scenario) {
  const Duration wifi_delay =
      std::ranges::min(list_wifi_settings(scenario), {}, &WifiSettings::base_delay)->base_delay;
  return std::min(wifi_delay, scenario.cellular ? scenario.cellular->base_delay : wifi_delay) +
         std::ranges::min_element(scenario.sites, {}, &SiteSettings::wan_delay)->wan_delay;
}

}  // namespace fleetbrain::sim
