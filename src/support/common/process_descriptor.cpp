#include "support/common/process_descriptor.h"

#include <pthread.h>
#include <sys/file.h>
#include <unistd.h>

#include <mutex>
#include <utility>
#include <vector>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

struct Registry {
  std::mutex mutex;
  std::vector<int*> descriptors;
};

// Never destroyed, because a runtime can be a static object, and a fork can follow exit().
Registry& get_registry() {
  static Registry& registry = *new Registry;
  return registry;
}

void close_inherited_descriptors() {
  for (int* descriptor : get_registry().descriptors) {
    if (*descriptor >= 0) {
      close(std::exchange(*descriptor, -1));
    }
  }
  get_registry().mutex.unlock();
}

}  // namespace

ProcessDescriptor::ProcessDescriptor(const std::function<int()>& open_descriptor)
    : descriptor_(new int(-1)) {
  Registry& registry = get_registry();
  static const int error_number =
      pthread_atfork([] { get_registry().mutex.lock(); }, [] { get_registry().mutex.unlock(); },
                     close_inherited_descriptors);
  CHECK(error_number == 0);
  const std::lock_guard lock(registry.mutex);
  registry.descriptors.push_back(descriptor_.get());
  *descriptor_ = open_descriptor();
}

void ProcessDescriptor::Closer::operator()(int* descriptor) const {
  const std::unique_ptr<int> owned_descriptor(descriptor);
  const std::lock_guard lock(get_registry().mutex);
  std::erase(get_registry().descriptors, descriptor);
  if (*descriptor >= 0) {
    // A child that has not been scheduled since its fork() still shares the file's lock.
    flock(*descriptor, LOCK_UN);
    close(*descriptor);
  }
}

}  // namespace fleetbrain
