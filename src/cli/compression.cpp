#include "cli/compression.h"

#include <zstd.h>

#include <memory>

#include "support/common/check.h"

namespace fleetbrain {

std::string compress_frame(std::string_view content) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  CHECK(context != nullptr);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), content.data(), content.size());
  CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

std::optional<std::string> decompress_frame(std::string_view frame) {
  constexpr std::size_t kMaxContentBytes = 64 << 20;
  // The error values exceed the limit too.
  const std::size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxContentBytes) {
    return std::nullopt;
  }
  std::string content(size, '\0');
  if (ZSTD_decompress(content.data(), size, frame.data(), frame.size()) != size) {
    return std::nullopt;
  }
  return content;
}

}  // namespace fleetbrain
