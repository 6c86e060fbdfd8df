#include "cli/backup_file.h"

#include <fmt/format.h>

#include "cli/compression.h"
#include "ledger/state/ledger_version.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kMagic = "fleetbrain backup\n";
constexpr std::uint32_t kMaxFrameBytes = 64 << 20;

// Advances `checksum` over `body`, and returns its bytes.
std::string update_checksum(SecretKey& checksum, std::string_view body) {
  checksum = derive_key(checksum, "backup frame", body);
  return {checksum.begin(), checksum.end()};
}

}  // namespace

Result<BackupWriter> BackupWriter::create_file(const std::filesystem::path& path,
                                               const proto::BackupHeader& header) {
  auto file = OutputFile::create_file(path);
  RETURN_IF_ERROR(file);
  BackupWriter writer;
  writer.file_ = *std::move(file);
  RETURN_IF_ERROR(writer.file_->write_bytes(kMagic));
  RETURN_IF_ERROR(writer.write_frame(header));
  writer.is_compressing_ = header.is_compressed();
  return writer;
}

Result<> BackupWriter::write_frame(const google::protobuf::MessageLite& message) {
  const std::string body =
      is_compressing_ ? compress_frame(message.SerializeAsString()) : message.SerializeAsString();
  std::string frame;
  append_fields(frame, static_cast<std::uint32_t>(body.size()));
  return file_->write_bytes(frame.append(body).append(update_checksum(checksum_, body)));
}

Result<BackupReader> BackupReader::open_file(const std::filesystem::path& path) {
  BackupReader reader;
  reader.path_ = path;
  reader.file_.open(path, std::ios::binary);
  if (!reader.file_) {
    return make_system_error("cannot open " + path.string());
  }
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    return Error{fmt::format("{} is not a fleetbrain backup", path.string())};
  }
  RETURN_IF_ERROR(reader.read_frame(reader.header_));
  if (reader.header_.format_version() > kMaxLedgerVersion) {
    return Error{fmt::format("{} has format_version={}; this build reads up to {}", path.string(),
                             reader.header_.format_version(), kMaxLedgerVersion)};
  }
  return reader;
}

Result<proto::SnapshotChunk> BackupReader::read_chunk() {
  proto::SnapshotChunk chunk;
  RETURN_IF_ERROR(read_frame(chunk));
  if (chunk.next_key().empty() && !read_bytes(1).empty()) {
    return Error{fmt::format("{} has data after its last frame", path_.string())};
  }
  return chunk;
}

Result<> BackupReader::read_frame(google::protobuf::MessageLite& message) {
  const std::streamoff offset = file_.tellg();
  std::uint32_t body_size = 0;
  const std::string size_field = read_bytes(sizeof(body_size));
  std::string_view input = size_field;
  if (consume_fields(input, body_size) && body_size <= kMaxFrameBytes) {
    const std::string body = read_bytes(body_size);
    if (read_bytes(checksum_.size()) == update_checksum(checksum_, body)) {
      const auto content = header_.is_compressed() ? decompress_frame(body) : body;
      if (content && message.ParseFromString(*content)) {
        return {};
      }
    }
  }
  return Error{fmt::format("{} is {} in the frame at byte {}", path_.string(),
                           file_.eof() ? "truncated" : "damaged", offset)};
}

std::string BackupReader::read_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  file_.read(bytes.data(), static_cast<std::streamsize>(byte_count));
  bytes.resize(file_.gcount());
  return bytes;
}

}  // namespace fleetbrain
