#include "support/net/local_address_table.h"

#include "support/common/control_message.h"

namespace fleetbrain {
namespace {

// A full table is cleared, and each peer's next packet restores its entry.
constexpr std::size_t kMaxPeerCount = 1 << 17;

}  // namespace

bool request_local_addresses(int descriptor, const Endpoint& endpoint) {
  const auto set_option = [descriptor](int level, int option, int value) {
    return setsockopt(descriptor, level, option, &value, sizeof(value)) == 0;
  };
  if (endpoint == make_ipv4_endpoint(INADDR_ANY, endpoint.port)) {
    return set_option(IPPROTO_IP, IP_PKTINFO, 1);
  }
  // IPV6_PKTINFO carries the address of an IPv4 packet in its mapped form.
  return endpoint != Endpoint{.port = endpoint.port} ||
         (set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0) &&
          set_option(IPPROTO_IPV6, IPV6_RECVPKTINFO, 1));
}

void LocalAddressTable::clear_if_full() {
  if (addresses_.size() == kMaxPeerCount) {
    addresses_.clear();
  }
}

void LocalAddressTable::copy_address(const LocalAddressTable& other, const Endpoint& peer) {
  if (const auto entry = other.addresses_.find(peer); entry != other.addresses_.end()) {
    clear_if_full();
    addresses_[peer] = entry->second;
  }
}

void LocalAddressTable::record_packet(const Endpoint& source, msghdr& header) {
  clear_if_full();
  if (const auto ipv4 = find_control_message<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
    addresses_[source] = ipv4->ipi_spec_dst;
  } else if (const auto ipv6 =
                 find_control_message<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO)) {
    addresses_[source] = ipv6->ipi6_addr;
  }
}

void LocalAddressTable::set_source_address(const Endpoint& destination, msghdr& header) const {
  const auto entry = addresses_.find(destination);
  if (entry == addresses_.end()) {
    return;
  }
  if (const auto* ipv4 = std::get_if<in_addr>(&entry->second)) {
    append_control_message(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = *ipv4});
  } else {
    append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO,
                           in6_pktinfo{.ipi6_addr = std::get<in6_addr>(entry->second)});
  }
}

}  // namespace fleetbrain
