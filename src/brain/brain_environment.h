#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "brain/request_context.h"
#include "fleetbrain/policy.h"
#include "proto/ledger.pb.h"
#include "protocol/picture.h"
#include "support/common/datagram.h"

namespace fleetbrain {

class BatchPlans;
namespace proto {
class DownlinkMessage;
}

// What a driver's packet handling allows, however fast the policy is.
struct DriverLimits {
  static constexpr Duration kMaxShedRetryTime = 1s;  // Half of P4's limit.

  double capacity_hz = std::numeric_limits<double>::infinity();  // Above 0.
  Duration read_delay{};  // How long a request can wait before the core sees it.
  // The part of capacity_hz that probes take. It lowers rates, but starts no shedding, because a
  // shed robot probes its standby.
  double probe_rate_hz = 0;
  // Beyond capacity_hz, for probes and the requests of shed robots. Only their excess over it
  // lowers the capacity; PacketLimit subtracts it.
  double spare_hz = 0;
  // The retry_after of a shed robot, which bounds the time from its readmission to its next
  // request. PacketLimit raises it.
  Duration shed_retry_time = 400ms;
  // Small packets take most of capacity_hz, so a copy displaces a chunk. PacketLimit sets it.
  bool is_at_packet_limit = false;
  std::size_t max_batch_size = SIZE_MAX;  // What a worker's memory for images allows. Above 0.

  [[nodiscard]] double get_request_capacity_hz() const {
    return std::max(capacity_hz - probe_rate_hz, capacity_hz / 2);
  }
};

// A driver's resources for images.
struct DecodingLimits {
  std::size_t decoder_count = 0;  // With 0, the policy gets all tensors as they have arrived.
  std::size_t max_batch_bytes = SIZE_MAX;  // Decoded, of one worker.
  std::size_t max_picture_bytes = 0;  // Of all robots. With 0, the brain does not announce video.
};

// The video of one DecodingJob.
struct FrameDecoding {
  PlanSequence sequence;
  SharedPicture reference;  // nullptr for a key frame.
  SharedPicture picture;    // The decoder sets it before it completes the job.
};

// A robot's jobs run one at a time and in the order of its requests, of which some may be skipped.
struct DecodingJob {
  RobotKey robot_key = 0;
  std::vector<Tensor> tensors;
  std::shared_ptr<FrameDecoding> frame;  // nullptr for a request without video.
};

// What a message says about its robot.
enum class ServiceVerdict : std::uint8_t {
  kNone,
  kServed,     // Its requests are computed.
  kSuspended,  // It must wait before its next request.
};

struct OutgoingMessage {
  RobotKey robot_key = 0;
  Endpoint destination;
  std::string_view bytes;  // An encoded DownlinkMessage, valid only during the call.
  Duration lifetime{};     // See Channel::send_message.
  ServiceVerdict verdict = ServiceVerdict::kNone;
};

struct QuarantineEvent {
  SiteId site_id;
  RobotId robot_id;
  Duration duration{};
  std::string cause;
};

// The effects of a BrainCore. No method may call back into the core before it returns.
class BrainEnvironment {
 public:
  virtual ~BrainEnvironment() = default;
  // Passes the message to the robot's PacketShard, now or soon.
  virtual void send_message(BrainTime now, const OutgoingMessage& message) = 0;
  // Optional, in place of send_message for a chunk and its copies: a driver that returns true has
  // exchanged the content of `chunk` for that of an earlier one, and encodes it outside the core.
  // `header` has no bytes.
  virtual bool take_chunk(const OutgoingMessage& /*header*/, proto::DownlinkMessage& /*chunk*/,
                          std::uint32_t /*copy_count*/) {
    return false;
  }
  // Optional, before start_batch. If it returns true, call BatchPlans::fill_inputs before the
  // policy. BatchPlans::stamp_chunks can follow the policy. Both may run concurrently with the
  // core.
  virtual bool take_plans(std::size_t /*worker_index*/, BatchPlans& /*plans*/) { return false; }
  // Runs the policy on an idle worker. Answer with BrainCore::handle_batch_completion.
  virtual void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) = 0;
  // The next four are called only if DecodingLimits::decoder_count is above 0.
  // Returns the memory that a request needs once it is decoded; 0 if it needs no decoder.
  [[nodiscard]] virtual Result<std::size_t> count_decoded_bytes(
      std::span<const Tensor> /*tensors*/) const {
    return std::size_t{0};
  }
  // Runs the job on an idle decoder. Answer with BrainCore::handle_decoding_completion.
  virtual void start_decoding(std::size_t /*decoder_index*/, DecodingJob&& /*job*/) {}
  // The worker's next batch will probably consist of these.
  virtual void predict_batch(std::size_t /*worker_index*/,
                             std::span<const SharedTensors> /*tensors*/) {}
  virtual void observe_refused_images(RobotKey /*robot_key*/, const Error& /*error*/) {}
  // Passes the request to this brain's LedgerNode. Answer, if at all, with
  // BrainCore::handle_ledger_response.
  virtual void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) = 0;
  // Replaces the policy of each worker, none of which has a batch, by that of a version that the
  // configuration declares. For each, answer with handle_worker_ready or handle_worker_failure, and
  // report nothing more of the previous policy.
  virtual void load_model(const std::string& /*version*/) {}
  // Called from BrainCore::handle_batch_completion.
  virtual void observe_quarantine(const QuarantineEvent& /*event*/) {}
};

}  // namespace fleetbrain
