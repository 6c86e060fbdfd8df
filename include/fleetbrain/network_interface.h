#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "fleetbrain/time.h"

namespace fleetbrain {

inline constexpr std::size_t kMaxInterfaceCount = 4;
// A lower budget carries no pick, and is probably meant in megabytes.
inline constexpr std::uint64_t kMinBudgetBytesPerDay = 100'000;

// One way from the robot to its brains; see docs/guides/second_radio.md.
struct NetworkInterface {
  // As `ip link` shows it. The interface may be absent or down at any time.
  std::string name;
  // On a metered interface, an idle robot sends its smallest requests at its lowest rate.
  bool is_metered = false;
  // Only with is_metered. It counts IP packets in both directions, is full at the start, and
  // refills continuously. Below half of it a working robot yields size and then rate, and an
  // exhausted interface sends nothing.
  std::optional<std::uint64_t> budget_bytes_per_day{};
};

enum class InterfaceState : std::uint8_t {
  kActive,     // Carries the requests and the ledger calls.
  kReady,      // A brain answers its probes.
  kSilent,     // No brain does.
  kExhausted,  // Its byte budget is spent.
};

struct InterfaceStatus {
  std::string name;
  InterfaceState state = InterfaceState::kSilent;
  Duration round_trip{};         // The recent minimum; 0 if unknown.
  std::uint64_t byte_count = 0;  // Of IP packets in both directions, since the start.
  std::optional<std::uint64_t> remaining_budget_bytes{};
  // Why the operating system cannot use the interface; otherwise empty.
  std::string error{};
};

}  // namespace fleetbrain
