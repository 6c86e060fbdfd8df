#pragma once

#include <memory>
#include <span>

#include "support/common/file.h"

namespace fleetbrain {

// Anonymous memory that another process can map through its descriptor, but cannot resize. Pages
// are allocated when they are first written.
class SharedBuffer {
 public:
  // `byte_count` is above 0.
  static Result<std::unique_ptr<SharedBuffer>> create_buffer(std::size_t byte_count);
  SharedBuffer(FileDescriptor file, std::span<char> mapping)
      : file_(std::move(file)), mapping_(mapping) {}
  SharedBuffer(const SharedBuffer&) = delete;
  SharedBuffer& operator=(const SharedBuffer&) = delete;
  ~SharedBuffer();

  [[nodiscard]] std::span<char> get_bytes() const { return mapping_; }
  // Empty on later calls. The mapping does not need it.
  FileDescriptor take_descriptor() { return std::move(file_); }

 private:
  FileDescriptor file_;
  std::span<char> mapping_;
};

}  // namespace fleetbrain
