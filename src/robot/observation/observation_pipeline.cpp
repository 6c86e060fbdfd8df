#include "robot/observation/observation_pipeline.h"

#include <algorithm>

#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// A job starts this many mean durations before its request, which covers a second pass.
constexpr int kLeadFactor = 2;
// The inverse of the newest job's weight in that mean.
constexpr int kLeadSmoothingCount = 8;
constexpr Duration kMaxFirstLeadTime = 20ms;
// A tick cannot wake the session thread.
constexpr Duration kTickPollInterval = 1ms;
// By how much the encoding of a key frame may delay a request on a link with spare airtime.
constexpr Duration kMaxKeyFrameDelay = 5ms;

}  // namespace

Result<> ObservationPipeline::start_threads() {
  RETURN_IF_ERROR(video_encoder_.start_threads(options_.video.tensor_names.size()));
  return get_image_options(options_).tensor_names.empty() ? Result<>() : job_thread_.start_thread();
}

bool ObservationPipeline::prepare_observation(RobotTime now, const UpcomingRequest& request) {
  if (request.is_task_pending &&
      (options_.capture_observation || options_.capture_sized_observation)) {
    deadline_ = now + kTickPollInterval;
    return false;
  }
  deadline_ = RobotTime::max();
  if (get_image_options(options_).tensor_names.empty()) {
    return true;
  }
  if (job_.valid()) {
    if (!is_future_ready(job_)) {
      return false;
    }
    finish_job(now);
  }
  // The request can have been postponed or skipped. No job starts before its lead time, so twice
  // that time tolerates a wake-up that is late by as much as a new job would take.
  const bool is_fresh = std::max(now, request.send_time) - finish_time_ <= 2 * lead_time_;
  const bool is_decodable =
      options_.video.tensor_names.empty() || request.encoding.generation == encoding_generation_;
  if (!is_fresh || !is_decodable || request.scene_version != scene_version_ ||
      request.attempt_number != attempt_number_) {
    prepared_observation_.reset();
  }
  if (!prepared_observation_ && request.send_time != RobotTime::max()) {
    if (now + lead_time_ >= request.send_time) {
      start_job(now, request);
    } else {
      deadline_ = request.send_time - lead_time_;
    }
  }
  return prepared_observation_.has_value();
}

void ObservationPipeline::start_job(RobotTime now, const UpcomingRequest& request) {
  scene_version_ = request.scene_version;
  attempt_number_ = request.attempt_number;
  encoding_generation_ = request.encoding.generation;
  start_time_ = now;
  if (const Result<> result = call_integrator(request.byte_budget); !result) {
    prepared_observation_ = result.error();
    finish_time_ = now;
    return;
  }
  job_ = job_thread_.post_task(
      [this, request, prefers_jpeg = is_key_frame_too_slow(now, request)] {
        return process_tensors(request.byte_budget, request.encoding, prefers_jpeg);
      },
      wake_session_);
}

// A new owner's first request is due at once. JPEG then leaves sooner, and the key frame of the
// next request is encoded ahead of its time.
bool ObservationPipeline::is_key_frame_too_slow(RobotTime now,
                                                const UpcomingRequest& request) const {
  const RobotTime finish_time = now + lead_time_ / kLeadFactor;
  return request.has_spare_airtime && request.encoding.reference == nullptr &&
         image_encoding_ == ImageEncoding::kInterFrame &&
         finish_time > std::max(now, request.send_time) + kMaxKeyFrameDelay;
}

void ObservationPipeline::finish_job(RobotTime now) {
  prepared_observation_ = job_.get();
  finish_time_ = now;
  // One job that spans a pause of the process must not make the following images old.
  const Duration lead_time = kLeadFactor * (now - start_time_);
  lead_time_ += lead_time_ == 0ns
                    ? std::min(lead_time, kMaxFirstLeadTime)
                    : std::min(lead_time - lead_time_, lead_time_) / kLeadSmoothingCount;
}

Result<> ObservationPipeline::call_integrator(std::size_t byte_budget) {
  try {
    if (options_.capture_sized_observation) {
      options_.capture_sized_observation(tensors_, byte_budget);
    } else if (options_.capture_observation) {
      options_.capture_observation(tensors_);
    }
  } catch (const std::exception& exception) {
    return Error{std::string("capture_observation failed: ") + exception.what()};
  } catch (...) {
    return Error{"capture_observation failed: it threw an exception that is not a std::exception"};
  }
  return {};
}

Result<SensorFrame> ObservationPipeline::find_oldest_frame() {
  for (const Tensor& tensor : tensors_) {
    RETURN_IF_ERROR(validate_tensor(tensor));
    if (tensor.element_type == ElementType::kVideo) {
      return make_image_error(tensor, "is of kVideo, which only the runtime may produce");
    }
  }
  return frame_tracker_.find_oldest_frame(read_robot_clock(), tensors_,
                                          motion_duration_.load(std::memory_order_relaxed));
}

Result<> ObservationPipeline::check_sensors(std::size_t byte_budget) {
  if (job_.valid()) {
    std::ignore = job_.get();
  }
  prepared_observation_.reset();
  observation_bytes_ = 0;
  jpeg_quality_ = 0;
  image_encoding_ = ImageEncoding::kRaw;
  RETURN_IF_ERROR(call_integrator(byte_budget));
  const Result<SensorFrame> frame = find_oldest_frame();
  RETURN_IF_ERROR(frame);
  oldest_frame_ = *frame;
  return {};
}

Result<ObservationPipeline::Observation> ObservationPipeline::process_tensors(
    std::size_t byte_budget, const FrameEncoding& encoding, bool prefers_jpeg) {
  const Result<SensorFrame> frame = find_oldest_frame();
  RETURN_IF_ERROR(frame);
  const Result<int> quality = compressor_.compress_images(tensors_, byte_budget, images_);
  RETURN_IF_ERROR(quality);
  Observation observation{*frame, *quality,
                          *quality > 0 ? ImageEncoding::kJpeg : ImageEncoding::kRaw};
  if (*quality > 0 && encoding.is_video && !options_.video.tensor_names.empty() &&
      !(prefers_jpeg && compressor_.is_within_budget())) {
    encode_video(byte_budget, encoding, observation);
  }
  return observation;
}

void ObservationPipeline::encode_video(std::size_t byte_budget, const FrameEncoding& encoding,
                                       Observation& observation) {
  std::vector<const Tensor*> raw_images;
  std::size_t other_bytes = 0;
  for (const Tensor& tensor : tensors_) {
    if (is_compressible(options_.video, tensor)) {
      raw_images.push_back(&tensor);
    } else {
      other_bytes += tensor.data.size();
    }
  }
  const Result<EncodedVideo> video = video_encoder_.encode_images(
      raw_images, observation.jpeg_quality, compute_image_budget(byte_budget, other_bytes),
      encoding.reference.get(), previews_);
  if (!video) {
    return;
  }
  images_.swap(previews_);
  observation.jpeg_quality = video->quality;
  observation.image_encoding =
      video->is_key_frame ? ImageEncoding::kKeyFrame : ImageEncoding::kInterFrame;
  observation.frame = {encoding, video->picture};
  if (video->is_key_frame) {
    observation.frame.encoding.reference = nullptr;
  }
}

Result<> ObservationPipeline::take_observation(
    std::size_t byte_budget, google::protobuf::RepeatedPtrField<proto::Tensor>& output) {
  CHECK(!job_.valid());
  if (!prepared_observation_) {
    RETURN_IF_ERROR(call_integrator(byte_budget));
    prepared_observation_ = process_tensors(byte_budget, FrameEncoding{}, /*prefers_jpeg=*/true);
  }
  const Result<Observation> observation = *std::move(prepared_observation_);
  prepared_observation_.reset();
  RETURN_IF_ERROR(observation);
  oldest_frame_ = observation->oldest_frame;
  jpeg_quality_ = observation->jpeg_quality;
  image_encoding_ = observation->image_encoding;
  frame_ = observation->frame;
  observation_bytes_ = 0;
  auto image = images_.begin();
  for (const Tensor& tensor : tensors_) {
    const bool is_compressed =
        jpeg_quality_ > 0 && is_compressible(get_image_options(options_), tensor);
    const Tensor& sent_tensor = is_compressed ? *image++ : tensor;
    encode_tensor(sent_tensor, *output.Add());
    observation_bytes_ += sent_tensor.data.size();
  }
  return {};
}

void ObservationPipeline::add_status(RobotStatus& status) const {
  status.observation_bytes = observation_bytes_;
  status.jpeg_quality = jpeg_quality_;
  status.image_encoding = image_encoding_;
}

}  // namespace fleetbrain
