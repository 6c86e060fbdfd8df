#include "protocol/reassembler.h"

#include <algorithm>

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxReassemblyCount = 4;
constexpr int kMaxRequestCount = 3;
// Counted from the latest fragment or resend request.
constexpr Duration kReassemblyTimeout = 500ms;
// A pause of this many typical pauses, within these bounds, is taken for a loss.
constexpr int kLossPauseFactor = 3;
constexpr Duration kMinLossPause = 1ms;
constexpr Duration kMaxLossPause = 100ms;
// A repeated request is needless if it comes within a round trip, which costs only its fragments.
constexpr Duration kMinRetryInterval = 20ms;
// Each sender counts up from a random id, so ids this far apart are from different senders.
constexpr std::uint64_t kSenderIdRange = std::uint64_t{1} << 40;

}  // namespace

Reassembler::Reassembly::Reassembly(Duration now, const Fragment& fragment)
    : message_id(fragment.message_id),
      layout(fragment.layout),
      buffer(layout),
      deficits(std::max<std::size_t>(layout.parity_count, 1)),
      total_deficit(layout.data_count),
      last_arrival(now),
      progress_time(now + kProgressInterval) {
  for (std::size_t index = 0; index < layout.data_count; ++index) {
    ++deficits[layout.get_group(index)];
  }
}

std::optional<FragmentBuffer> Reassembler::add_fragment(Duration now, const Endpoint& source,
                                                        const Fragment& fragment) {
  Reassembly* reassembly = find_reassembly(now, fragment);
  if (reassembly == nullptr || reassembly->buffer.has_fragment(fragment.index)) {
    return std::nullopt;
  }
  const FragmentLayout& layout = reassembly->layout;
  reassembly->buffer.add_fragment(fragment.index, fragment.payload);
  reassembly->source = source;
  // After a request, a fragment that fills a hole may be a resent one, whose pause says nothing.
  if (reassembly->request_count == 0 || fragment.index > reassembly->max_index) {
    reassembly->max_arrival_gap =
        std::max(reassembly->max_arrival_gap, now - reassembly->last_arrival);
  }
  reassembly->first_arrival = std::min(reassembly->first_arrival, now);
  reassembly->last_arrival = now;
  reassembly->max_index = std::max(reassembly->max_index, fragment.index);
  schedule_deadline(now, *reassembly);
  if (std::uint16_t& deficit = reassembly->deficits[layout.get_group(fragment.index)];
      deficit > 0) {
    --deficit;
    --reassembly->total_deficit;
  }
  if (reassembly->total_deficit > 0) {
    if (requests_resends_ && now >= reassembly->progress_time) {
      reassembly->progress_time = now + kProgressInterval;
      send_resend_frame(*reassembly, {});
    }
    return std::nullopt;
  }
  reassembly_time_ = now - reassembly->first_arrival;
  return finish_reassembly(*reassembly);
}

void Reassembler::handle_timeout(Duration now) {
  std::erase_if(reassemblies_, [&](const Reassembly& reassembly) {
    return reassembly.deadline <= now && !can_request_resend(reassembly);
  });
  for (Reassembly& reassembly : reassemblies_) {
    if (reassembly.deadline <= now) {
      request_resend(now, reassembly);
    }
  }
}

Duration Reassembler::get_next_deadline() const {
  return reassemblies_.empty()
             ? Duration::max()
             : std::ranges::min_element(reassemblies_, {}, &Reassembly::deadline)->deadline;
}

std::size_t Reassembler::get_buffer_bytes() const {
  std::size_t byte_count = 0;
  for (const Reassembly& reassembly : reassemblies_) {
    byte_count += reassembly.layout.get_buffer_bytes();
  }
  return byte_count;
}

// Starts a reassembly if there is none. Returns nullptr for a fragment that is of no use.
Reassembler::Reassembly* Reassembler::find_reassembly(Duration now, const Fragment& fragment) {
  const auto found = std::ranges::find(reassemblies_, fragment.message_id, &Reassembly::message_id);
  if (found != reassemblies_.end()) {
    return found->layout == fragment.layout ? &*found : nullptr;
  }
  if (is_finished(fragment.message_id)) {
    return nullptr;
  }
  static_assert(kMaxReassemblyBytes > 2 * kMaxMessageBytes + 16 * kMaxPacketBytes,
                "the largest message must fit with groups of one fragment");
  while (reassemblies_.size() == kMaxReassemblyCount ||
         get_buffer_bytes() + fragment.layout.get_buffer_bytes() > kMaxReassemblyBytes) {
    reassemblies_.erase(std::ranges::min_element(reassemblies_, {}, &Reassembly::last_arrival));
  }
  return &reassemblies_.emplace_back(now, fragment);
}

FragmentBuffer Reassembler::finish_reassembly(Reassembly& reassembly) {
  FragmentBuffer message = std::move(reassembly.buffer);
  arrival_gap_ += (reassembly.max_arrival_gap - arrival_gap_) / 8;
  mark_finished(reassembly.message_id);
  reassemblies_.erase(reassemblies_.begin() + (&reassembly - reassemblies_.data()));
  return message;
}

// Asks for every missing fragment of each incomplete group. With the group's parity that is one
// more than it needs, which covers the loss of a resent fragment.
void Reassembler::request_resend(Duration now, Reassembly& reassembly) {
  const FragmentLayout& layout = reassembly.layout;
  std::string bitmap((layout.data_count + 7) / 8, '\0');
  for (std::size_t index = 0; index < layout.data_count; ++index) {
    if (!reassembly.buffer.has_fragment(index) &&
        reassembly.deficits[layout.get_group(index)] > 0) {
      get_mutable_bytes(bitmap)[index / 8] |= static_cast<std::uint8_t>(1U << index % 8);
    }
  }
  send_resend_frame(reassembly, bitmap);
  ++reassembly.request_count;
  schedule_deadline(now, reassembly);
}

void Reassembler::send_resend_frame(const Reassembly& reassembly, std::string_view bitmap) {
  std::string frame;
  append_fields(frame, static_cast<std::uint8_t>(FrameType::kResend), reassembly.message_id);
  sink_.send_frame(reassembly.source, frame.append(bitmap));
}

void Reassembler::schedule_deadline(Duration now, Reassembly& reassembly) const {
  const Duration pause = std::clamp(kLossPauseFactor * arrival_gap_, kMinLossPause, kMaxLossPause);
  if (!can_request_resend(reassembly)) {
    reassembly.deadline = now + kReassemblyTimeout;
  } else {
    reassembly.deadline = now + pause + reassembly.request_count * kMinRetryInterval;
  }
}

bool Reassembler::can_request_resend(const Reassembly& reassembly) const {
  return requests_resends_ && reassembly.request_count < kMaxRequestCount;
}

// Late parity and replayed fragments must not start a reassembly, which could evict a current one.
bool Reassembler::is_finished(std::uint64_t message_id) const {
  const std::uint64_t age = newest_finished_id_ - message_id;
  return finished_ids_.any() && age < kSenderIdRange &&
         (age >= finished_ids_.size() || finished_ids_[age]);
}

void Reassembler::mark_finished(std::uint64_t message_id) {
  const std::uint64_t age = newest_finished_id_ - message_id;
  if (finished_ids_.any() && age < finished_ids_.size()) {
    finished_ids_.set(age);
    return;
  }
  finished_ids_ <<= std::min<std::uint64_t>(message_id - newest_finished_id_, finished_ids_.size());
  finished_ids_.set(0);
  newest_finished_id_ = message_id;
}

}  // namespace fleetbrain
