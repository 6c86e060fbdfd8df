#include "cli/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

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

Result<std::unique_ptr<BackupWriter>> BackupWriter::create_file(const std::filesystem::path& path,
                                                                const proto::BackupHeader& header) {
  std::unique_ptr<BackupWriter> writer(new BackupWriter);
  writer->path_ = std::filesystem::absolute(path);
  writer->partial_path_ = writer->path_.string() + ".partial";
  FileDescriptor file(
      open(writer->partial_path_.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file) {
    return make_system_error("cannot create " + writer->partial_path_.string());
  }
  // The lock ends with its process, so it tells a running backup from an interrupted one.
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("another backup is writing " + writer->partial_path_.string());
  }
  writer->file_ = std::move(file);
  // After the lock, because its previous holder may have renamed the open file to `path`.
  if (std::filesystem::exists(path)) {
    return Error{fmt::format("{} already exists; a backup never overwrites a file", path.string())};
  }
  if (fchmod(writer->file_.get(), 0600) != 0 || ftruncate(writer->file_.get(), 0) != 0) {
    return make_system_error("cannot replace " + writer->partial_path_.string());
  }
  RETURN_IF_ERROR(write_all(writer->file_.get(), kMagic));
  RETURN_IF_ERROR(writer->write_frame(header));
  return writer;
}

BackupWriter::~BackupWriter() {
  if (file_) {
    unlink(partial_path_.c_str());
  }
}

Result<> BackupWriter::write_frame(const google::protobuf::MessageLite& message) {
  const std::string body = message.SerializeAsString();
  std::string frame;
  append_fields(frame, static_cast<std::uint32_t>(body.size()));
  return write_all(file_.get(), frame.append(body).append(update_checksum(checksum_, body)));
}

Result<> BackupWriter::finish_file() {
  if (fsync(file_.get()) != 0 || rename(partial_path_.c_str(), path_.c_str()) != 0) {
    return make_system_error("cannot write " + path_.string());
  }
  file_ = FileDescriptor();
  return sync_directory(path_.parent_path());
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
    if (read_bytes(checksum_.size()) == update_checksum(checksum_, body) &&
        message.ParseFromString(body)) {
      return {};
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
