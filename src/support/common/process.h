#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace fleetbrain {

// Returns a null-terminated array, as exec takes it, that points into `strings`.
std::vector<char*> make_pointer_array(const std::vector<std::string>& strings);

// Returns this process's environment with `overrides` applied. Each entry is "NAME=VALUE".
std::vector<std::string> merge_environment(const std::vector<std::string>& overrides);

// Returns "exit status N" or "signal N (description)" for a status of waitpid().
std::string describe_wait_status(int wait_status);

// Raises the soft limit on open files to the hard limit, which children inherit.
void raise_open_file_limit();

// Returns the soft limit on open files.
std::size_t get_open_file_limit();

// Returns the size of this thread's affinity mask.
unsigned count_usable_cores();

// Sets the calling thread's time slice, which its children inherit; 0 selects the default. Its
// share of the CPU stays the same, but a waking thread with a shorter slice preempts one with a
// longer slice. It has no effect before Linux 6.12.
void set_time_slice(std::chrono::nanoseconds duration);

}  // namespace fleetbrain
