#pragma once

#include "support/common/prefetch.h"

// Marks a function that an ordinary tick runs. The linker puts these in one range of about 8 KiB.
#define TICK_CODE [[gnu::section("fleetbrain_tick")]]
// The same for a private function with one caller. Position-independent code would not inline it.
#define TICK_INLINE [[gnu::always_inline]] inline

namespace fleetbrain {

// The linker defines these for a section whose name is an identifier.
[[gnu::visibility("hidden")]] extern const char kTickCodeBegin __asm__("__start_fleetbrain_tick");
[[gnu::visibility("hidden")]] extern const char kTickCodeEnd __asm__("__stop_fleetbrain_tick");

// Loads that code into the second-level cache at once, instead of one miss after another.
[[gnu::always_inline]] inline void prefetch_tick_code() {
  prefetch_bytes(&kTickCodeBegin, static_cast<std::size_t>(&kTickCodeEnd - &kTickCodeBegin));
}

}  // namespace fleetbrain
