#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "brain/brain_core.h"
#include "brain/transport/packet_shard.h"
#include "policy/simulated/input_effect.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "protocol/grant.h"

namespace fleetbrain {

// One BrainCore in virtual time, with a policy of exact cost and minimal robots on a link without
// delay. The robots are at rest, and obey schedules, invitations and retry times.
class BrainHarness : public BrainEnvironment, public DatagramSink {
 public:
  struct Robot {
    RobotIdentity identity;
    Channel channel;
    bool receives_invitations = true;
    bool is_running = false;
    BootCount boot_count{3};
    bool has_task = false;
    std::string task_id = "task";
    bool omits_observation = false;
    proto::Activity activity = proto::ACTIVITY_ACTIVE;
    std::uint32_t tensor_size = 0;     // Unless 0, requests have a tensor of this shape.
    bool gets_invalid_chunks = false;  // Only for a task, and so not in a replay without one.
    Duration round_trip = 1ns;         // What its requests state.
    Duration min_period{};
    Duration period = 100ms;
    std::uint64_t accepted_sequence = 0;
    std::uint32_t isolation_bits = 0;  // Of the newest reply.
    BrainTime coverage_end;
    Duration uncovered_time{};  // Between the expiry of one chunk and the start of the next.
    Duration max_hold_time{};
    std::optional<InputEffect> effect;  // Also applies when a calibration replays its input.
    BrainTime next_request_time;
    BrainTime invited_time = BrainTime::max();
    std::vector<BrainTime> request_times;         // By the sequence's counter.
    std::vector<proto::DownlinkMessage> replies;  // Without invitations.
    int chunk_count = 0;
    int go_local_count = 0;
    int late_chunk_count = 0;
    int invitation_count = 0;
  };

  static constexpr Duration kDelay = 120ms;
  static constexpr float kPlannedPosition = 0.5F;  // Of every waypoint of every chunk.

  explicit BrainHarness(std::uint32_t worker_count = 1);
  void update_config(const ControlConfig& control, std::uint32_t max_batch,
                     IdleMode idle_mode = IdleMode::kRun);

  Robot& add_robot(SiteId site_id = SiteId{0});
  // Adds robots that all send their first request now.
  void start_robots(int count, SiteId site_id = SiteId{0});
  void start_fleet(int count, proto::Activity activity);
  proto::UplinkMessage make_request(Robot& robot);
  std::vector<std::string> seal_fragments(Robot& robot, const proto::UplinkMessage& message);
  std::string seal_message(Robot& robot, const proto::UplinkMessage& message);
  void deliver_packet(const std::string& packet, Duration age = 0s);
  void send_message(Robot& robot, const proto::UplinkMessage& message);
  proto::ProbeReply send_probe(Robot& robot, const proto::Probe& probe = {});
  void run_for(Duration duration);
  void reset_counts();

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void send_message(BrainTime send_time, const OutgoingMessage& message) override {
    shard_.send_message(send_time, message);
  }
  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override;
  void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) override;

  BrainTime now{1000s};
  Endpoint source;              // Of the packets that the brain receives.
  Endpoint newest_destination;  // Of those that it sends.
  Duration batch_base = 8ms;
  Duration per_robot = 2ms;
  std::int64_t padding_size = 1;  // A batch costs as much as the next multiple of this size.
  // Unless 0, a chunk ends in motion after this time, and expires then.
  Duration short_chunk_duration{};
  std::function<void(const PolicyInput&, PolicyChunk&)> modify_chunk;
  std::optional<CacheConfig> cache_config;  // Applies from the next update_config.
  std::string model_version;  // Likewise. Unless it is empty, "v1" and "v2" are declared.
  Duration slow_input_delay = 800ms;
  Duration raise_time = 100us;     // Of a batch of one input that raises.
  bool skips_idle_inputs = false;  // Only a task other than "good" has its robot's effect.
  bool crashes_next_batch = false;
  std::set<std::size_t> corrupt_worker_indices;  // Their waypoints are far outside the limits.
  std::deque<Robot> robots;
  std::vector<std::size_t> batch_sizes;
  std::vector<std::uint32_t> computed_robot_ids;
  PolicyInput newest_input;
  int effect_count = 0;  // Of inputs with an effect that reached the policy.
  std::map<std::uint64_t, proto::LedgerRequest> ledger_requests;
  std::unique_ptr<BrainCore> core;

 private:
  struct PacketSink : DatagramSink {
    void send_datagram(const Endpoint& /*destination*/, std::string_view sealed) override {
      packets.emplace_back(sealed);
    }
    std::vector<std::string> packets;
  };

  struct Worker {
    Result<std::vector<PolicyChunk>> chunks = Error{};
    std::vector<InputFault> faults;
    BrainTime restart_time = BrainTime::max();
    BrainTime batch_end_time = BrainTime::max();
  };

  void advance_worker(std::size_t worker_index);
  void accept_chunk(Robot& robot, const proto::Chunk& chunk);
  void apply_schedule(Robot& robot, std::uint64_t sequence, const proto::RequestSchedule& schedule);

  std::shared_ptr<ClusterConfig> config_;
  SecureRandom random_{SecretKey{2}};
  PacketSink uplink_;
  PacketShard shard_;
  std::vector<Worker> workers_;
};

}  // namespace fleetbrain
