#pragma once

#include "fleetbrain/result.h"
#include "fleetbrain/tensor.h"

namespace fleetbrain {

// Each scan is a pass over the image. libjpeg's progressive mode writes at most 14.
inline constexpr int kMaxJpegScanCount = 20;

// Converts a tensor of kJpeg to kUint8. Allocates the size of the tensor's shape, which the caller
// must limit. Fails for a file that is corrupt, lacks pixels, has another size, uses arithmetic
// coding or has more than kMaxJpegScanCount scans.
Result<> decompress_image(const Tensor& jpeg, Tensor& output);

}  // namespace fleetbrain
