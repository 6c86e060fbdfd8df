#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/ledger.pb.h"
#include "sim/scenario/radio.h"
#include "sim/world/event_queue.h"
#include "support/common/endpoint.h"
#include "support/common/random.h"

// The queues through which the shards of a virtual run exchange messages.
//
// Time advances in windows of two stages. First the chunk services of all brains run, in parallel;
// then the robot shards and the ledger shard do. An event for the second stage can therefore have
// any delay, while one for a chunk service takes effect in the next window at the earliest. No
// window is longer than the shortest uplink delay, so that restriction delays no packet.
//
// Machine i runs brain i, and machine get_brain_limit() + i runs its clone.
namespace fleetbrain::sim {

struct BrainEvent {
  enum class Kind : std::uint8_t {
    kDatagram,
    kBatchCompletion,
    kDecodingCompletion,
    kWorkerRestart,
    kLedgerResponse
  };
  Kind kind = Kind::kDatagram;
  std::uint32_t start_count = 0;  // Of the process that is addressed; unused by kDatagram.
  std::uint64_t subject = 0;      // The sending robot, worker or decoder, or the request id.
  std::string packet;
  std::unique_ptr<proto::LedgerResponse> response;
};

struct RobotEvent {
  enum class Kind : std::uint8_t { kLinkEntry, kDatagram, kTimeout, kJournalCompletion, kRestart };
  Kind kind = Kind::kDatagram;
  std::uint32_t arm_index = 0;  // Within the shard.
  std::uint32_t subject = 0;    // The sending brain, or the boot that wrote the journal.
  std::string packet;
  bool is_injected = false;  // The datagram is a replay or a forgery.
  Radio radio = Radio::kWifi;
};

class LedgerProcess;

struct LedgerEvent {
  std::uint32_t machine = 0;
  std::uint32_t start_count = 0;  // Of the process that is addressed; 0 for whichever runs.
  // Runs if that process exists, as soon as it is not paused.
  std::function<void(LedgerProcess& process)> deliver;
  // Runs instead, in the lane of `machine`, if there is no such process or no `deliver`. Optional.
  std::function<void()> fall_back;
};

struct RobotAddress {
  std::uint32_t shard = 0;
  std::uint32_t arm_index = 0;
};

// During a window only the queues change.
struct Network {
  // Above the index of every initial and further brain.
  [[nodiscard]] std::uint32_t get_brain_limit() const {
    return static_cast<std::uint32_t>(has_clone.size());
  }
  [[nodiscard]] std::uint32_t get_brain(std::uint32_t machine) const {
    return machine % get_brain_limit();
  }

  // Returns the machines that receive one message to `brain`: either copy of it, or both.
  boost::container::static_vector<std::uint32_t, 2> route_to_brain(std::uint32_t brain,
                                                                   Random& random) const {
    if (!has_clone[brain]) {
      return {brain};
    }
    const std::uint32_t clone = brain + get_brain_limit();
    const std::uint64_t choice = random.draw_index(3);
    if (choice == 0) {
      return {brain, clone};
    }
    return {choice == 1 ? brain : clone};
  }

  // The warehouse, which has no machine, runs in the lane of machine 0.
  [[nodiscard]] std::uint32_t get_ledger_lane(std::uint32_t machine) const {
    return static_cast<std::uint32_t>(machine % ledger_queues.size());
  }

  void post_to_brain(std::uint32_t machine, Duration time, EventOrigin origin, BrainEvent event) {
    brain_queues[machine].post_event(std::max(time, window_end), origin, std::move(event));
  }

  std::deque<EventQueue<BrainEvent>> brain_queues;    // Per machine.
  std::deque<EventQueue<RobotEvent>> robot_queues;    // Per shard.
  std::deque<EventQueue<LedgerEvent>> ledger_queues;  // Per lane.
  std::vector<RobotAddress> robot_addresses;          // Per robot, clones included.
  std::vector<bool> has_clone;                        // Per brain.
  Duration window_end{};
};

// A virtual address is 10.0.0.0 plus the index of a brain or a robot.
inline constexpr std::uint16_t kBrainPort = 7400;
inline constexpr std::uint16_t kRobotPort = 7500;
// Added to the index of a robot for the address of its cellular interface.
inline constexpr std::uint32_t kCellularAddressBit = 1U << 23;

inline Endpoint make_virtual_endpoint(std::uint32_t index, std::uint16_t port) {
  return make_ipv4_endpoint(10U << 24 | index, port);
}

inline std::uint32_t get_endpoint_index(const Endpoint& endpoint) {
  return endpoint.address[13] << 16 | endpoint.address[14] << 8 | endpoint.address[15];
}

}  // namespace fleetbrain::sim
