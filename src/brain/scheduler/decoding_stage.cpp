#include "brain/scheduler/decoding_stage.h"

#include <algorithm>

#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

// A job is slow if it takes this fraction of the horizon. It cannot be preempted, so outliers share
// half of the decoders, and do not count in the time of a request.
constexpr double kSlowJobFractionOfHorizon = 0.2;
// An outlier is slow, and takes this many times as long as a fast request.
constexpr int kOutlierFactor = 4;
// How long one robot's fast request shows what the other robots' requests should cost.
constexpr Duration kFastRequestLifetime = 10s;

}  // namespace

void DecodingStage::set_limits(const DecodingLimits& limits) {
  limits_ = limits;
  meter_ = DecodingMeter(limits);
  jobs_.resize(limits.decoder_count);
  predicted_batches_.resize(state_.workers.get_worker_count());
  state_.max_batch_bytes = limits.max_batch_bytes;
  state_.robots.get_picture_memory().max_bytes = jobs_.empty() ? 0 : limits.max_picture_bytes;
}

Result<SharedPicture> DecodingStage::find_reference(PlanSequence sequence,
                                                    const proto::VideoFrame& frame,
                                                    PictureStore& pictures) {
  PictureMemory& memory = state_.robots.get_picture_memory();
  if (memory.max_bytes == 0) {
    return Error{"the brain does not decode video"};
  }
  const PlanSequence reference_sequence{sequence.value - frame.reference_gap()};
  pictures.release_pictures(PlanSequence{sequence.value - frame.oldest_gap()}, reference_sequence,
                            memory);
  SharedPicture reference = pictures.find_picture(reference_sequence);
  if (!reference && frame.reference_gap() > 0) {
    return Error{"the brain does not have the frame's reference picture"};
  }
  return reference;
}

void DecodingStage::submit_request(BrainTime now, RequestQueue::Node& node, RobotEntry& robot,
                                   const proto::VideoFrame* frame) {
  QueuedRequest& request = node.mapped();
  std::shared_ptr<FrameDecoding> decoding;
  if (frame != nullptr) {
    const Result<SharedPicture> reference =
        find_reference(request.context.sequence, *frame, robot.pictures);
    if (!reference) {
      robot.pictures.release_all_pictures(state_.robots.get_picture_memory());
      return replies_.send_go_local(now, request.context, proto::GoLocal::REASON_DEADLINE,
                                    reference.error().message);
    }
    decoding = std::make_shared<FrameDecoding>(FrameDecoding{request.context.sequence, *reference});
  }
  if (jobs_.empty()) {
    return queue_request(now, node, robot);
  }
  const Result<std::size_t> byte_count = environment_.count_decoded_bytes(request.input.tensors);
  if (!byte_count) {
    return refuse_input(now, request.context, byte_count.error());
  }
  if (*byte_count > limits_.max_batch_bytes) {
    return refuse_input(now, request.context,
                        Error{"the images decode to " + std::to_string(*byte_count) +
                              " bytes, and the brain's memory limit allows a worker " +
                              std::to_string(limits_.max_batch_bytes)});
  }
  if (*byte_count == 0 && !decoding) {
    cancel_requests(robot.service.key);
    record_request(now, 0ns, 0);
    return queue_request(now, node, robot);
  }
  request.decoded_bytes = std::max<std::size_t>(*byte_count, 1);
  const auto [position, is_new] = waiting_positions_.try_emplace(robot.service.key);
  if (is_new) {
    position->second = waiting_requests_.emplace(waiting_requests_.end());
  }
  *position->second = {std::exchange(request, {}), std::move(decoding)};
  start_jobs(now);
}

void DecodingStage::cancel_requests(RobotKey robot_key) {
  if (const auto position = waiting_positions_.find(robot_key);
      position != waiting_positions_.end()) {
    waiting_requests_.erase(position->second);
    waiting_positions_.erase(position);
  }
  for (std::size_t index = 0; job_bytes_ > 0 && index < jobs_.size(); ++index) {
    if (std::optional<Job>& job = jobs_[index];
        job && job->request.context.robot_key == robot_key) {
      job->is_cancelled = true;
    }
  }
}

bool DecodingStage::is_slow(Duration job_time) const {
  return job_time >
         scale_duration(state_.admission.get_control().horizon, kSlowJobFractionOfHorizon);
}

bool DecodingStage::is_outlier(BrainTime now, Duration job_time) const {
  return is_slow(job_time) && job_time > kOutlierFactor * fast_job_time_ &&
         now < fast_finish_time_ + kFastRequestLifetime;
}

void DecodingStage::record_request(BrainTime now, Duration job_time, std::size_t decoded_bytes) {
  if (!is_slow(job_time)) {
    fast_finish_time_ = now;
    fast_job_time_ = job_time;
  }
  // The earlier samples have turned out to be outliers.
  if (is_outlier(now, meter_.get_mean_time())) {
    meter_ = DecodingMeter(limits_);
  }
  if (!is_outlier(now, job_time)) {
    meter_.record_request(job_time, decoded_bytes, count_outlier_jobs());
  }
}

std::size_t DecodingStage::count_outlier_jobs() const {
  return job_bytes_ == 0 ? 0 : std::ranges::count_if(jobs_, [](const std::optional<Job>& job) {
    return job && job->is_outlier;
  });
}

void DecodingStage::start_jobs(BrainTime now) {
  const std::size_t max_bytes = limits_.max_batch_bytes * state_.workers.get_worker_count();
  for (auto next = waiting_requests_.begin(); next != waiting_requests_.end();) {
    const auto request = next++;
    const auto decoder = std::ranges::find_if(jobs_, std::logical_not());
    if (decoder == jobs_.end() ||
        job_bytes_ + state_.queue.get_decoded_bytes() + request->decoded_bytes > max_bytes) {
      return;
    }
    const RobotKey key = request->context.robot_key;
    const RobotEntry* robot = state_.robots.find_robot(key);
    const bool is_outlier_job = robot != nullptr && is_outlier(now, robot->decoding_time);
    const auto has_same_robot = [&](const std::optional<Job>& job) {
      return job && job->request.context.robot_key == key;
    };
    if (std::ranges::any_of(jobs_, has_same_robot) ||
        (is_outlier_job && 2 * count_outlier_jobs() >= jobs_.size())) {
      continue;
    }
    if (is_expired(now, *request)) {
      replies_.refuse_expired_request(now, request->context);
    } else {
      job_bytes_ += request->decoded_bytes;
      Job& job = decoder->emplace(Job{std::move(*request), now, is_outlier_job});
      environment_.start_decoding(
          decoder - jobs_.begin(),
          {key, std::exchange(job.request.input.tensors, {}), job.request.frame});
    }
    waiting_requests_.erase(request);
    waiting_positions_.erase(key);
  }
}

void DecodingStage::handle_completion(BrainTime now, std::size_t decoder_index,
                                      Result<SharedTensors> tensors, Duration wakeup_delay) {
  Job job = std::exchange(jobs_.at(decoder_index), std::nullopt).value();
  RequestContext& context = job.request.context;
  job_bytes_ -= job.request.decoded_bytes;
  const Duration duration = std::max(now - job.start_time - wakeup_delay, 0ns);
  record_request(now, duration, job.request.decoded_bytes);
  state_.detect_overdue_batches(now);
  if (RobotEntry* robot = state_.robots.find_robot(context.robot_key)) {
    robot->decoding_time = duration;
    if (const auto frame = std::exchange(job.request.frame, nullptr)) {
      PictureMemory& memory = state_.robots.get_picture_memory();
      if (!tensors) {
        // The reference may be the cause, so the robot must send a key frame.
        robot->pictures.release_all_pictures(memory);
      } else if (frame->picture) {
        robot->pictures.add_picture(frame->sequence, std::move(frame->picture), memory);
      }
    }
    if (!tensors && !job.is_cancelled) {
      refuse_input(now, context, tensors.error());
    } else if (!job.is_cancelled) {
      context.decoding_time = now - std::exchange(context.arrival_time, now);
      job.request.input.decoded_tensors = *std::move(tensors);
      RequestQueue::Node node = RequestQueue::create_node();
      node.mapped() = std::move(job.request);
      queue_request(now, node, *robot);
    }
  }
  handle_queue_change(now);
}

void DecodingStage::queue_request(BrainTime now, RequestQueue::Node& node, RobotEntry& robot) {
  state_.queue.insert_request(state_.planner.record_request(node.mapped().context, robot.service),
                              node);
  if (state_.workers.find_idle_worker()) {
    state_.dispatch_time = now;
  }
}

void DecodingStage::refuse_input(BrainTime now, const RequestContext& context, const Error& error) {
  ++state_.counters.refused_input_count;
  environment_.observe_refused_images(context.robot_key, error);
  replies_.send_go_local(now, context, proto::GoLocal::REASON_INPUT_REFUSED,
                         shorten_cause(error.message));
}

bool DecodingStage::is_expired(BrainTime now, const QueuedRequest& request) const {
  return request.context.get_deadline() <
         now + state_.workers.get_cost_model().predict_likely_time(1);
}

void DecodingStage::refuse_expired_requests(BrainTime now) {
  std::erase_if(waiting_requests_, [&](const QueuedRequest& request) {
    if (!is_expired(now, request)) {
      return false;
    }
    replies_.refuse_expired_request(now, request.context);
    waiting_positions_.erase(request.context.robot_key);
    return true;
  });
}

void DecodingStage::handle_queue_change(BrainTime now) {
  start_jobs(now);
  // Behind the decoders' limit the workers have time to spare, and a wasted copy lowers that limit.
  const bool should_predict =
      state_.queue.get_decoded_bytes() > 0 &&
      state_.workers.compute_capacity_hz(now) < state_.workers.get_driver_limits().capacity_hz;
  if (std::exchange(has_prediction_, should_predict) || should_predict) {
    predict_batches();
  }
}

// Assumes that each worker takes the first requests of one layout as soon as it is free.
void DecodingStage::predict_batches() {
  const RequestQueue::Entries& entries = state_.queue.get_entries();
  auto next = has_prediction_ ? entries.begin() : entries.end();
  const std::vector<std::size_t> worker_indices = state_.workers.sort_workers_by_free_time();
  state_.workers.set_staged_worker(has_prediction_ ? std::optional(worker_indices.front())
                                                   : std::nullopt);
  for (const std::size_t worker_index : worker_indices) {
    std::vector<SharedTensors> batch;
    for (const auto first = next;
         next != entries.end() && batch.size() < state_.workers.get_max_batch_size(); ++next) {
      const QueuedRequest& request = next->second;
      if (request.decoded_bytes > 0 && request.layout_hash == first->second.layout_hash) {
        batch.push_back(request.input.decoded_tensors);
      }
    }
    if (batch != predicted_batches_[worker_index]) {
      environment_.predict_batch(worker_index, batch);
      predicted_batches_[worker_index] = std::move(batch);
    }
  }
}

void DecodingStage::exclude_pause(Duration duration) {
  for (std::optional<Job>& job : jobs_) {
    if (job) {
      job->start_time += duration;
    }
  }
}

}  // namespace fleetbrain
