#pragma once

#include <cstddef>
#include <string_view>

namespace fleetbrain {

inline constexpr std::size_t kMaxOutcomeReasonBytes = 64;
inline constexpr std::size_t kMaxOutcomeResultBytes = 256;

// What the warehouse system learns about an outcome. Both are optional, and are copied.
struct OutcomeDetails {
  [[nodiscard]] bool is_valid() const noexcept {
    return reason.size() <= kMaxOutcomeReasonBytes && result.size() <= kMaxOutcomeResultBytes;
  }

  std::string_view reason;  // Such as "short_pick".
  std::string_view result;  // JSON, such as {"quantity":2}. Other text becomes a JSON string.
};

}  // namespace fleetbrain
