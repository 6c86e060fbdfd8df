#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <variant>

#include "support/common/endpoint.h"

namespace fleetbrain {

inline constexpr std::size_t kLocalAddressControlBytes = CMSG_SPACE(sizeof(in6_pktinfo));

// If `endpoint` is a wildcard address, makes the unbound UDP socket report each packet's
// destination, and makes [::] accept IPv4 whatever net.ipv6.bindv6only is. Returns false on error.
bool request_local_addresses(int descriptor, const Endpoint& endpoint);

// The local address that each peer last sent to. A socket on a wildcard address would otherwise
// reply from the address that the route prefers; firewalls drop such a reply, and a robot takes it
// for another brain's. The table stays empty for a socket on a specific address. Thread-safe.
class LocalAddressTable {
 public:
  void record_packet(const Endpoint& source, msghdr& header);
  // `header.msg_control` must have a capacity of kLocalAddressControlBytes.
  void set_source_address(const Endpoint& destination, msghdr& header);

 private:
  using Address = std::variant<in_addr, in6_addr>;
  // Peers are divided among stripes, so that threads rarely wait for each other.
  struct Stripe {
    std::mutex mutex;
    std::map<Endpoint, Address> addresses;
  };

  Stripe& get_stripe(const Endpoint& peer);
  void record_address(const Endpoint& peer, const Address& address);

  std::atomic<bool> is_empty_ = true;
  std::array<Stripe, 256> stripes_;
};

}  // namespace fleetbrain
