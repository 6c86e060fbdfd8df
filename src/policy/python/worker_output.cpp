#include "policy/python/worker_output.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>

#include "fleetbrain/time.h"

namespace fleetbrain {
namespace {

constexpr Duration kCollectionTime = 1s;
constexpr std::size_t kMaxTextBytes = 32 << 10;

// Returns false at the end of the stream. A negative `timeout_ms` waits without a limit.
bool append_output(int descriptor, int stop_descriptor, int timeout_ms, std::string& text) {
  std::array<pollfd, 2> entries{{{descriptor, POLLIN}, {stop_descriptor, 0}}};
  poll(entries.data(), entries.size(), timeout_ms);
  if (entries[0].revents == 0) {
    return entries[1].revents == 0;
  }
  std::array<char, 8192> buffer{};
  const ssize_t size = read(descriptor, buffer.data(), buffer.size());
  if (size <= 0) {
    return size < 0 && errno == EINTR;
  }
  text.append(buffer.data(), size);
  if (text.size() > kMaxTextBytes) {
    text.replace(0, text.size() - kMaxTextBytes + 3, "...");
  }
  return true;
}

}  // namespace

void forward_output(int descriptor, int stop_descriptor, const OutputHandler& handle_output) {
  for (bool is_open = true; is_open;) {
    std::string text;
    is_open = append_output(descriptor, stop_descriptor, -1, text);
    const BrainTime deadline = read_brain_clock() + kCollectionTime;
    for (BrainTime now = read_brain_clock(); is_open && now < deadline; now = read_brain_clock()) {
      is_open = append_output(descriptor, stop_descriptor,
                              static_cast<int>((deadline - now) / 1ms) + 1, text);
    }
    if (!text.empty()) {
      handle_output(text);
    }
  }
}

}  // namespace fleetbrain
