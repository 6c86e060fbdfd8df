// A history file is a signature, then blocks that each have a header and one Zstandard frame, then
// a header with kEndShard.

#include <fcntl.h>
#include <zstd.h>

#include <algorithm>
#include <array>

#include "sim/history/history.h"
#include "support/common/bytes.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain::sim {
namespace {

namespace fs = std::filesystem;

// In the order of the format versions, from 1.
constexpr std::array<std::string_view, kHistoryVersion> kSignatures = {"FBHIST01", "FBHIST02",
                                                                       "FBHIST03", "FBHIST04"};
constexpr std::string_view kSignature = kSignatures.back();
constexpr std::uint32_t kEndShard = 0xffffffff;
constexpr std::size_t kHeaderBytes = 12;
constexpr std::uint32_t kMaxBlockBytes = 256 << 20;

struct BlockHeader {
  std::uint32_t shard = kEndShard;
  std::uint32_t frame_bytes = 0;
  std::uint32_t content_bytes = 0;
};

class FileBlockSink final : public BlockSink {
 public:
  FileBlockSink(fs::path path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, 1);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
  }

  Result<> write_block(std::uint32_t shard, std::string_view block) override {
    frame_.resize(ZSTD_compressBound(block.size()));
    const std::size_t size =
        ZSTD_compress2(context_.get(), frame_.data(), frame_.size(), block.data(), block.size());
    CHECK(ZSTD_isError(size) == 0);
    return write_frame(
        {shard, static_cast<std::uint32_t>(size), static_cast<std::uint32_t>(block.size())});
  }
  Result<> finish_output() override { return write_frame({}); }

 private:
  Result<> write_frame(const BlockHeader& header) {
    std::string bytes;
    append_fields(bytes, header.shard, header.frame_bytes, header.content_bytes);
    bytes.append(frame_, 0, header.frame_bytes);
    if (const Result<> result = write_all(file_.get(), bytes); !result) {
      return Error{path_.string() + ": " + result.error().message};
    }
    return {};
  }

  fs::path path_;
  FileDescriptor file_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string frame_;
};

class FileSink final : public HistorySink {
 public:
  explicit FileSink(fs::path directory) : directory_(std::move(directory)) {}

  Result<std::unique_ptr<HistoryWriter>> open_writer(const std::string& name) override {
    std::error_code ignored_error;  // open() reports the cause.
    fs::create_directories(directory_, ignored_error);
    const fs::path path = directory_ / (name + ".events");
    FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
    if (!file) {
      return make_system_error("cannot create " + path.string());
    }
    RETURN_IF_ERROR(write_all(file.get(), kSignature));
    return std::make_unique<HistoryWriter>(std::make_unique<FileBlockSink>(path, std::move(file)));
  }

 private:
  fs::path directory_;
};

// Returns fewer than `size` bytes at the end of the file and after an error.
std::string read_range(const FileDescriptor& file, std::size_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  const ssize_t count = pread(file.get(), bytes.data(), size, static_cast<off_t>(offset));
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  return bytes;
}

// Keeps no file open, because a run on many machines has more files than a process may open.
class FileSource final : public HistorySource {
 public:
  Result<> add_file(const fs::path& path) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) {
      return make_system_error("cannot open " + path.string());
    }
    const auto* signature = std::ranges::find(kSignatures, read_range(file, 0, kSignature.size()));
    if (signature == kSignatures.end()) {
      return Error{path.string() + ": the signature is not " + std::string(kSignature) +
                   " or an earlier one"};
    }
    const auto version = static_cast<std::uint32_t>(signature - kSignatures.begin() + 1);
    if (std::exchange(version_, version) != version && !paths_.empty()) {
      return Error{path.string() + " has another format version than " + paths_.front().string()};
    }
    for (std::size_t offset = kSignature.size();;) {
      const std::string bytes = read_range(file, offset, kHeaderBytes);
      std::string_view input = bytes;
      BlockHeader header;
      if (!consume_fields(input, header.shard, header.frame_bytes, header.content_bytes)) {
        return Error{path.string() + " is incomplete: its writer did not finish"};
      }
      if (header.shard == kEndShard) {
        paths_.push_back(path);
        return {};
      }
      if (header.shard >= kShardCount ||
          std::max(header.frame_bytes, header.content_bytes) > kMaxBlockBytes) {
        return Error{path.string() + ": invalid block header at offset " + std::to_string(offset)};
      }
      locations_[header.shard].push_back({paths_.size(), offset + kHeaderBytes, header});
      offset += kHeaderBytes + header.frame_bytes;
    }
  }

  [[nodiscard]] std::uint32_t get_version() const override { return version_; }

  Result<> read_blocks(std::uint32_t shard, const BlockCallback& callback) const override {
    const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                       ZSTD_freeDCtx);
    std::string block;
    for (const auto& [file_index, offset, header] : locations_[shard]) {
      const fs::path& path = paths_[file_index];
      const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      const std::string frame = read_range(file, offset, header.frame_bytes);
      block.resize(header.content_bytes);
      if (ZSTD_decompressDCtx(context.get(), block.data(), block.size(), frame.data(),
                              frame.size()) != block.size()) {
        return Error{path.string() + ": corrupt block at offset " + std::to_string(offset)};
      }
      RETURN_IF_ERROR(callback(block));
    }
    return {};
  }

 private:
  struct BlockLocation {
    std::size_t file_index;
    std::size_t offset;
    BlockHeader header;
  };

  std::uint32_t version_ = kHistoryVersion;
  std::vector<fs::path> paths_;
  std::vector<std::vector<BlockLocation>> locations_{kShardCount};
};

}  // namespace

fs::path get_scenario_path(const fs::path& output_directory) {
  return output_directory / "history" / "scenario.toml";
}

std::unique_ptr<HistorySink> create_file_sink(const fs::path& output_directory) {
  return std::make_unique<FileSink>(output_directory / "history");
}

Result<std::unique_ptr<HistorySource>> open_file_source(
    const std::vector<fs::path>& output_directories) {
  std::vector<fs::path> paths;
  for (const fs::path& directory : output_directories) {
    std::error_code error;
    for (const auto& entry : fs::directory_iterator(directory / "history", error)) {
      if (entry.path().extension() == ".events") {
        paths.push_back(fs::weakly_canonical(entry.path()));
      }
    }
    if (error) {
      return Error{"cannot list " + (directory / "history").string() + ": " + error.message()};
    }
  }
  std::ranges::sort(paths);
  paths.erase(std::unique(paths.begin(), paths.end()), paths.end());
  auto source = std::make_unique<FileSource>();
  for (const fs::path& path : paths) {
    RETURN_IF_ERROR(source->add_file(path));
  }
  return std::unique_ptr<HistorySource>(std::move(source));
}

}  // namespace fleetbrain::sim
