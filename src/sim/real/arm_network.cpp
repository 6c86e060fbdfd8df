#include "sim/real/arm_network.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <functional>
#include <limits>

#include "sim/real/control_channel.h"

namespace fleetbrain::sim {

ArmNetwork::ArmNetwork(const Scenario& scenario, std::map<std::uint32_t, Endpoint> brain_endpoints,
                       const SecretKey& cluster_secret, HistoryWriter& history, Receiver& receiver)
    : scenario_(scenario),
      brain_endpoints_(std::move(brain_endpoints)),
      cluster_secret_(cluster_secret),
      receiver_(receiver),
      emulator_(scenario, history),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  for (const auto& [brain, endpoint] : brain_endpoints_) {
    brains_by_endpoint_[endpoint] = brain;
  }
}

Result<> ArmNetwork::add_arm(std::uint32_t robot, const RobotLocation& location,
                             const RobotIdentity& identity) {
  const SocketAddress address =
      to_socket_address(get_client_endpoint(brain_endpoints_.begin()->second));
  for (std::size_t radio_index = 0; radio_index < radio_count_; ++radio_index) {
    FileDescriptor descriptor(
        socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    epoll_event event{.events = EPOLLIN, .data = {.u64 = sockets_.size()}};
    if (!descriptor || bind(descriptor.get(), address.get_pointer(), address.size) != 0 ||
        epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
      return make_system_error("cannot open the UDP socket of robot=" + std::to_string(robot));
    }
    sockets_.push_back({SendQueue(descriptor.get()), std::move(descriptor)});
  }
  arms_.push_back({robot, location, identity});
  return {};
}

void ArmNetwork::start_links(Duration now) {
  for (const Arm& arm : arms_) {
    emulator_.add_link(now, arm.robot, arm.location);
  }
}

void ArmNetwork::send_packet(Duration now, std::size_t arm_index, Radio radio,
                             const Endpoint& destination, std::string_view packet) {
  enter_link(now, 0ns, arm_index, radio, LinkDirection::kUplink, destination, packet);
}

void ArmNetwork::receive_packets(const std::function<Duration()>& get_time, Duration age) {
  now_ = std::max(now_, get_time());
  emulator_.advance_cells(now_);
  // The events are level-triggered, so one read per event suffices. The bound keeps ticks running.
  constexpr int kMaxPollCount = 8;
  std::array<epoll_event, 256> events;
  std::array<char, kMaxPacketBytes> buffer;
  for (int poll_index = 0; poll_index < kMaxPollCount; ++poll_index) {
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    if (event_count <= 0) {
      return;
    }
    for (const epoll_event& event : std::span(events).first(event_count)) {
      const std::size_t index = event.data.u64;
      SocketAddress source;
      const ssize_t size = recvfrom(sockets_[index].descriptor.get(), buffer.data(), buffer.size(),
                                    0, source.get_pointer(), &source.size);
      if (size > 0) {
        enter_link(get_time(), age, index / radio_count_, static_cast<Radio>(index % radio_count_),
                   LinkDirection::kDownlink, to_endpoint(*source.get_pointer()),
                   {buffer.data(), static_cast<std::size_t>(size)});
      }
    }
  }
}

void ArmNetwork::enter_link(Duration now, Duration age, std::size_t arm_index, Radio radio,
                            LinkDirection direction, const Endpoint& brain_endpoint,
                            std::string_view packet) {
  now_ = std::max(now_, now);
  if (direction == LinkDirection::kDownlink) {
    receiver_.count_packet(arm_index, radio, packet.size());
  }
  // A brain that was added to a running cluster is unknown, and is in no partition.
  const auto entry = brains_by_endpoint_.find(brain_endpoint);
  const std::uint32_t brain = entry != brains_by_endpoint_.end()
                                  ? entry->second
                                  : std::numeric_limits<std::uint32_t>::max();
  emulator_.transmit_packet(
      now_, arm_index, direction, brain, packet.size(),
      bind_packet(std::string(packet),
                  [=, this](Duration time, std::string bytes) {
                    delayed_packets_.push_back({time - age, arm_index, radio, direction,
                                                brain_endpoint, std::move(bytes)});
                    std::ranges::push_heap(delayed_packets_, std::greater(),
                                           &DelayedPacket::due_time);
                  }),
      radio);
}

void ArmNetwork::release_packets(Duration time) {
  while (!delayed_packets_.empty() && delayed_packets_.front().due_time <= time) {
    std::ranges::pop_heap(delayed_packets_, std::greater(), &DelayedPacket::due_time);
    const DelayedPacket packet = std::move(delayed_packets_.back());
    delayed_packets_.pop_back();
    if (packet.direction == LinkDirection::kUplink) {
      write_packet(packet);
    } else {
      receiver_.deliver_packet(packet.arm_index, packet.radio, packet.brain_endpoint, packet.bytes);
    }
  }
  std::erase_if(sending_sockets_, [this](std::size_t index) {
    Socket& socket = sockets_[index];
    socket.output.flush_packets();
    socket.is_sending = socket.output.is_blocked();
    return !socket.is_sending;
  });
}

void ArmNetwork::write_packet(const DelayedPacket& packet) {
  const std::size_t index =
      packet.arm_index * radio_count_ + static_cast<std::size_t>(packet.radio);
  sockets_[index].output.push_packet(packet.brain_endpoint, packet.bytes);
  if (!std::exchange(sockets_[index].is_sending, true)) {
    sending_sockets_.push_back(index);
  }
  for (auto& [fault_index, zombie] : arms_[packet.arm_index].zombies) {
    if (const auto reply = zombie.forge_reply(packet.due_time, packet.bytes)) {
      enter_link(now_, 0ns, packet.arm_index, packet.radio, LinkDirection::kDownlink,
                 brain_endpoints_.at(zombie.get_brain_id().value), *reply);
    }
  }
}

void ArmNetwork::start_fault(Duration now, const FaultStartEvent& event) {
  now_ = std::max(now_, now);
  const Fault& fault = scenario_.faults[event.fault];
  emulator_.start_fault(now_, event.fault, event.brains);
  if (fault.kind != FaultKind::kBrainZombie) {
    return;
  }
  for (Arm& arm : arms_) {
    for (const std::uint32_t brain : event.brains) {
      arm.zombies.emplace(
          std::piecewise_construct, std::tuple(event.fault),
          std::tuple(cluster_secret_, arm.identity, BrainId{brain}, event.time + kZombiePause));
    }
  }
}

void ArmNetwork::end_fault(Duration now, std::uint32_t fault_index) {
  now_ = std::max(now_, now);
  emulator_.end_fault(now_, fault_index);
  for (Arm& arm : arms_) {
    arm.zombies.erase(fault_index);
  }
}

}  // namespace fleetbrain::sim
