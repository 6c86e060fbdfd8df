#include "support/net/local_address_table.h"

#include "support/common/control_message.h"

namespace fleetbrain {
namespace {

// A full stripe is cleared, and each peer's next packet restores its entry.
constexpr std::size_t kMaxStripePeerCount = 1 << 10;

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

LocalAddressTable::Stripe& LocalAddressTable::get_stripe(const Endpoint& peer) {
  const std::string_view address(reinterpret_cast<const char*>(peer.address.data()),
                                 peer.address.size());
  return stripes_[(std::hash<std::string_view>{}(address) + peer.port) % stripes_.size()];
}

void LocalAddressTable::record_address(const Endpoint& peer, const Address& address) {
  if (is_empty_) {
    is_empty_ = false;
  }
  Stripe& stripe = get_stripe(peer);
  const std::lock_guard lock(stripe.mutex);
  if (stripe.addresses.size() == kMaxStripePeerCount) {
    stripe.addresses.clear();
  }
  stripe.addresses[peer] = address;
}

void LocalAddressTable::record_packet(const Endpoint& source, msghdr& header) {
  if (const auto ipv4 = find_control_message<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
    record_address(source, ipv4->ipi_spec_dst);
  } else if (const auto ipv6 =
                 find_control_message<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO)) {
    record_address(source, ipv6->ipi6_addr);
  }
}

void LocalAddressTable::set_source_address(const Endpoint& destination, msghdr& header) {
  if (is_empty_) {
    return;
  }
  Stripe& stripe = get_stripe(destination);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.addresses.find(destination);
  if (entry == stripe.addresses.end()) {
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
