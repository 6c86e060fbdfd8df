#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "brain/brain_environment.h"
#include "brain/brain_status.h"
#include "brain/transport/bulk_admission.h"
#include "brain/transport/packet_capacity_meter.h"
#include "config/cluster_config.h"
#include "protocol/cluster_secrets.h"

namespace fleetbrain {

class Inbox;
class PacketShard;
struct ShardSettings;

// The chunk service of one brain, behind its PacketShards. Performs no I/O and reads no clock; not
// thread-safe. After any group of handle_* calls, call handle_timeout once get_next_deadline() has
// been reached.
class BrainCore {
 public:
  BrainCore(BrainTime now, const std::shared_ptr<const ClusterConfig>& config, BrainId brain_id,
            const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
            BrainEnvironment& environment);
  ~BrainCore();

  // Optional and thread-safe: does the part of handle_inbox that needs no state of the core.
  void decode_requests(Inbox& inbox);
  // Takes what PacketShards have put into `inbox`.
  // Batches start in handle_timeout, so drain the socket first.
  void handle_inbox(BrainTime now, Inbox& inbox);
  // The argument of PacketShard::receive_packet. Any handle_* call can replace the pointer.
  [[nodiscard]] const std::shared_ptr<const ShardSettings>& get_shard_settings() const;
  // For a driver with one thread: these call the shard, and then handle_inbox.
  PacketOutcome handle_datagram(BrainTime now, const ReceivedDatagram& datagram,
                                PacketShard& shard);
  void handle_shard_timeout(BrainTime now, BrainTime read_time, PacketShard& shard);
  // Starts to load the robot's state into the CPU's cache, and changes nothing.
  void prefetch_robot(RobotKey key) const;
  // The worker's Policy::warm_up has succeeded, in `warm_up_time`. Workers start as not ready.
  void handle_worker_ready(BrainTime now, std::size_t worker_index, Duration warm_up_time = {});
  // A worker without a batch has failed its Policy::warm_up or Policy::check_health. `error` is
  // empty if it was ended from outside.
  void handle_worker_failure(BrainTime now, std::size_t worker_index,
                             const std::string& error = {});
  // After an Error the worker is not ready until the next handle_worker_ready. `delivery_delay`
  // is the time since the policy returned, which does not count as batch time.
  void handle_batch_completion(BrainTime now, std::size_t worker_index,
                               const Result<std::vector<PolicyChunk>>& chunks,
                               Duration delivery_delay = {},
                               std::span<const InputFault> faults = {});
  // Answers BrainEnvironment::start_decoding. An Error refuses that one request. The
  // decoder woke up `wakeup_delay` after the call, which a decoder that has no pause does not pay.
  void handle_decoding_completion(BrainTime now, std::size_t decoder_index,
                                  Result<SharedTensors> tensors, Duration wakeup_delay = {});
  // Optional and thread-safe: returns the argument of BrainEnvironment::start_batch for reuse.
  void recycle_inputs(std::vector<PolicyInput> inputs);
  void handle_ledger_response(BrainTime now, std::uint64_t request_id,
                              const proto::LedgerResponse& response);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  // This brain's worker_count and the number of joints must not change.
  void update_config(BrainTime now, const std::shared_ptr<const ClusterConfig>& config);
  // A draining brain hands its robots over and serves them until they have left: until
  // get_status().robot_count is 0.
  void set_draining(BrainTime now, bool is_draining);
  // Applies a revocation from before the start, until the site's leader sends its list.
  void restore_revocation(SiteId site_id, RobotId robot_id, std::uint32_t min_key_generation);
  // Call it before the first packet.
  void set_decoding_limits(const DecodingLimits& limits);
  void set_driver_limits(const DriverLimits& limits);
  [[nodiscard]] const BrainCounters& get_counters() const;
  [[nodiscard]] PacketCounts get_packet_counts() const;
  [[nodiscard]] BrainStatus get_status(BrainTime now) const;

 private:
  class Implementation;

  void handle_inline_inbox(BrainTime now);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
