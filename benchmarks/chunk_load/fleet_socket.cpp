#include "fleet_socket.h"

#include "support/common/control_message.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kFirstArmAddress = 0x7F010000;  // 127.1.0.0
constexpr int kBufferBytes = 8 << 20;

}  // namespace

Result<std::unique_ptr<FleetSocket>> FleetSocket::open_socket(const Endpoint& brain) {
  auto result = std::make_unique<FleetSocket>();
  const int descriptor = result->descriptor_.get();
  if (setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, "lo", sizeof("lo")) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof(kBufferBytes)) != 0) {
    return make_system_error("cannot open a UDP socket on the loopback device");
  }
  result->brain_ = to_socket_address(brain);
  Batch& input = result->input_;
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    input.vectors[index] = {input.buffers[index].data(), input.buffers[index].size()};
    input.headers[index].msg_hdr = {.msg_iov = &input.vectors[index], .msg_iovlen = 1};
  }
  return result;
}

void FleetSocket::send_packet(RobotId robot_id, std::string_view packet) {
  const unsigned index = output_count_++;
  PacketBuffer& buffer = output_.buffers[index];
  output_.vectors[index] = {buffer.data(), packet.copy(buffer.data(), buffer.size())};
  msghdr& header = output_.headers[index].msg_hdr;
  header = {.msg_name = brain_.get_pointer(),
            .msg_namelen = brain_.size,
            .msg_iov = &output_.vectors[index],
            .msg_iovlen = 1,
            .msg_control = controls_[index].bytes.data()};
  append_control_message(header, IPPROTO_IP, IP_PKTINFO,
                         in_pktinfo{.ipi_spec_dst = {htonl(kFirstArmAddress + robot_id.value)}});
  if (output_count_ == kBatchSize) {
    flush_batch();
  }
}

void FleetSocket::flush_batch() {
  if (output_count_ > 0) {
    sendmmsg(descriptor_.get(), output_.headers.data(), std::exchange(output_count_, 0), 0);
  }
}

std::span<const std::string_view> FleetSocket::receive_batch() {
  const int count = recvmmsg(descriptor_.get(), input_.headers.data(), kBatchSize, 0, nullptr);
  packets_.clear();
  for (int index = 0; index < count; ++index) {
    packets_.emplace_back(input_.buffers[index].data(), input_.headers[index].msg_len);
  }
  return packets_;
}

}  // namespace fleetbrain
