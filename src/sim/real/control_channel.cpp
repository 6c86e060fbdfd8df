// Heartbeat: subscriber_id u32 | incarnation u64 | send time i64 | log offset u64 | status u8 |
//            ArmCounts | WAN usage
// Reply:     echoed send time i64 (0 if unsolicited) | director time i64 | log offset u64 |
//            WAN backlogs | log bytes
// WAN times: count u8 | (queue u16 | microseconds u32) for each
#include "sim/real/control_channel.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/history/event_codec.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxReplyBytes = 1224;
constexpr std::size_t kMaxWanQueuesPerPacket = 128;
// Longer than the start of any cluster, and than any partition that a run should outlast.
constexpr Duration kDirectorTimeout = 300s;

// Appends as many of the positive `times` as fit, the longest first, and sets those to 0.
void move_wan_times(WanQueueTimes& times, std::string& frame) {
  std::vector<std::uint16_t> queues;
  for (std::size_t queue = 0; queue < times.size(); ++queue) {
    if (times[queue] >= 1us) {
      queues.push_back(static_cast<std::uint16_t>(queue));
    }
  }
  std::ranges::sort(queues, std::greater{}, [&](std::uint16_t queue) { return times[queue]; });
  queues.resize(std::min(queues.size(), kMaxWanQueuesPerPacket));
  append_fields(frame, static_cast<std::uint8_t>(queues.size()));
  for (const std::uint16_t queue : queues) {
    const Duration time = std::min<Duration>(std::exchange(times[queue], 0ns), 1h);
    append_fields(frame, queue, static_cast<std::uint32_t>(time / 1us));
  }
}

// Adds `offset` to each time that the input has.
WanQueueTimes consume_wan_times(std::string_view& input, Duration offset = 0ns) {
  WanQueueTimes times;
  std::uint8_t count = 0;
  std::uint16_t queue = 0;
  std::uint32_t time_us = 0;
  for (consume_fields(input, count); count > 0 && consume_fields(input, queue, time_us); --count) {
    times.resize(std::max<std::size_t>(times.size(), queue + 1));
    times[queue] = offset + time_us * 1us;
  }
  return times;
}

}  // namespace

Endpoint get_client_endpoint(const Endpoint& peer) {
  if (is_loopback(peer)) {
    return {peer.address, 0};
  }
  return is_ipv4(peer) ? make_ipv4_endpoint(INADDR_ANY, 0) : Endpoint{};
}

ControlSocket::ControlSocket(std::unique_ptr<DatagramSocket> socket, ChannelRole role,
                             const SecretKey& cluster_secret)
    : socket_(std::move(socket)),
      cipher_(role, {}, derive_key(cluster_secret, "fleetsim control channel")) {}

void ControlSocket::send_frame(const Endpoint& destination, std::string_view frame) {
  PacketBuffer buffer;
  socket_->send_datagram(destination, cipher_.seal_frame(frame, random_, buffer));
  socket_->flush_batch();
}

std::vector<std::pair<Endpoint, std::string>> ControlSocket::receive_frames() {
  std::vector<std::pair<Endpoint, std::string>> frames;
  std::span<const ReceivedDatagram> batch;
  do {
    batch = socket_->receive_batch();
    for (const ReceivedDatagram& datagram : batch) {
      PacketBuffer buffer;
      if (const auto frame = cipher_.open_packet(datagram.packet, buffer)) {
        frames.emplace_back(datagram.source, *frame);
      }
    }
  } while (batch.size() == DatagramSocket::kBatchSize);
  return frames;
}

void ControlPublisher::reply_to_heartbeats() {
  for (const auto& [source, frame] : socket_.receive_frames()) {
    std::string_view input = frame;
    std::uint32_t subscriber_id = 0;
    std::int64_t send_time_ns = 0;
    std::uint8_t status = 0;
    SubscriberState state{.endpoint = source, .last_heartbeat_time = get_time()};
    if (consume_fields(input, subscriber_id, state.incarnation, send_time_ns, state.log_offset,
                       status, state.arms.powered_count, state.arms.cloud_count,
                       state.arms.placed_item_count) &&
        state.log_offset <= log_.size()) {
      state.status = static_cast<SubscriberStatus>(status);
      const SubscriberState previous = std::exchange(subscribers_[subscriber_id], state);
      wan_queues_.add_usage(previous.last_heartbeat_time, consume_wan_times(input));
      send_log(state, Duration{send_time_ns});
    }
  }
}

void ControlPublisher::publish_event(const Event& event) {
  queue_event(event);
  flush_events();
}

void ControlPublisher::queue_event(const Event& event) { append_event(log_, event); }

void ControlPublisher::flush_events() {
  if (std::exchange(flushed_size_, log_.size()) == log_.size()) {
    return;
  }
  for (const auto& [subscriber_id, state] : subscribers_) {
    send_log(state, 0ns);
  }
}

void ControlPublisher::send_log(const SubscriberState& subscriber, Duration echoed_time) {
  std::string frame;
  const Duration now = get_time();
  append_fields(frame, echoed_time.count(), now.count(), subscriber.log_offset);
  WanQueueTimes backlogs = wan_queues_.get_idle_times();
  for (Duration& backlog : backlogs) {
    backlog -= now;
  }
  move_wan_times(backlogs, frame);
  frame.append(log_, subscriber.log_offset, kMaxReplyBytes - frame.size());
  socket_.send_frame(subscriber.endpoint, frame);
}

Result<ControlSubscriber> ControlSubscriber::open_subscriber(std::uint32_t subscriber_id,
                                                             const Endpoint& director,
                                                             const SecretKey& cluster_secret) {
  Result<std::unique_ptr<DatagramSocket>> socket =
      DatagramSocket::open_socket(get_client_endpoint(director));
  RETURN_IF_ERROR(socket);
  return ControlSubscriber(
      subscriber_id, director,
      std::make_unique<ControlSocket>(std::move(*socket), ChannelRole::kRobot, cluster_secret));
}

ControlSubscriber::ControlSubscriber(std::uint32_t subscriber_id, const Endpoint& director,
                                     std::unique_ptr<ControlSocket> socket)
    : subscriber_id_(subscriber_id),
      director_(director),
      socket_(std::move(socket)),
      state_{.incarnation = SecureRandom(generate_secret_key()).draw_integer()} {}

std::vector<Event> ControlSubscriber::receive_events() {
  const std::uint64_t previous_offset = state_.log_offset;
  for (const auto& [source, frame] : socket_->receive_frames()) {
    handle_frame(frame);
  }
  std::vector<Event> events;
  if (state_.log_offset == previous_offset) {
    return events;
  }
  send_state();  // Asks for the rest of the log.
  std::string_view undecoded = undecoded_log_;
  Event event;
  for (std::string_view input = undecoded; !input.empty() && consume_event(input, event);) {
    events.push_back(event);
    undecoded = input;
  }
  undecoded_log_ = std::string(undecoded);
  return events;
}

void ControlSubscriber::handle_frame(std::string_view frame) {
  std::int64_t echoed_time_ns = 0;
  std::int64_t director_time_ns = 0;
  std::uint64_t offset = 0;
  if (!consume_fields(frame, echoed_time_ns, director_time_ns, offset)) {
    return;
  }
  wan_idle_times_ = consume_wan_times(frame, Duration{director_time_ns});
  last_receive_time_ = read_boot_clock();
  // The shortest round trip bounds the error of the origin by half of itself.
  const Duration round_trip = last_receive_time_ - Duration{echoed_time_ns};
  if (state_.log_offset == 0 && echoed_time_ns != 0 && round_trip < min_round_trip_) {
    min_round_trip_ = round_trip;
    origin_ = last_receive_time_ - round_trip / 2 - Duration{director_time_ns};
  }
  if (min_round_trip_ != Duration::max() && offset <= state_.log_offset &&
      offset + frame.size() > state_.log_offset) {
    undecoded_log_ += frame.substr(state_.log_offset - offset);
    state_.log_offset = offset + frame.size();
  }
}

Result<> ControlSubscriber::send_heartbeat(const ArmCounts& arms) {
  const Duration now = read_boot_clock();
  state_.arms = arms;
  if (now - last_send_time_ >= kHeartbeatInterval / 2) {
    send_state();
  }
  if (state_.status == SubscriberStatus::kRunning && now - last_receive_time_ > kDirectorTimeout) {
    return Error{fmt::format("the director at {} has not answered for {} s",
                             format_endpoint(director_), kDirectorTimeout / 1s)};
  }
  return {};
}

void ControlSubscriber::add_wan_usage(const WanQueueTimes& usage) {
  unsent_wan_usage_.resize(usage.size());
  std::ranges::transform(usage, unsent_wan_usage_, unsent_wan_usage_.begin(), std::plus{});
}

void ControlSubscriber::report_status(SubscriberStatus status) {
  // The process may exit next, so there is no retransmission later.
  constexpr int kCopyCount = 3;
  state_.status = status;
  for (int copy = 0; copy < kCopyCount; ++copy) {
    send_state();
  }
}

void ControlSubscriber::send_state() {
  last_send_time_ = read_boot_clock();
  std::string frame;
  append_fields(frame, subscriber_id_, state_.incarnation, last_send_time_.count(),
                state_.log_offset, static_cast<std::uint8_t>(state_.status),
                state_.arms.powered_count, state_.arms.cloud_count, state_.arms.placed_item_count);
  move_wan_times(unsent_wan_usage_, frame);
  socket_->send_frame(director_, frame);
}

}  // namespace fleetbrain::sim
