#include "sim/history/event_codec.h"

#include <algorithm>
#include <boost/mp11.hpp>
#include <limits>
#include <type_traits>

#include "sim/history/history.h"
#include "support/common/bytes.h"

namespace fleetbrain::sim {
namespace {

template <typename T>
using Members = boost::describe::describe_members<T, boost::describe::mod_public>;

// Neighboring robots share a shard, so that a writer with few robots fills few buffers.
constexpr std::uint32_t kRobotsPerGroup = 8;

void append_varint(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    output.push_back(static_cast<char>(value | 0x80));
  }
  output.push_back(static_cast<char>(value));
}

bool consume_varint(std::string_view& input, std::uint64_t& value) {
  value = 0;
  for (unsigned shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(input.front());
    input.remove_prefix(1);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      return true;
    }
  }
  return false;
}

template <typename T>
void append_value(std::string& output, const T& value) {
  if constexpr (std::is_same_v<T, Duration>) {
    append_value(output, value.count());
  } else if constexpr (requires { value.has_value(); }) {
    append_value(output, value.has_value());
    if (value) {
      append_value(output, *value);
    }
  } else if constexpr (std::is_same_v<T, double>) {
    append_fields(output, value);
  } else if constexpr (std::is_same_v<T, std::int64_t>) {
    append_varint(output, static_cast<std::uint64_t>(value) << 1 ^ (value >> 63));
  } else if constexpr (std::is_scalar_v<T>) {
    append_varint(output, static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    append_varint(output, value.size());
    output += value;
  } else if constexpr (requires { value.size(); }) {
    append_varint(output, value.size());
    for (const auto& element : value) {
      append_value(output, element);
    }
  } else {
    boost::mp11::mp_for_each<Members<T>>(
        [&](auto member) { append_value(output, value.*member.pointer); });
  }
}

template <typename T>
bool consume_integer(std::string_view& input, T& value) {
  std::uint64_t bits = 0;
  if (!consume_varint(input, bits)) {
    return false;
  }
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(bits);
    return bits < boost::mp11::mp_size<boost::describe::describe_enumerators<T>>::value;
  } else if constexpr (std::is_same_v<T, Duration>) {
    // The bound, 73 years, keeps sums and differences of a few times from overflowing.
    value = Duration{static_cast<std::int64_t>(bits >> 1 ^ -(bits & 1))};
    return bits >> 62 == 0;
  } else if constexpr (std::is_signed_v<T>) {
    value = static_cast<T>(bits >> 1 ^ -(bits & 1));
    return true;
  } else {
    value = static_cast<T>(bits);
    return bits <= std::uint64_t{std::numeric_limits<T>::max()};
  }
}

template <typename T>
bool consume_value(std::string_view& input, T& value) {
  if constexpr (std::is_same_v<T, double>) {
    return consume_fields(input, value);
  } else if constexpr (requires { value.has_value(); }) {
    bool has_value = false;
    return consume_integer(input, has_value) &&
           (!has_value || consume_value(input, value.emplace()));
  } else if constexpr (std::is_scalar_v<T> || std::is_same_v<T, Duration>) {
    return consume_integer(input, value);
  } else if constexpr (requires { value.size(); }) {
    std::uint64_t size = 0;
    if (!consume_varint(input, size) || size > input.size()) {
      return false;
    }
    if constexpr (std::is_same_v<T, std::string>) {
      value = input.substr(0, size);
      input.remove_prefix(size);
      return true;
    } else {
      if constexpr (requires { value.resize(size); }) {
        value.resize(size);
      }
      return value.size() == size &&
             std::ranges::all_of(value, [&](auto& item) { return consume_value(input, item); });
    }
  } else {
    bool is_valid = true;
    boost::mp11::mp_for_each<Members<T>>(
        [&](auto member) { is_valid = is_valid && consume_value(input, value.*member.pointer); });
    return is_valid;
  }
}

// For an event of a format version in which it had only its first kMemberCount members.
template <std::size_t kMemberCount, typename T>
bool consume_first_members(std::string_view& input, T& event) {
  bool is_valid = true;
  boost::mp11::mp_for_each<boost::mp11::mp_take_c<Members<T>, kMemberCount>>(
      [&](auto member) { is_valid = is_valid && consume_value(input, event.*member.pointer); });
  return is_valid;
}

}  // namespace

void append_event(std::string& output, const Event& event) {
  append_varint(output, event.index());
  std::visit([&](const auto& value) { append_value(output, value); }, event);
}

bool consume_event(std::string_view& input, Event& event, std::uint32_t version) {
  std::uint64_t type = 0;
  if (!consume_varint(input, type) || type >= std::variant_size_v<Event>) {
    return false;
  }
  if (version == 1 && type == boost::mp11::mp_find<Event, RequestEvent>::value) {
    return consume_first_members<7>(input, event.emplace<RequestEvent>());
  }
  if (version <= 2 && type == boost::mp11::mp_find<Event, ReplyEvent>::value) {
    return consume_first_members<7>(input, event.emplace<ReplyEvent>());
  }
  return boost::mp11::mp_with_index<std::variant_size_v<Event>>(
      type, [&](auto index) { return consume_value(input, event.emplace<index>()); });
}

std::uint32_t get_shard(const Event& event) {
  return std::visit(
      []<typename T>(const T& value) {
        if constexpr (requires { value.robot; }) {
          return value.robot / kRobotsPerGroup % kRobotShardCount;
        } else if constexpr (SiteEvent<T>) {
          return kRobotShardCount + value.site % kSiteShardCount;
        } else {
          return kRunShard;
        }
      },
      event);
}

}  // namespace fleetbrain::sim
