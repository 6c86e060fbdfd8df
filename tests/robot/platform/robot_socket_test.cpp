#include "robot/platform/robot_socket.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

// A RobotSocket and a peer on loopback.
class RobotSocketTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const auto& [peer, endpoint] :
         {std::pair{&peer_, &peer_endpoint_}, std::pair{&silent_peer_, &silent_endpoint_}}) {
      SocketAddress address = to_socket_address(make_ipv4_endpoint(INADDR_LOOPBACK, 0));
      ASSERT_EQ(bind(peer->get(), address.get_pointer(), address.size), 0);
      ASSERT_EQ(getsockname(peer->get(), address.get_pointer(), &address.size), 0);
      *endpoint = to_endpoint(*address.get_pointer());
    }
  }

  // Returns the source port of a packet that is sent at `time`.
  std::uint16_t send_packet(Duration time, bool is_answered = false) {
    socket_.refresh_sockets(RobotTime{time});
    socket_.send_datagram(peer_endpoint_, "request");
    socket_.flush_packets();
    socket_.refresh_sockets(RobotTime{time});
    SocketAddress source;
    EXPECT_EQ(recvfrom(peer_.get(), nullptr, 0, 0, source.get_pointer(), &source.size), 0);
    if (is_answered) {
      EXPECT_EQ(sendto(peer_.get(), "r", 1, 0, source.get_pointer(), source.size), 1);
      socket_.wait_for_input(1min);
      EXPECT_TRUE(socket_.receive_datagram());
    }
    return to_endpoint(*source.get_pointer()).port;
  }

  void send_to_silent_peer(Duration time) {
    socket_.send_datagram(silent_endpoint_, "probe");
    socket_.flush_packets();
    socket_.refresh_sockets(RobotTime{time});
  }

  bool receives_on_port(std::uint16_t port) {
    const SocketAddress address = to_socket_address(make_ipv4_endpoint(INADDR_LOOPBACK, port));
    EXPECT_EQ(sendto(peer_.get(), "r", 1, 0, address.get_pointer(), address.size), 1);
    socket_.wait_for_input(10s);
    return socket_.receive_datagram().has_value();
  }

 private:
  RobotSocket socket_ = *RobotSocket::open_socket();
  ProcessDescriptor peer_{[] { return socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0); }};
  ProcessDescriptor silent_peer_{[] { return socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0); }};
  Endpoint peer_endpoint_;
  Endpoint silent_endpoint_;
};

TEST_F(RobotSocketTest, KeepsAnAnsweredPort) {
  const std::uint16_t port = send_packet(0s, /*is_answered=*/true);
  EXPECT_EQ(send_packet(1h), port);
}

TEST_F(RobotSocketTest, ReplacesAnUnansweredPortWithBackoff) {
  const std::uint16_t first_port = send_packet(0s);
  EXPECT_EQ(send_packet(1999ms), first_port);
  const std::uint16_t second_port = send_packet(2s);
  EXPECT_NE(second_port, first_port);
  EXPECT_EQ(send_packet(5999ms), second_port);
  const std::uint16_t third_port = send_packet(6s, /*is_answered=*/true);
  EXPECT_NE(third_port, second_port);
  EXPECT_EQ(send_packet(60s), third_port);
  EXPECT_NE(send_packet(62s), third_port);
}

TEST_F(RobotSocketTest, ReplacesThePortForOneSilentDestinationThatIsStillInUse) {
  send_to_silent_peer(0s);
  const std::uint16_t first_port = send_packet(0s, /*is_answered=*/true);
  send_to_silent_peer(700ms);
  EXPECT_EQ(send_packet(10s, /*is_answered=*/true), first_port);
  send_to_silent_peer(10s);
  EXPECT_NE(send_packet(10s, /*is_answered=*/true), first_port);
  EXPECT_TRUE(receives_on_port(first_port));
}

TEST(DscpTest, RefusesTheVoiceClassOnlyForFragmentedObservations) {
  EXPECT_TRUE(validate_dscp(45, 30'000));
  EXPECT_TRUE(validate_dscp(46, kMinMtuPacketBytes));
  EXPECT_FALSE(validate_dscp(46, kMinMtuPacketBytes + 1));
}

}  // namespace
}  // namespace fleetbrain
