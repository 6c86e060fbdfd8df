#include "sim/real/peer_relay.h"

#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "server/peer/peer_frame.h"

namespace fleetbrain::sim {
namespace {

namespace asio = boost::asio;

std::string make_frame(std::uint32_t sender, const std::string& body) {
  std::string frame;
  append_peer_header(frame, {static_cast<std::uint32_t>(body.size()), BrainId{sender}});
  return frame + body;
}

TEST(PeerRelayTest, DelaysAndDropsWholeFramesAndForwardsTheEndOfTheStream) {
  const Endpoint any_port = make_ipv4_endpoint(INADDR_LOOPBACK, 0);
  EventLoop test_loop;
  asio::ip::tcp::acceptor brain(test_loop, to_tcp_endpoint(any_port));
  EventLoop relay_loop;
  PeerRelay relay(relay_loop, {.brain = 9,
                               .brain_endpoint = to_endpoint(*brain.local_endpoint().data()),
                               .delay = 5ms,
                               .route_frame = [](auto from, auto to, std::size_t /*byte_count*/) {
                                 return from == 2 && to == 9 ? std::nullopt
                                                             : std::optional<Duration>(15ms);
                               }});
  ASSERT_TRUE(relay.start_listening(any_port));
  const std::jthread relay_thread([&](const std::stop_token& stop_token) {
    const std::stop_callback stop_callback(stop_token, [&] { relay_loop.stop(); });
    relay_loop.run();
  });

  // Larger than the relay's queue, so that it suspends and resumes reading.
  const std::string large_frame = make_frame(1, std::string(3 << 20, 'x'));
  const Duration start_time = read_boot_clock();
  const std::jthread sender([&] {
    TcpSocket socket(test_loop);
    socket.connect(to_tcp_endpoint(relay.get_endpoint()));
    asio::write(socket, asio::buffer(make_frame(1, "a") + make_frame(2, "lost") + large_frame +
                                     make_frame(3, "b")));
  });
  auto connection = brain.accept();
  std::string received(1, '\0');
  asio::read(connection, asio::buffer(received));
  EXPECT_GE(read_boot_clock() - start_time, 20ms);
  ErrorCode error;
  asio::read(connection, asio::dynamic_buffer(received), error);
  EXPECT_EQ(error, asio::error::eof);
  EXPECT_TRUE(received == make_frame(1, "a") + large_frame + make_frame(3, "b"));
}

}  // namespace
}  // namespace fleetbrain::sim
