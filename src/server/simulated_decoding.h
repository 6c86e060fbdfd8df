#pragma once

#include "brain/brain_environment.h"
#include "policy/simulated/simulated_video.h"
#include "support/common/check.h"

namespace fleetbrain {

// Runs a job with a frame of fleetsim's video, and logs its picture. Requires has_picture_log().
inline Result<SharedTensors> run_simulated_job(DecodingJob job) {
  const auto picture =
      decode_simulated_frame(job.tensors, job.frame->sequence, job.frame->reference.get());
  RETURN_IF_ERROR(picture);
  append_picture_log(**picture);
  job.frame->picture = *picture;
  return SharedTensors(std::make_shared<std::vector<Tensor>>(std::move(job.tensors)));
}

}  // namespace fleetbrain
