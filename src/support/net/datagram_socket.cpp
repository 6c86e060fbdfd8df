#include "support/net/datagram_socket.h"

#include <linux/filter.h>

#include <algorithm>
#include <cstring>

#include "support/common/check.h"
#include "support/common/control_message.h"
#include "support/common/timespec.h"

namespace fleetbrain {
namespace {

// A limit, not an allocation. It holds the requests of 5,000 robots for 100 ms, or a burst of
// camera frames.
constexpr int kSocketBufferBytes = 8 << 20;

bool set_option(int descriptor, int option, int value) {
  return setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof(value)) == 0;
}

Duration get_timestamp(msghdr& header) {
  const auto time =
      find_control_message<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS).value_or(timespec{});
  return to_duration(time);
}

Result<std::unique_ptr<DatagramSocket>> bind_socket(const Endpoint& endpoint, bool shares_port) {
  const SocketAddress address = to_socket_address(endpoint);
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // The kernel caps the buffers at net.core.rmem_max and net.core.wmem_max.
  if (!descriptor || !set_option(descriptor.get(), SO_RCVBUF, kSocketBufferBytes) ||
      !set_option(descriptor.get(), SO_SNDBUF, kSocketBufferBytes) ||
      !set_option(descriptor.get(), SO_TIMESTAMPNS, 1) ||
      !set_option(descriptor.get(), SO_REUSEPORT, shares_port ? 1 : 0) ||
      !request_local_addresses(descriptor.get(), endpoint) ||
      bind(descriptor.get(), address.get_pointer(), address.size) != 0) {
    return make_system_error("cannot listen on UDP " + format_endpoint(endpoint));
  }
  return std::make_unique<DatagramSocket>(std::move(descriptor));
}

}  // namespace

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open_socket(const Endpoint& endpoint) {
  return bind_socket(endpoint, /*shares_port=*/false);
}

// The first socket was bound without SO_REUSEPORT, so that a port in use is still an error.
Result<std::unique_ptr<DatagramSocket>> DatagramSocket::split_by_size(std::uint32_t min_bytes,
                                                                      std::uint32_t max_bytes) {
  set_option(descriptor_.get(), SO_REUSEPORT, 1);
  auto second_socket = bind_socket(get_endpoint(), /*shares_port=*/true);
  RETURN_IF_ERROR(second_socket);
  (*second_socket)->local_addresses_ = local_addresses_;
  // The program sees the UDP payload, and returns a socket's index in the order of binding.
  std::array<sock_filter, 5> instructions = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, min_bytes, 0, 2),
       BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, max_bytes, 1, 0), BPF_STMT(BPF_RET | BPF_K, 1),
       BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(descriptor_.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof(program)) != 0) {
    return make_system_error("cannot steer packets by size");
  }
  return second_socket;
}

DatagramSocket::DatagramSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {
  input_.size = kBatchSize;
}

std::span<const ReceivedDatagram> DatagramSocket::receive_batch() {
  // The kernel has modified only the headers that the last call filled.
  for (std::size_t index = 0; index < input_.size; ++index) {
    Slot& slot = input_.slots[index];
    slot.vector = {slot.packet.data(), slot.packet.size()};
    input_.headers[index].msg_hdr = {.msg_name = slot.address.get_pointer(),
                                     .msg_namelen = sizeof(slot.address.storage),
                                     .msg_iov = &slot.vector,
                                     .msg_iovlen = 1,
                                     .msg_control = slot.control.data(),
                                     .msg_controllen = slot.control.size()};
  }
  // Read before the call, so that it is a lower bound even if the process is paused after it.
  const BrainTime start_time = read_brain_clock();
  input_.size =
      std::max(0, recvmmsg(descriptor_.get(), input_.headers.data(), kBatchSize, 0, nullptr));
  const BrainTime now = read_brain_clock();
  for (std::size_t index = input_.size; index-- > 0;) {
    mmsghdr& header = input_.headers[index];
    const Slot& slot = input_.slots[index];
    const bool is_truncated = (header.msg_hdr.msg_flags & MSG_TRUNC) != 0;
    received_[index] = {
        arrival_clock_.convert_timestamp(get_timestamp(header.msg_hdr), empty_time_, now),
        to_endpoint(*slot.address.get_pointer()),
        {slot.packet.data(), is_truncated ? 0 : header.msg_len}};
    local_addresses_->record_packet(received_[index].source, header.msg_hdr);
  }
  if (input_.size < kBatchSize) {
    empty_time_ = start_time;
  }
  return {received_.data(), input_.size};
}

void DatagramSocket::send_datagram(const Endpoint& destination, std::string_view packet) {
  CHECK(packet.size() <= kMaxPacketBytes);
  Slot& slot = output_.slots[output_.size];
  // Linux accepts an AF_INET destination on a dual-stack socket.
  slot.address = to_socket_address(destination);
  std::memcpy(slot.packet.data(), packet.data(), packet.size());
  slot.vector = {slot.packet.data(), packet.size()};
  output_.headers[output_.size].msg_hdr = {.msg_name = slot.address.get_pointer(),
                                           .msg_namelen = slot.address.size,
                                           .msg_iov = &slot.vector,
                                           .msg_iovlen = 1,
                                           .msg_control = slot.control.data()};
  local_addresses_->set_source_address(destination, output_.headers[output_.size].msg_hdr);
  if (++output_.size == kBatchSize) {
    flush_batch();
  }
}

void DatagramSocket::flush_batch() {
  for (std::size_t index = 0; index < output_.size;) {
    const int sent_count = sendmmsg(descriptor_.get(), &output_.headers[index],
                                    static_cast<unsigned>(output_.size - index), 0);
    // An error belongs to the first unsent packet, which is skipped.
    index += std::max(sent_count, 1);
  }
  output_.size = 0;
}

Endpoint DatagramSocket::get_endpoint() const {
  SocketAddress address;
  CHECK(getsockname(descriptor_.get(), address.get_pointer(), &address.size) == 0);
  return to_endpoint(*address.get_pointer());
}

}  // namespace fleetbrain
