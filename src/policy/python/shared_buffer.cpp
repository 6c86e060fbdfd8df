#include "policy/python/shared_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

namespace fleetbrain {

Result<std::unique_ptr<SharedBuffer>> SharedBuffer::create_buffer(std::size_t byte_count) {
  const std::string context = "cannot share " + std::to_string(byte_count) + " bytes";
  // ftruncate would raise SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && byte_count > limit.rlim_cur) {
    return Error{context + ": RLIMIT_FSIZE is " + std::to_string(limit.rlim_cur)};
  }
  FileDescriptor file(memfd_create("fleetbrain-batch", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // Without the seals, a process that truncates the file would end this one with SIGBUS.
  if (!file || ftruncate(file.get(), static_cast<off_t>(byte_count)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error(context);
  }
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(context);
  }
  return std::make_unique<SharedBuffer>(std::move(file),
                                        std::span(static_cast<char*>(address), byte_count));
}

SharedBuffer::~SharedBuffer() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace fleetbrain
