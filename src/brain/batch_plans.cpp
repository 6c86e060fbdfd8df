#include "brain/batch_plans.h"

#include "protocol/attachments.h"
#include "protocol/conversion.h"

namespace fleetbrain {

Result<> validate_chunk(std::span<const PolicyChunk> chunks, std::size_t index) {
  if (index >= chunks.size() || chunks[index].positions.empty() ||
      !has_finite_values(chunks[index].positions) || !has_finite_values(chunks[index].velocities)) {
    return Error{"the policy's chunk is empty or not finite"};
  }
  return validate_attachments(chunks[index].outputs, chunks[index].state);
}

void BatchPlans::add_request(RobotEntry& robot, const RequestContext& request,
                             Duration splice_delay) {
  ++robot.batch_count;
  jobs_.push_back({&robot, &robot.service, request, splice_delay});
}

void BatchPlans::finish_batch(std::span<const RequestContext> requests,
                              std::vector<std::optional<ChunkStamp>>& stamps) {
  stamps.clear();
  for (const Job& job : jobs_) {
    prefetch_for_write(*job.robot);
    prefetch_for_write(*job.service);
  }
  for (Job& job : jobs_) {
    --job.robot->batch_count;
    const auto lock = job.robot->lock_plan();
    job.robot->plan.update_sent_request(requests[stamps.size()]);
    stamps.push_back(std::move(job.stamp));
  }
  jobs_.clear();
  is_stamped_ = false;
}

void BatchPlans::fill_input(std::size_t index, PolicyInput& input) {
  if (Job& job = jobs_.at(index); !std::exchange(job.is_filled, true)) {
    const std::lock_guard lock(job.robot->plan_mutex);
    job.robot->plan.fill_input(*joints_, job.request, job.splice_delay, input);
  }
}

// Each pass loads what the next one reads, so that the cache misses overlap.
void BatchPlans::fill_inputs(std::span<PolicyInput> inputs) {
  for (std::size_t index = 0; index < jobs_.size(); ++index) {
    prefetch_object(jobs_[index].robot->plan);
    prefetch_object(inputs[index]);
  }
  for (std::size_t index = 0; index < jobs_.size(); ++index) {
    const PolicyInput& input = inputs[index];
    prefetch_elements(input.tensors);
    for (const Trajectory* trajectory : {&input.committed_motion, &input.previous_plan}) {
      prefetch_elements(trajectory->positions);
      prefetch_elements(trajectory->velocities);
    }
    const std::lock_guard lock(jobs_[index].robot->plan_mutex);
    jobs_[index].robot->plan.prefetch_buffers();
  }
  for (std::size_t index = 0; index < jobs_.size(); ++index) {
    fill_input(index, inputs[index]);
  }
}

void BatchPlans::stamp_chunks(BrainTime now, std::span<const PolicyChunk> chunks) {
  if (std::exchange(is_stamped_, true)) {
    return;
  }
  for (std::size_t index = 0; index < jobs_.size(); ++index) {
    Job& job = jobs_[index];
    job.is_valid = static_cast<bool>(validate_chunk(chunks, index));
    if (job.is_valid) {
      const std::lock_guard lock(job.robot->plan_mutex);
      job.stamp = job.robot->plan.stamp_chunk(now, *joints_, job.request, chunks[index]);
      // From here on a probe can fetch the chunk, and a request can continue it.
      if (job.stamp) {
        job.robot->attachments.record_chunk(job.request, chunks[index]);
      }
    }
  }
}

}  // namespace fleetbrain
