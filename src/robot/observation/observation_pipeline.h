#pragma once

#include <atomic>
#include <future>

#include "fleetbrain/robot.h"
#include "robot/observation/image_compressor.h"
#include "robot/session/frame_tracker.h"
#include "support/common/worker_thread.h"
#include "video/video_encoder.h"

namespace fleetbrain {

// Turns the integrator's tensors into those of requests. Only the session thread calls it. Images
// are compressed on another thread, which starts early enough to finish when the request is due.
class ObservationPipeline {
 public:
  // `options` must outlive the pipeline. The other thread calls `wake_session` when it finishes.
  ObservationPipeline(const RuntimeOptions& options, std::function<void()> wake_session)
      : options_(options),
        wake_session_(std::move(wake_session)),
        compressor_(get_image_options(options)) {}

  Result<> start_threads();

  // The one function for the tick thread.
  void add_motion(Duration duration) noexcept {
    motion_duration_.store(motion_duration_.load(std::memory_order_relaxed) + duration,
                           std::memory_order_relaxed);
  }

  // See RobotEnvironment.
  bool prepare_observation(RobotTime now, const UpcomingRequest& request);
  Result<> take_observation(std::size_t byte_budget,
                            google::protobuf::RepeatedPtrField<proto::Tensor>& output);
  EncodedFrame take_frame() { return std::exchange(frame_, {}); }
  // The video tensors of the newest request as JPEG. Valid until the next call of another function.
  [[nodiscard]] std::span<const Tensor> get_previews() const { return previews_; }
  Result<> check_sensors(std::size_t byte_budget);
  [[nodiscard]] SensorFrame get_oldest_frame() const { return oldest_frame_; }
  // From the start of the newest job, if images are compressed ahead of their request.
  [[nodiscard]] Duration compute_lead_time(RobotTime observation_time) const {
    return options_.jpeg.tensor_names.empty() ? 0ns : observation_time - start_time_;
  }

  // When the newest call of prepare_observation must be repeated; RobotTime::max() if it need not
  // be, or if this function has returned that time before.
  RobotTime take_deadline() { return std::exchange(deadline_, RobotTime::max()); }
  void add_status(RobotStatus& status) const;

 private:
  struct Observation {
    SensorFrame oldest_frame;
    int jpeg_quality = 0;
    ImageEncoding image_encoding = ImageEncoding::kRaw;
    EncodedFrame frame{};
  };

  Result<> call_integrator(std::size_t byte_budget);
  Result<SensorFrame> find_oldest_frame();
  Result<Observation> process_tensors(std::size_t byte_budget, const FrameEncoding& encoding,
                                      bool prefers_jpeg);
  // Moves the JPEG files from images_ to previews_, unless video cannot represent the images.
  void encode_video(std::size_t byte_budget, const FrameEncoding& encoding,
                    Observation& observation);
  void start_job(RobotTime now, const UpcomingRequest& request);
  [[nodiscard]] bool is_key_frame_too_slow(RobotTime now, const UpcomingRequest& request) const;
  void finish_job(RobotTime now);

  const RuntimeOptions& options_;
  std::function<void()> wake_session_;
  std::atomic<Duration> motion_duration_{};
  // The job's thread owns these six while job_ is valid.
  std::vector<Tensor> tensors_;
  std::vector<Tensor> images_;
  std::vector<Tensor> previews_;
  FrameTracker frame_tracker_;
  ImageCompressor compressor_;
  VideoEncoder video_encoder_;

  std::optional<Result<Observation>> prepared_observation_;
  // At the start of the newest job.
  std::uint64_t scene_version_ = 0;
  std::uint64_t attempt_number_ = 0;
  std::uint64_t encoding_generation_ = 0;
  RobotTime start_time_;
  RobotTime finish_time_;
  Duration lead_time_{};
  RobotTime deadline_ = RobotTime::max();
  // Of the newest request.
  SensorFrame oldest_frame_;
  std::size_t observation_bytes_ = 0;
  int jpeg_quality_ = 0;
  ImageEncoding image_encoding_ = ImageEncoding::kRaw;
  EncodedFrame frame_;
  std::future<Result<Observation>> job_;
  WorkerThread job_thread_{"fleetbrain-jpeg"};  // Last, because its destructor waits for the job.
};

}  // namespace fleetbrain
