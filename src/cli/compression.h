#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fleetbrain {

// Returns one Zstandard frame with a checksum. `zstd -d` reads a concatenation of such frames.
std::string compress_frame(std::string_view content);
// Returns std::nullopt if `frame` is damaged, or its content exceeds 64 MiB.
std::optional<std::string> decompress_frame(std::string_view frame);

}  // namespace fleetbrain
