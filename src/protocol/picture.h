#pragma once

#include <cstddef>
#include <memory>

namespace fleetbrain {

// The reconstruction of all video tensors of one request, to which later frames can refer. Each
// codec derives its own type. It is immutable, and the request's sequence identifies it.
class Picture {
 public:
  virtual ~Picture() = default;
  // The memory that it occupies.
  [[nodiscard]] virtual std::size_t get_byte_count() const = 0;
};

using SharedPicture = std::shared_ptr<const Picture>;

}  // namespace fleetbrain
