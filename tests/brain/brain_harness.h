#pragma once

#include <deque>
#include <map>
#include <vector>

#include "brain/brain_core.h"
#include "policy/simulated/input_effect.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "protocol/grant.h"

namespace fleetbrain {

// One BrainCore in virtual time, with a policy of exact cost and minimal robots on a link without
// delay. The robots obey the period, the phase and the retry time of each answer.
class BrainHarness : public BrainEnvironment {
 public:
  struct Robot {
    RobotIdentity identity;
    Channel channel;
    bool is_running = false;
    bool has_task = false;
    proto::Activity activity = proto::ACTIVITY_UNSPECIFIED;
    Duration min_period{};
    Duration period = 100ms;
    BrainTime coverage_end;
    Duration uncovered_time{};  // Between the expiry of one chunk and the start of the next.
    Duration max_hold_time{};
    std::optional<InputEffect> effect;  // Also applies when a calibration replays its input.
    BrainTime next_request_time;
    std::vector<BrainTime> request_times;  // By the sequence's counter.
    std::vector<proto::DownlinkMessage> replies;
    int chunk_count = 0;
    int go_local_count = 0;
    int late_chunk_count = 0;
  };

  static constexpr Duration kDelay = 120ms;
  static constexpr float kPlannedPosition = 0.5F;  // Of every waypoint of every chunk.

  BrainHarness();
  void update_config(const ControlConfig& control, std::uint32_t max_batch);

  Robot& add_robot(SiteId site_id = SiteId{0});
  // Adds robots that all send their first request now.
  void start_robots(int count, SiteId site_id = SiteId{0});
  proto::UplinkMessage make_request(Robot& robot);
  std::string seal_message(Robot& robot, const proto::UplinkMessage& message);
  void deliver_packet(const std::string& packet, Duration age = 0s);
  void send_message(Robot& robot, const proto::UplinkMessage& message);
  proto::ProbeReply send_probe(Robot& robot);
  void run_for(Duration duration);
  void reset_counts();

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override;
  void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) override;

  BrainTime now{1000s};
  Duration batch_base = 8ms;
  Duration per_robot = 2ms;
  std::int64_t padding_size = 1;  // A batch costs as much as the next multiple of this size.
  Duration delay = kDelay;
  Duration slow_input_delay = 800ms;
  std::deque<Robot> robots;
  std::vector<std::size_t> batch_sizes;
  PolicyInput newest_input;
  int effect_count = 0;  // Of inputs with an effect that reached the policy.
  std::map<std::uint64_t, proto::LedgerRequest> ledger_requests;
  std::unique_ptr<BrainCore> core;

 private:
  struct PacketSink : DatagramSink {
    void send_datagram(const Endpoint& /*destination*/, std::string_view sealed) override {
      packet = sealed;
    }
    std::string packet;
  };

  void apply_schedule(Robot& robot, std::uint64_t sequence, const proto::RequestSchedule& schedule);

  std::shared_ptr<ClusterConfig> config_;
  SecureRandom random_{SecretKey{2}};
  PacketSink uplink_;
  Result<std::vector<Trajectory>> chunks_ = Error{};
  std::vector<InputFault> faults_;
  BrainTime restart_time_ = BrainTime::max();
  BrainTime batch_end_time_ = BrainTime::max();
};

}  // namespace fleetbrain
