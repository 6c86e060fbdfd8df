#include "support/net/datagram_socket.h"

#include <netinet/udp.h>

#include <algorithm>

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
  // Optional: a kernel before 5.0 delivers each packet by itself.
  const int is_enabled = 1;
  setsockopt(descriptor.get(), SOL_UDP, UDP_GRO, &is_enabled, sizeof(is_enabled));
  return std::make_unique<DatagramSocket>(std::move(descriptor));
}

}  // namespace

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open_socket(const Endpoint& endpoint) {
  return bind_socket(endpoint, /*shares_port=*/false);
}

// The first socket was bound without SO_REUSEPORT, so that a port in use is still an error.
Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open_sibling() {
  set_option(descriptor_.get(), SO_REUSEPORT, 1);
  auto sibling = bind_socket(get_endpoint(), /*shares_port=*/true);
  if (sibling) {
    (*sibling)->local_addresses_ = local_addresses_;
  }
  return sibling;
}

Result<> DatagramSocket::attach_steering_program(std::vector<sock_filter> instructions) {
  const sock_fprog program{static_cast<std::uint16_t>(instructions.size()), instructions.data()};
  if (setsockopt(descriptor_.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof(program)) != 0) {
    return make_system_error("cannot attach the packet steering program");
  }
  return {};
}

DatagramSocket::DatagramSocket(FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)),
      output_(descriptor_.get(), [this](const Endpoint& destination, msghdr& header) {
        local_addresses_->set_source_address(destination, header);
      }) {}

std::span<const ReceivedDatagram> DatagramSocket::receive_batch(std::size_t max_count) {
  // The kernel has modified only the headers that the last call filled.
  for (std::size_t index = 0; index < filled_slot_count_; ++index) {
    Slot& slot = slots_[index];
    slot.vector = {(*buffers_)[index].data(), kBufferBytes};
    headers_[index].msg_hdr = {.msg_name = slot.address.get_pointer(),
                               .msg_namelen = sizeof(slot.address.storage),
                               .msg_iov = &slot.vector,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }
  // Read before the call, so that it is a lower bound even if the process is paused after it.
  const BrainTime start_time = read_brain_clock();
  filled_slot_count_ = std::max(0, recvmmsg(descriptor_.get(), headers_.data(),
                                            static_cast<unsigned>(max_count), 0, nullptr));
  was_emptied_ = filled_slot_count_ < max_count;
  const BrainTime now = read_brain_clock();
  for (std::size_t index = filled_slot_count_; index-- > 0;) {
    slots_[index].arrival_time =
        arrival_clock_.convert_timestamp(get_timestamp(headers_[index].msg_hdr), empty_time_, now);
  }
  received_.clear();
  for (std::size_t index = 0; index < filled_slot_count_; ++index) {
    split_buffer(index);
  }
  if (was_emptied()) {
    empty_time_ = start_time;
  }
  return received_;
}

void DatagramSocket::split_buffer(std::size_t slot_index) {
  msghdr& header = headers_[slot_index].msg_hdr;
  const Slot& slot = slots_[slot_index];
  const Endpoint source = to_endpoint(*slot.address.get_pointer());
  local_addresses_->record_packet(source, header);
  std::string_view bytes((*buffers_)[slot_index].data(), headers_[slot_index].msg_len);
  const int segment_bytes = find_control_message<int>(header, SOL_UDP, UDP_GRO).value_or(0);
  do {
    const std::string_view packet = segment_bytes > 0 ? bytes.substr(0, segment_bytes) : bytes;
    bytes.remove_prefix(packet.size());
    received_.push_back(
        {slot.arrival_time, source, packet.size() <= kMaxPacketBytes ? packet : ""});
  } while (!bytes.empty());
}

int DatagramSocket::get_receive_buffer_bytes() const {
  int byte_count = 0;
  socklen_t size = sizeof(byte_count);
  CHECK(getsockopt(descriptor_.get(), SOL_SOCKET, SO_RCVBUF, &byte_count, &size) == 0);
  return byte_count;
}

Endpoint DatagramSocket::get_endpoint() const {
  SocketAddress address;
  CHECK(getsockname(descriptor_.get(), address.get_pointer(), &address.size) == 0);
  return to_endpoint(*address.get_pointer());
}

}  // namespace fleetbrain
