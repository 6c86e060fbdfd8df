#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/time.h"
#include "protocol/channel_options.h"
#include "protocol/fragment_buffer.h"

namespace fleetbrain {

// The bound on the buffers of one Reassembler: two of the largest messages with their parity.
inline constexpr std::size_t kMaxReassemblyBytes = 5 * kMaxMessageBytes / 2;

// Joins fragments, repairs losses from parity, and asks the sender for what is still missing once
// fragments stop arriving.
class Reassembler {
 public:
  // `sink` must outlive the Reassembler.
  Reassembler(const ChannelOptions& options, FrameSink& sink)
      : requests_resends_(options.requests_resends), sink_(sink) {}

  // Returns the message that `fragment` completes.
  std::optional<FragmentBuffer> add_fragment(Duration now, const Endpoint& source,
                                             const Fragment& fragment);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;
  [[nodiscard]] std::size_t get_buffer_bytes() const;
  // From the first fragment of the most recently completed message to its last.
  [[nodiscard]] Duration get_reassembly_time() const { return reassembly_time_; }

 private:
  struct Reassembly {
    Reassembly(Duration now, const Fragment& fragment);

    std::uint64_t message_id;
    FragmentLayout layout;
    FragmentBuffer buffer;
    // For each group, how many more of its fragments, data or parity, complete it.
    std::vector<std::uint16_t> deficits;
    std::size_t total_deficit;
    Endpoint source;
    Duration first_arrival = Duration::max();
    Duration last_arrival;
    Duration progress_time;  // Of the next report of progress.
    Duration max_arrival_gap{};
    Duration deadline{};
    std::uint16_t max_index = 0;
    int request_count = 0;
  };

  Reassembly* find_reassembly(Duration now, const Fragment& fragment);
  FragmentBuffer finish_reassembly(Reassembly& reassembly);
  void send_resend_frame(const Reassembly& reassembly, std::string_view bitmap);
  void request_resend(Duration now, Reassembly& reassembly);
  void schedule_deadline(Duration now, Reassembly& reassembly) const;
  [[nodiscard]] bool can_request_resend(const Reassembly& reassembly) const;
  [[nodiscard]] bool is_finished(std::uint64_t message_id) const;
  void mark_finished(std::uint64_t message_id);

  bool requests_resends_;
  FrameSink& sink_;
  std::vector<Reassembly> reassemblies_;
  Duration reassembly_time_{};
  // Moving average of a message's longest pause between fragments.
  Duration arrival_gap_ = 5ms;
  // Bit i is set if message newest_finished_id_ - i has been delivered.
  std::bitset<64> finished_ids_;
  std::uint64_t newest_finished_id_ = 0;
};

}  // namespace fleetbrain
