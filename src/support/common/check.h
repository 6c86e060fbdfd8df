#pragma once

namespace fleetbrain {

// Prints the failed condition and its location to stderr, then aborts.
[[noreturn]] void fail_check(const char* condition, const char* file, int line) noexcept;

}  // namespace fleetbrain

// Always-on assertion of an internal invariant. Never use it on network or user input.
#define CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::fleetbrain::fail_check(#condition, __FILE__, __LINE__))

// Returns the Error of a failed Result from the enclosing function.
#define RETURN_IF_ERROR(expression)                                   \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return checked_result.error();                                  \
    }                                                                 \
  } while (false)
