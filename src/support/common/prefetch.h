#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>

// Hints that start to load memory into the CPU's cache, and do not wait for it.
namespace fleetbrain {

inline constexpr std::size_t kCacheLineBytes = 64;

// Always inlined: g++ 12 finds that a function with only prefetches has no effect, and drops the
// call.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t byte_count) {
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
  }
  if (byte_count > 0) {
    __builtin_prefetch(bytes + byte_count - 1);
  }
}

// Also takes the lines out of other cores' caches, which a write would otherwise wait for.
[[gnu::always_inline]] inline void prefetch_bytes_for_write(const void* address,
                                                            std::size_t byte_count) {
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < byte_count + kCacheLineBytes - 1;
       offset += kCacheLineBytes) {
    const char* line = bytes + std::min(offset, byte_count - 1);
#ifdef __x86_64__
    // The compiler emits it only with -mprfchw. A CPU without that feature ignores it.
    asm volatile("prefetchw (%0)" : : "r"(line));
#else
    __builtin_prefetch(line, 1);
#endif
  }
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_for_write(const T& object) {
  prefetch_bytes_for_write(&object, sizeof(T));
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T& object) {
  prefetch_bytes(&object, sizeof(T));
}

template <typename Container>
[[gnu::always_inline]] inline void prefetch_elements(const Container& elements) {
  prefetch_bytes(std::data(elements), std::size(elements) * sizeof(*std::data(elements)));
}

}  // namespace fleetbrain
