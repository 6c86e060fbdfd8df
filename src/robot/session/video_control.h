#pragma once

#include <vector>

#include "fleetbrain/robot_types.h"
#include "proto/robot_packet.pb.h"

namespace fleetbrain {

// The part of link control that only video needs; see docs/design/link_control.md. A queue delays
// confirmations, which enlarges frames, which lengthens the queue. These rules break that loop.
class VideoControl {
 public:
  explicit VideoControl(const RobotOptions& options);

  // `byte_budget` is that of the request's observation.
  void record_request(RobotTime now, const proto::ChunkRequest& request, std::size_t byte_budget);
  // `ends_outage` means that no brain had answered for a long time.
  void record_downlink(RobotTime now, const proto::DownlinkMessage& message, bool ends_outage);
  void record_owner_change();
  // The replies to earlier frames do not pass this interface.
  void record_interface_change() { unanswered_frames_.clear(); }

  // The newest observation was video.
  [[nodiscard]] bool is_active() const { return is_active_; }
  // An outage has just ended, and other robots may still wait for their first chunk.
  [[nodiscard]] bool is_returning(RobotTime now) const;
  // The robot has had no timely chunk since an outage, which has emptied the cell's queue.
  [[nodiscard]] bool awaits_first_chunk() const;
  // The robot has had a timely chunk since an outage, and the cell's traffic is still rising.
  [[nodiscard]] bool is_traffic_rising() const;
  // The largest byte budget whose frames take `wire_bytes`.
  [[nodiscard]] double convert_to_budget(double wire_bytes) const;
  [[nodiscard]] std::size_t limit_budget(std::size_t byte_budget) const;
  // `due_time` is that of the next request, and `base_delay` the round trip without a queue.
  [[nodiscard]] RobotTime get_earliest_request_time(RobotTime due_time, Duration base_delay,
                                                    bool has_queue) const;

 private:
  struct SentFrame {
    std::uint64_t sequence;
    RobotTime send_time;
  };

  void record_size(const proto::ChunkRequest& request, std::size_t byte_budget);
  void record_reply(std::uint64_t sequence, const proto::RequestSchedule& schedule);

  Duration horizon_;
  double nominal_bytes_;
  double min_bytes_;
  bool is_active_ = false;
  double wire_fraction_ = 1;  // Of the byte budget; a recent maximum.
  double raw_bytes_;          // From this budget on, the images are sent without compression.
  double size_fraction_ = 1;  // Of nominal_bytes_; the limit of the budget after an outage.
  std::uint32_t owner_id_ = 0;
  Duration hold_time_{};                      // As the owner plans it.
  std::vector<SentFrame> unanswered_frames_;  // By ascending sequence.
  RobotTime outage_end_time_ = RobotTime::min();
};

}  // namespace fleetbrain
