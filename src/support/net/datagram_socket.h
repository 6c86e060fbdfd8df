#pragma once

#include <linux/filter.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "support/common/file.h"
#include "support/common/send_queue.h"
#include "support/net/arrival_clock.h"
#include "support/net/local_address_table.h"

namespace fleetbrain {

// A non-blocking UDP socket that receives and sends in batches. Not thread-safe.
class DatagramSocket final : public DatagramSink {
 public:
  static constexpr std::size_t kBatchSize = 32;

  static Result<std::unique_ptr<DatagramSocket>> open_socket(const Endpoint& endpoint);
  explicit DatagramSocket(FileDescriptor descriptor);

  // Opens another socket on the same port. Either can reply to the other's packets, and the two can
  // be used concurrently.
  Result<std::unique_ptr<DatagramSocket>> open_sibling();
  // The program chooses among this socket and its siblings; see SO_ATTACH_REUSEPORT_CBPF.
  Result<> attach_steering_program(std::vector<sock_filter> instructions);

  // Reads up to `max_count` <= kBatchSize buffers, each one packet or several that the kernel has
  // coalesced (UDP_GRO). The results are valid until the next call. A packet above kMaxPacketBytes
  // is returned empty.
  std::span<const ReceivedDatagram> receive_batch(std::size_t max_count = kBatchSize);
  // Whether the last receive_batch has reached the end of the socket's queue.
  [[nodiscard]] bool was_emptied() const { return was_emptied_; }
  // Queues the packet until flush_batch, or until the batch is full.
  void send_datagram(const Endpoint& destination, std::string_view packet) override {
    output_.push_packet(destination, packet);
  }
  void flush_batch() { output_.flush_packets(); }
  [[nodiscard]] bool is_blocked() const override { return output_.is_blocked(); }

  [[nodiscard]] int get_receive_buffer_bytes() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] Endpoint get_endpoint() const;

 private:
  static constexpr std::size_t kControlBytes =
      CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int)) + kLocalAddressControlBytes;
  // The largest UDP payload. The extra bytes put the buffers' starts into different cache sets.
  static constexpr std::size_t kBufferBytes = (64 << 10) + 1408;
  using Buffers = std::array<std::array<char, kBufferBytes>, kBatchSize>;

  struct Slot {
    SocketAddress address;
    iovec vector;
    alignas(cmsghdr) std::array<char, kControlBytes> control;
    BrainTime arrival_time;
  };

  void split_buffer(std::size_t slot_index);

  FileDescriptor descriptor_;
  std::array<mmsghdr, kBatchSize> headers_{};
  std::array<Slot, kBatchSize> slots_{};
  // Uninitialized, so that only the pages that packets reach become resident.
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
  std::size_t filled_slot_count_ = kBatchSize;
  bool was_emptied_ = false;
  std::vector<ReceivedDatagram> received_;
  SendQueue output_;
  ArrivalClock arrival_clock_;
  std::shared_ptr<LocalAddressTable> local_addresses_ = std::make_shared<LocalAddressTable>();
  BrainTime empty_time_ = read_brain_clock();
};

}  // namespace fleetbrain
