#pragma once

#include <filesystem>
#include <fstream>
#include <memory>

#include "cli/output_file.h"
#include "proto/storage.pb.h"
#include "protocol/keys.h"

// A backup file is a magic string and frames: a BackupHeader, then each SnapshotChunk. A frame is a
// u32 size, the message, and a BLAKE2b checksum that is keyed with the previous frame's checksum.
namespace fleetbrain {

class BackupWriter {
 public:
  // Compresses the frames after `header` if header.is_compressed().
  static Result<BackupWriter> create_file(const std::filesystem::path& path,
                                          const proto::BackupHeader& header);

  Result<> write_frame(const google::protobuf::MessageLite& message);
  Result<> finish_file() { return file_->finish_file(); }

 private:
  BackupWriter() = default;

  std::unique_ptr<OutputFile> file_;
  bool is_compressing_ = false;
  SecretKey checksum_{};
};

class BackupReader {
 public:
  static Result<BackupReader> open_file(const std::filesystem::path& path);

  [[nodiscard]] const proto::BackupHeader& get_header() const { return header_; }
  // Fails if the file is damaged or truncated.
  Result<proto::SnapshotChunk> read_chunk();

 private:
  BackupReader() = default;
  Result<> read_frame(google::protobuf::MessageLite& message);
  // The result is shorter at the end of the file.
  std::string read_bytes(std::size_t byte_count);

  std::filesystem::path path_;
  std::ifstream file_;
  SecretKey checksum_{};
  proto::BackupHeader header_;
};

}  // namespace fleetbrain
