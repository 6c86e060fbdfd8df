#include "protocol/fragment_sender.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxTransferCount = 4;
// About one Wi-Fi aggregate, and a fifth of a default socket buffer.
constexpr int kMaxBurstPacketCount = 32;
// At a low pacing rate, a receiver would take a longer pause for a loss.
constexpr Duration kMaxBurstInterval = 10ms;
// Bounds the rate of wake-ups.
constexpr Duration kMinBurstInterval = 1ms;

// Random loss would rarely spare so many of the first fragments. `indices` is in ascending order.
bool is_tail_loss(const std::vector<std::uint16_t>& indices, std::size_t data_count) {
  constexpr double kMaxProbability = 0.02;
  return indices.size() > 1 && indices[0] < data_count &&
         std::pow(1 - indices[0] / static_cast<double>(data_count), indices.size()) <
             kMaxProbability;
}

}  // namespace

void FragmentSender::send_message(Duration now, const Endpoint& destination, std::string bytes,
                                  Duration expiry, std::size_t max_packet_bytes) {
  const FragmentLayout layout(static_cast<std::uint32_t>(bytes.size()), options_.parity_group_size,
                              max_packet_bytes);
  bytes.resize(layout.get_buffer_bytes());
  for (std::size_t index = layout.data_count; index < layout.get_fragment_count(); ++index) {
    layout.compute_fragment(
        index, [&](std::size_t other) { return &bytes[other * layout.fragment_bytes]; });
  }
  if (transfers_.size() == kMaxTransferCount) {
    transfers_.erase(std::ranges::min_element(transfers_, {}, &Transfer::message_id));
  }
  // Heavier loss means congestion, which more resends would worsen.
  const std::size_t resend_budget = layout.data_count / 4 + 4;
  const Duration packet_interval =
      std::max(from_seconds(kMinMtuPacketBytes / options_.pacing_bytes_per_s),
               pacing_time_ / static_cast<std::int64_t>(layout.get_fragment_count()));
  transfers_.push_back({next_message_id_++, destination, expiry, layout, std::move(bytes),
                        resend_budget, packet_interval});
  // The paced remains of messages to a previous owner must not delay the first one to its
  // successor.
  if (transfers_.front().destination != destination) {
    std::ranges::stable_partition(
        transfers_, [&](const Transfer& transfer) { return transfer.destination == destination; });
  }
  handle_timeout(now);
}

bool FragmentSender::handle_resend_request(Duration now, std::string_view body) {
  std::uint64_t message_id = 0;
  if (!consume_fields(body, message_id)) {
    return false;
  }
  const auto transfer = std::ranges::find(transfers_, message_id, &Transfer::message_id);
  if (transfer == transfers_.end()) {
    // On a long route, later messages have evicted it. The request still shows a heavy loss.
    std::size_t missing_count = 0;
    for (std::size_t index = 0; index < body.size(); ++index) {
      missing_count += std::popcount(get_bytes(body)[index]);
    }
    truncation_count_ += missing_count > 8 * body.size() / 3 ? 1 : 0;
    return true;
  }
  std::vector<std::uint16_t> indices;
  for (std::size_t index = 0; index < std::min(transfer->sent_count, 8 * body.size()); ++index) {
    if ((get_bytes(body)[index / 8] >> index % 8 & 1) != 0) {
      indices.push_back(static_cast<std::uint16_t>(index));
    }
  }
  // A part of the missing fragments would not complete the message.
  const bool is_repairable = indices.size() <= transfer->resend_budget;
  truncation_count_ += !is_repairable || is_tail_loss(indices, transfer->layout.data_count) ? 1 : 0;
  if (!indices.empty() && is_repairable) {
    transfer->resend_budget -= indices.size();
    transfer->resend_indices = std::move(indices);
    handle_timeout(now);
  }
  return true;
}

void FragmentSender::handle_timeout(Duration now) {
  std::erase_if(transfers_, [&](const Transfer& transfer) { return transfer.expiry < now; });
  std::string frame;
  for (Transfer& transfer : transfers_) {
    const Duration burst_end =
        now + std::min(kMaxBurstPacketCount * transfer.packet_interval,
                       allows_bursts_ ? kMaxBurstInterval : kMinBurstInterval);
    if (transfer.has_unsent_fragment() && sink_.is_blocked()) {
      link_idle_time_ = burst_end;
    }
    while (transfer.has_unsent_fragment() && link_idle_time_ < burst_end) {
      send_next_fragment(now, transfer, frame);
    }
  }
}

Duration FragmentSender::get_next_deadline() const {
  Duration deadline = Duration::max();
  for (const Transfer& transfer : transfers_) {
    deadline = std::min(deadline, transfer.expiry + 1ns);
    if (transfer.has_unsent_fragment()) {
      deadline = std::min(deadline, link_idle_time_);
    }
  }
  return deadline;
}

void FragmentSender::send_next_fragment(Duration now, Transfer& transfer, std::string& frame) {
  std::uint16_t index = 0;
  if (transfer.resend_indices.empty()) {
    index = static_cast<std::uint16_t>(transfer.sent_count++);
  } else {
    index = transfer.resend_indices.back();
    transfer.resend_indices.pop_back();
  }
  const std::size_t size = transfer.layout.fragment_bytes;
  encode_fragment({transfer.message_id, transfer.layout, index,
                   std::string_view(transfer.buffer).substr(index * size, size)},
                  frame);
  sink_.send_frame(transfer.destination, frame);
  link_idle_time_ = std::max(link_idle_time_, now) + transfer.packet_interval;
}

}  // namespace fleetbrain
