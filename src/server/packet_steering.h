#pragma once

#include "brain/request_context.h"
#include "support/net/datagram_socket.h"

namespace fleetbrain {

// In [0, shard_count).
std::size_t get_shard_index(RobotKey key, std::size_t shard_count);

// Makes the kernel divide the packets among `socket` and its siblings. `socket` keeps the urgent
// ones: probes and resend requests. Any other goes to the sibling with the index
// get_shard_index(key, shard_count) % sibling_count, in the order of opening. Both counts are above
// 0. After an error, the previous rule still applies.
Result<> steer_packets(DatagramSocket& socket, std::size_t shard_count, std::size_t sibling_count);

}  // namespace fleetbrain
