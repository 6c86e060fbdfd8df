#pragma once

#include <functional>
#include <memory>

namespace fleetbrain {

// Owns a file descriptor that only this process may use. A forked child closes its copy before
// fork() returns, whereas O_CLOEXEC takes effect only at an exec.
class ProcessDescriptor {
 public:
  // `open_descriptor` returns a descriptor, or -1 with errno set. No fork() happens during it.
  explicit ProcessDescriptor(const std::function<int()>& open_descriptor);

  explicit operator bool() const noexcept { return get() >= 0; }
  // -1 in a forked child.
  [[nodiscard]] int get() const noexcept { return *descriptor_; }

 private:
  struct Closer {
    void operator()(int* descriptor) const;
  };

  std::unique_ptr<int, Closer> descriptor_;  // Has a stable address for the fork handler.
};

}  // namespace fleetbrain
