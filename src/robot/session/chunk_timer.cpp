#include "robot/session/chunk_timer.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// A reference ages as if its round trip grew at this rate, as in NTP's clock filter. It is twice
// the drift between two clocks that are each off by 100 ppm.
constexpr double kReferenceAgingRate = 400e-6;

}  // namespace

Duration ChunkTimer::estimate_uplink_delay(const Reference& exchange) {
  const Duration delay =
      reference_.round_trip / 2 +
      1us * static_cast<std::int32_t>(exchange.transit_us - reference_.transit_us);
  const Duration aging = scale_duration(exchange.time - reference_.time, kReferenceAgingRate);
  // A delay outside the round trip shows that the brain has another clock.
  if (exchange.epoch == reference_.epoch && exchange.round_trip > reference_.round_trip + aging &&
      delay >= 0ns && delay <= exchange.round_trip) {
    return delay;
  }
  reference_ = exchange;
  return exchange.round_trip / 2;
}

ChunkTiming ChunkTimer::measure_chunk(RobotTime now, const ChunkHeader& header,
                                      const CaptureTime& capture, const proto::Chunk& chunk) {
  using enum ChunkPart;
  const proto::RequestSchedule& schedule = chunk.schedule();
  const RobotTime send_time = std::min(header.observation_time + capture.after_observation, now);
  // Each part is limited to what remains, so that the parts have the measured sum.
  Duration remaining_time = now - send_time;
  const auto take_time = [&](Duration duration) {
    duration = std::clamp(duration, 0ns, remaining_time);
    remaining_time -= duration;
    return duration;
  };
  const Duration hold_time = std::clamp(Duration{schedule.hold_time_ns()}, 0ns, remaining_time);
  const Duration reassembly_time = 1us * schedule.reassembly_time_us();
  const Duration first_packet_delay = estimate_uplink_delay(
      {header.lease.epoch, now, std::max(remaining_time - hold_time - reassembly_time, 0ns),
       schedule.arrival_time_us() -
           static_cast<std::uint32_t>(send_time.time_since_epoch() / 1us)});
  ChunkTiming timing;
  timing[kCapture] = capture.before_observation + (send_time - header.observation_time);
  timing[kUplink] = take_time(first_packet_delay + reassembly_time);
  if (chunk.has_model_time_us()) {
    timing[kDecoding] = take_time(1us * chunk.decoding_time_us());
    timing[kQueue] = take_time(1us * chunk.queue_time_us());
    timing[kModel] = take_time(1us * chunk.model_time_us());
  } else {
    take_time(hold_time);
  }
  // It includes the wait for a chunk that had to be sent again.
  timing[kDownlink] = remaining_time;
  timing[kStartWait] = std::max(header.start_time - now, 0ns);
  timing[kLatency] = capture.before_observation + (now - header.observation_time);
  return timing;
}

}  // namespace fleetbrain
