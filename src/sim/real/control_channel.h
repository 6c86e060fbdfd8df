#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/packet_cipher.h"
#include "sim/history/events.h"
#include "sim/world/wan_emulator.h"
#include "support/net/datagram_socket.h"

// The director tells the other processes of a run when phases and faults begin. It appends these
// events to a log, which each subscriber reads by offset in sealed UDP packets. So a subscriber
// that starts late, or returns from a partition, catches up by itself. The replies also carry the
// director's time, which gives all machines one timeline whatever their wall clocks say.
namespace fleetbrain::sim {

// The arms of one robot host.
struct ArmCounts {
  std::uint32_t powered_count = 0;
  std::uint32_t cloud_count = 0;  // Under cloud control.
  std::uint64_t placed_item_count = 0;
};

enum class SubscriberStatus : std::uint8_t { kRunning, kFinished, kFailed };

// What the director knows of one subscriber.
struct SubscriberState {
  Endpoint endpoint;
  Duration last_heartbeat_time{};
  std::uint64_t incarnation = 0;  // Changes when the process restarts.
  std::uint64_t log_offset = 0;
  SubscriberStatus status = SubscriberStatus::kRunning;
  ArmCounts arms;
};

// The log's last event, after the final read. The others are PhaseEvents, fault events, the starts
// and terminations of brains, and the RunErrorEvent that aborts a run.
using EndOfRunEvent = PowerOffEvent;

inline constexpr Duration kHeartbeatInterval = 50ms;

// The address, with port 0, to bind a socket to that sends to `peer`.
Endpoint get_client_endpoint(const Endpoint& peer);

// A sealed UDP socket of either end. Not thread-safe.
class ControlSocket {
 public:
  ControlSocket(std::unique_ptr<DatagramSocket> socket, ChannelRole role,
                const SecretKey& cluster_secret);

  void send_frame(const Endpoint& destination, std::string_view frame);
  // Returns the waiting authentic frames and their sources.
  std::vector<std::pair<Endpoint, std::string>> receive_frames();
  [[nodiscard]] int get_descriptor() const { return socket_->get_descriptor(); }

 private:
  std::unique_ptr<DatagramSocket> socket_;
  PacketCipher cipher_;
  SecureRandom random_{generate_secret_key()};
};

// The director's end. The run's timeline starts at its construction.
class ControlPublisher {
 public:
  ControlPublisher(std::unique_ptr<DatagramSocket> socket, const SecretKey& cluster_secret)
      : socket_(std::move(socket), ChannelRole::kBrain, cluster_secret) {}

  [[nodiscard]] Duration get_time() const { return read_boot_clock() - origin_; }
  [[nodiscard]] BrainTime to_local_time(Duration time) const { return BrainTime{origin_ + time}; }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  // Call it when the descriptor is readable.
  void reply_to_heartbeats();
  void publish_event(const Event& event);
  // Events of one instant share a packet. One each would queue up before hundreds of subscribers,
  // and the last would take effect long after its recorded time.
  void queue_event(const Event& event);
  void flush_events();

  // By subscriber id; only those that have been heard.
  [[nodiscard]] const std::map<std::uint32_t, SubscriberState>& get_subscribers() const {
    return subscribers_;
  }

 private:
  void send_log(const SubscriberState& subscriber, Duration echoed_time);

  ControlSocket socket_;
  Duration origin_ = read_boot_clock();
  std::string log_;
  std::size_t flushed_size_ = 0;
  SharedWanQueues wan_queues_;
  std::map<std::uint32_t, SubscriberState> subscribers_;
};

class ControlSubscriber {
 public:
  static Result<ControlSubscriber> open_subscriber(std::uint32_t subscriber_id,
                                                   const Endpoint& director,
                                                   const SecretKey& cluster_secret);

  [[nodiscard]] int get_descriptor() const { return socket_->get_descriptor(); }
  // Call it when the descriptor is readable. Returns the events that are new, in order.
  std::vector<Event> receive_events();
  // Call it at least every kHeartbeatInterval; it sends at most one heartbeat in half of that.
  // Fails if the director has been silent for so long that the run must be over.
  Result<> send_heartbeat(const ArmCounts& arms = {});
  // The processes share the WAN's queues through the heartbeats and their replies.
  void add_wan_usage(const WanQueueTimes& usage);
  [[nodiscard]] const WanQueueTimes& get_wan_idle_times() const { return wan_idle_times_; }
  // kFailed makes the director end the run.
  void report_status(SubscriberStatus status);

  // The run's timeline. It is valid, and no longer adjusted, once an event has been received.
  [[nodiscard]] Duration get_time() const { return read_boot_clock() - origin_; }

 private:
  ControlSubscriber(std::uint32_t subscriber_id, const Endpoint& director,
                    std::unique_ptr<ControlSocket> socket);
  void send_state();
  void handle_frame(std::string_view frame);

  std::uint32_t subscriber_id_;
  Endpoint director_;
  std::unique_ptr<ControlSocket> socket_;
  SubscriberState state_;
  std::string undecoded_log_;
  WanQueueTimes unsent_wan_usage_;
  WanQueueTimes wan_idle_times_;
  // Readings of the local boot clock.
  Duration origin_{};
  Duration last_send_time_{};
  Duration last_receive_time_ = read_boot_clock();
  Duration min_round_trip_ = Duration::max();
};

}  // namespace fleetbrain::sim
