#include "support/net/datagram_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace fleetbrain {
namespace {

constexpr Duration kWallOffset = 1'800'000'000s;

// Converts a packet that arrived at `arrival`, with the socket empty 5 ms before.
Duration convert_arrival(ArrivalClock& clock, Duration wall_offset, Duration arrival,
                         Duration now) {
  return clock.convert_timestamp(arrival + wall_offset, BrainTime{arrival - 5ms}, BrainTime{now})
      .time_since_epoch();
}

TEST(ArrivalClockTest, ReportsTheAgeOfPacketsAfterAPause) {
  ArrivalClock clock;
  convert_arrival(clock, kWallOffset, 10s, 10s + 1ms);
  convert_arrival(clock, kWallOffset, 11s, 11s + 20us);
  EXPECT_EQ(convert_arrival(clock, kWallOffset, 12s, 14s), 12s + 20us);
}

TEST(ArrivalClockTest, FollowsAStepOfTheWallClock) {
  for (const Duration step : {Duration{-3600s}, Duration{-50ms}, Duration{50ms}, Duration{3600s}}) {
    ArrivalClock clock;
    convert_arrival(clock, kWallOffset, 10s, 10s + 20us);
    EXPECT_EQ(convert_arrival(clock, kWallOffset + step, 11s, 11s + 30us), 11s + 30us);
    EXPECT_EQ(convert_arrival(clock, kWallOffset + step, 12s, 14s), 12s + 30us);
  }
}

// Returns the source of the next packet.
Endpoint wait_for_source(DatagramSocket& socket) {
  pollfd readable{.fd = socket.get_descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&readable, 1, 30'000), 1);
  const auto datagrams = socket.receive_batch();
  return datagrams.empty() ? Endpoint{} : datagrams.front().source;
}

class DatagramSocketTest : public testing::Test {
 protected:
  std::vector<std::string> receive_packets(std::size_t count) {
    std::vector<std::string> packets;
    pollfd readable{.fd = receiver->get_descriptor(), .events = POLLIN};
    while (packets.size() < count && poll(&readable, 1, 30'000) == 1) {
      for (const ReceivedDatagram& datagram : receiver->receive_batch()) {
        EXPECT_EQ(datagram.source, sender->get_endpoint());
        EXPECT_LE(datagram.arrival_time, read_brain_clock());
        packets.emplace_back(datagram.packet);
      }
    }
    return packets;
  }

  Endpoint loopback = make_ipv4_endpoint(INADDR_LOOPBACK, 0);
  std::unique_ptr<DatagramSocket> sender = *DatagramSocket::open_socket(loopback);
  std::unique_ptr<DatagramSocket> receiver = *DatagramSocket::open_socket(loopback);
};

TEST_F(DatagramSocketTest, DeliversSeveralBatchesAndSkipsAnUnsendablePacket) {
  std::vector<std::string> expected_packets;
  sender->send_datagram(loopback, "port 0 is not a valid destination");
  for (std::size_t index = 0; index < DatagramSocket::kBatchSize + 3; ++index) {
    expected_packets.emplace_back(kMaxPacketBytes - index, static_cast<char>(index));
    sender->send_datagram(receiver->get_endpoint(), expected_packets.back());
  }
  sender->flush_batch();
  EXPECT_EQ(receive_packets(expected_packets.size()), expected_packets);
}

TEST_F(DatagramSocketTest, ReturnsAnOversizedPacketEmpty) {
  const std::string packet(kMaxPacketBytes + 1, 'x');
  const SocketAddress address = to_socket_address(receiver->get_endpoint());
  sendto(sender->get_descriptor(), packet.data(), packet.size(), 0, address.get_pointer(),
         address.size);
  EXPECT_EQ(receive_packets(1), std::vector<std::string>{""});
}

TEST_F(DatagramSocketTest, WildcardSocketRepliesFromTheAddressThatTheRequestWasSentTo) {
  for (const Endpoint& wildcard : {make_ipv4_endpoint(INADDR_ANY, 0), Endpoint{}}) {
    const auto server = DatagramSocket::open_socket(wildcard);
    if (!server && !is_ipv4(wildcard)) {
      GTEST_SKIP() << server.error().message;
    }
    const auto second_socket = *(*server)->open_sibling();
    ASSERT_TRUE((*server)->attach_steering_program({BPF_STMT(BPF_RET | BPF_K, 1)}));
    const Endpoint address =
        make_ipv4_endpoint(INADDR_LOOPBACK + 1, (*server)->get_endpoint().port);
    sender->send_datagram(address, "request");
    sender->flush_batch();
    (*server)->send_datagram(wait_for_source(*second_socket), "reply");
    (*server)->flush_batch();
    EXPECT_EQ(format_endpoint(wait_for_source(*sender)), format_endpoint(address));
  }
}

TEST_F(DatagramSocketTest, RefusesAnAddressInUse) {
  EXPECT_FALSE(DatagramSocket::open_socket(receiver->get_endpoint()));
}

}  // namespace
}  // namespace fleetbrain
