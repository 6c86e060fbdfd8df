#pragma once

#include <list>
#include <optional>
#include <vector>

#include "brain/scheduler/decoding_meter.h"
#include "brain/scheduler/reply_sender.h"

namespace fleetbrain {

// Has the driver decode the images of admitted requests, before they join the RequestQueue.
//
// A robot has at most one waiting request and one job, so its jobs run one at a time and in order.
// The decoded bytes of the jobs and of the RequestQueue are at most one batch for each worker.
class DecodingStage {
 public:
  DecodingStage(SchedulerState& state, ReplySender& replies, BrainEnvironment& environment)
      : state_(state), replies_(replies), environment_(environment) {}
  // Call it before the first request.
  void set_limits(const DecodingLimits& limits);

  // Takes the request out of `node`. `frame` is nullptr without video.
  void submit_request(BrainTime now, RequestQueue::Node& node, RobotEntry& robot,
                      const proto::VideoFrame* frame);
  // Discards the robot's requests, which a newer one has overtaken.
  void cancel_requests(RobotKey robot_key);
  void handle_completion(BrainTime now, std::size_t decoder_index, Result<SharedTensors> tensors,
                         Duration wakeup_delay);
  // Call it after requests have left the RequestQueue, or a batch has started or ended.
  void handle_queue_change(BrainTime now);
  void refuse_expired_requests(BrainTime now);
  // The whole process was stopped, which says nothing about the running jobs.
  void exclude_pause(Duration duration);

  [[nodiscard]] const DecodingMeter& get_meter() const { return meter_; }

 private:
  struct WaitingRequest : QueuedRequest {
    std::shared_ptr<FrameDecoding> frame;
  };

  struct Job {
    WaitingRequest request;
    BrainTime start_time;
    bool is_outlier = false;  // See is_outlier().
    bool is_cancelled = false;
  };

  // Also releases the pictures that no later frame can refer to. Fails if this process cannot
  // decode the frame; its replies then make the robot send one that it can.
  Result<SharedPicture> find_reference(PlanSequence sequence, const proto::VideoFrame& frame,
                                       PictureStore& pictures);
  [[nodiscard]] bool is_slow(Duration job_time) const;
  // Whether a job is slow, and much slower than other robots' requests.
  [[nodiscard]] bool is_outlier(BrainTime now, Duration job_time) const;
  [[nodiscard]] std::size_t count_outlier_jobs() const;
  void record_request(BrainTime now, Duration job_time, std::size_t decoded_bytes);
  void start_jobs(BrainTime now);
  void predict_batches();
  void queue_request(BrainTime now, RequestQueue::Node& node, RobotEntry& robot);
  void refuse_input(BrainTime now, const RequestContext& context, const Error& error);
  [[nodiscard]] bool is_expired(BrainTime now, const QueuedRequest& request) const;

  SchedulerState& state_;
  ReplySender& replies_;
  BrainEnvironment& environment_;
  DecodingLimits limits_;
  DecodingMeter meter_;
  std::list<WaitingRequest> waiting_requests_;  // In order of arrival.
  boost::unordered_flat_map<RobotKey, std::list<WaitingRequest>::iterator> waiting_positions_;
  std::vector<std::optional<Job>> jobs_;  // By decoder.
  std::size_t job_bytes_ = 0;
  // Of the newest request that was not slow.
  BrainTime fast_finish_time_ = BrainTime::min();
  Duration fast_job_time_{};
  std::vector<std::vector<SharedTensors>> predicted_batches_;  // By worker.
  bool has_prediction_ = false;
};

}  // namespace fleetbrain
