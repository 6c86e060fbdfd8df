#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "support/common/datagram.h"
#include "support/common/file.h"
#include "support/net/arrival_clock.h"
#include "support/net/local_address_table.h"

namespace fleetbrain {

struct ReceivedDatagram {
  BrainTime arrival_time;
  Endpoint source;
  std::string_view packet;
};

// A non-blocking UDP socket that receives and sends in batches. Not thread-safe.
class DatagramSocket final : public DatagramSink {
 public:
  static constexpr std::size_t kBatchSize = 32;

  static Result<std::unique_ptr<DatagramSocket>> open_socket(const Endpoint& endpoint);
  explicit DatagramSocket(FileDescriptor descriptor);

  // Opens a second socket on the same port. From then on it receives the packets of `min_bytes` to
  // `max_bytes`, and this socket receives all others. Call it at most once, and never use the two
  // sockets concurrently.
  Result<std::unique_ptr<DatagramSocket>> split_by_size(std::uint32_t min_bytes,
                                                        std::uint32_t max_bytes);

  // Fewer than kBatchSize results mean that the socket is empty. They are valid until the next
  // call. A packet above kMaxPacketBytes is returned empty.
  std::span<const ReceivedDatagram> receive_batch();
  // Queues the packet until flush_batch, or until the batch is full.
  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void flush_batch();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] Endpoint get_endpoint() const;

 private:
  struct Slot {
    SocketAddress address;
    iovec vector;
    alignas(
        cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + kLocalAddressControlBytes> control;
    std::array<char, kMaxPacketBytes> packet;
  };
  struct Batch {
    std::array<mmsghdr, kBatchSize> headers{};
    std::array<Slot, kBatchSize> slots{};
    std::size_t size = 0;
  };

  FileDescriptor descriptor_;
  Batch input_;
  Batch output_;
  std::array<ReceivedDatagram, kBatchSize> received_;
  ArrivalClock arrival_clock_;
  // Shared by the two sockets of a port.
  std::shared_ptr<LocalAddressTable> local_addresses_ = std::make_shared<LocalAddressTable>();
  BrainTime empty_time_ = read_brain_clock();
};

}  // namespace fleetbrain
