#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/motion.h"
#include "fleetbrain/pick_state.h"
#include "fleetbrain/policy_outputs.h"
#include "fleetbrain/result.h"
#include "fleetbrain/tensor.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

struct PolicyTask {
  std::string id;
  std::string payload;      // The warehouse system's JSON value.
  bool has_permit = false;  // Without it the robot refuses a new grasp.
  // An SDK before 0.5.0 has attempt 0, and a pick_state of kAssigned or kPermitted.
  std::uint64_t attempt = 0;
  PickState pick_state = PickState::kAssigned;
};

// The tensors of one observation, with its images as arrays.
using SharedTensors = std::shared_ptr<const std::vector<Tensor>>;

// The cache that a worker keeps for a robot; see CacheConfig.
struct CacheUse {
  std::uint64_t id = 0;  // Another id than that of the slot's last use means an empty cache.
  std::size_t slot_index = 0;
  Duration age{};  // Since the observation of its last refresh.
  bool needs_refresh = false;
};

// One robot's request for a chunk.
struct PolicyInput {
  SiteId site_id;
  RobotId robot_id;
  std::vector<float> joint_positions;  // At the time of the observation.
  std::vector<float> joint_velocities;
  std::vector<Tensor> tensors;
  std::optional<PolicyTask> task;
  // From the observation to the start of the chunk.
  Duration delay{};
  // From the observation to the expiry of the chunk.
  Duration horizon{};
  // The motion that the robot runs during `delay`, with velocities. The chunk continues from its
  // last waypoint.
  Trajectory committed_motion;
  // The rest of the robot's previous chunk, for real-time chunking. Its first waypoint is at the
  // start of the new chunk. It has no positions if none remains, and may have no velocities.
  Trajectory previous_plan;
  // Replaces `tensors` if the observation has images or is large.
  SharedTensors decoded_tensors;
  PlanSequence sequence;
  RobotTime observation_time;
  std::uint64_t scene_version = 0;  // Changes whenever the robot voids its chunks.
  // PolicyChunk::state of the chunk that the new one continues, if that was for the same attempt.
  std::string state;
  // The input is a copy of an earlier one that measures or tests the policy. No robot gets a chunk.
  bool is_calibration = false;
  // A calibration must not use this cache. It gets an empty one.
  std::optional<CacheUse> cache;

  [[nodiscard]] bool needs_refresh() const {
    return cache && (cache->needs_refresh || is_calibration);
  }
  [[nodiscard]] const std::vector<Tensor>& get_tensors() const {
    return decoded_tensors ? *decoded_tensors : tensors;
  }
};

// A policy's answer to one input: the motion, and what travels with it.
struct PolicyChunk : Trajectory {
  std::vector<OutputSeries> outputs{};  // At most kMaxOutputCount, with distinct names.
  std::string state{};                  // Opaque; at most kMaxPolicyStateBytes.
  Duration refresh_time{};              // That the slow stage took for the whole batch.

  // Keeps the memory.
  void clear() {
    joint_count = 0;
    step = {};
    positions.clear();
    velocities.clear();
    outputs.clear();
    state.clear();
    refresh_time = {};
  }
};

// Why one input of a batch got no chunk.
struct InputFault {
  std::size_t input_index = 0;
  // The input made a call of the model fail, so the batch took longer than its size explains.
  bool has_raised = false;
  std::string message;
};

// The policy on one accelerator. A brain creates one instance per worker and calls it from that
// worker's thread, unless a method says otherwise.
class Policy {
 public:
  virtual ~Policy() = default;

  // Blocks until the policy computes at its normal speed. Called before the first batch, and
  // again after a failure until it succeeds.
  virtual Result<> warm_up() = 0;

  // Blocks until `chunks[i]` holds the plan for `inputs[i]`. A chunk's first waypoint is at its
  // start, and it should span `horizon - delay`. An empty chunk refuses that one input; an Error
  // fails the worker. Without inputs, it runs the model once on an example of its own.
  virtual Result<> compute_chunks(std::span<const PolicyInput> inputs,
                                  std::span<PolicyChunk> chunks) = 0;

  // Names the decoded_tensors that the next compute_chunks will probably get, so that their
  // transfer can overlap the running batch. After a call with `is_final`, further calls concern the
  // batch that follows it. Called from any thread, and must not block.
  virtual void predict_batch(std::span<const SharedTensors> /*tensors*/, bool /*is_final*/) {}

  // Performs that transfer on the calling thread, which can be any.
  virtual void transfer_predicted_inputs() {}
  // Optional: starts the next compute_chunks, which must follow with the same `inputs`, so that the
  // caller can do other work meanwhile.
  virtual void submit_batch(std::span<const PolicyInput> /*inputs*/) {}

  // Describes the empty chunks of the newest successful compute_chunks. Valid until the next call.
  [[nodiscard]] virtual std::span<const InputFault> get_input_faults() const { return {}; }

  // Called several times a second while the worker is idle. An Error fails the worker.
  virtual Result<> check_health() { return {}; }

  // Makes a blocked call return soon. Called from another thread, once, at shutdown.
  virtual void cancel_calls() {}

  // Whether the newest Error was a request from outside to terminate, which no input has caused.
  [[nodiscard]] virtual bool was_terminated() const { return false; }
};

}  // namespace fleetbrain
