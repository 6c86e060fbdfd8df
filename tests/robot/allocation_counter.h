#pragma once

#include <cstddef>

namespace fleetbrain {

// The calling thread's calls of operator new so far. Linking allocation_counter.cpp replaces it.
std::size_t get_allocation_count();

}  // namespace fleetbrain
