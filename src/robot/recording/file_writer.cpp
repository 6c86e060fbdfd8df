#include "robot/recording/file_writer.h"

#include <fcntl.h>

#include "support/common/check.h"

// ProcessDescriptor and sync_directory are not used here: they hold a mutex during open(), for
// which the journal would wait if this disk were slow.
namespace fleetbrain {

FileWriter::FileWriter(RecordingOptions options, const proto::RecordedRobot& robot)
    : directory_(std::move(options), "site" + std::to_string(robot.site_id()) + "-robot" +
                                         std::to_string(robot.robot_id()) + "-"),
      robot_(robot) {}

FileWriter::PartialFile& FileWriter::find_or_start_file(const RecordingSegment& segment) {
  if (!files_.contains(segment.file_id)) {
    const Duration clock_offset =
        std::chrono::system_clock::now().time_since_epoch() - read_boot_clock();
    const WallTime wall_time{segment.trigger_time.time_since_epoch() + clock_offset};
    PartialFile file{directory_.make_path(directory_.choose_name_time(wall_time), segment.trigger,
                                          segment.task_id),
                     RecordingEncoder(clock_offset), FileDescriptor()};
    file.path += RecordingDirectory::kPartialSuffix;
    file.encoder.add_message(
        {Topic::kRobot, segment.messages.empty() ? segment.trigger_time : segment.messages[0]->time,
         robot_.SerializeAsString()});
    files_.emplace(segment.file_id, std::move(file));
  }
  return files_.at(segment.file_id);
}

Result<std::filesystem::path> FileWriter::write_segment(const RecordingSegment& segment) {
  PartialFile& file = find_or_start_file(segment);
  for (const SharedMessage& message : segment.messages) {
    file.encoder.add_message(*message);
    RETURN_IF_ERROR(flush_output(file));
  }
  std::filesystem::path final_path = std::filesystem::path(file.path).replace_extension();
  if (segment.metadata) {
    file.encoder.finish_file(segment.trigger, segment.trigger_time, *segment.metadata);
    RETURN_IF_ERROR(flush_output(file));
    const FileDescriptor directory(open(file.path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!directory || rename(file.path.c_str(), final_path.c_str()) != 0 ||
        fsync(directory.get()) != 0) {
      return make_system_error("cannot rename " + file.path.string());
    }
    files_.erase(segment.file_id);
  }
  return final_path;
}

// Each MCAP chunk is synced, so that a sync of the journal never queues behind more than one.
Result<> FileWriter::flush_output(PartialFile& file) {
  const std::string bytes = file.encoder.take_output();
  if (bytes.empty()) {
    return {};
  }
  std::vector<std::filesystem::path> open_paths;
  open_paths.reserve(files_.size());
  for (const auto& [file_id, open_file] : files_) {
    open_paths.push_back(open_file.path);
  }
  RETURN_IF_ERROR(directory_.reserve_bytes(bytes.size(), open_paths));
  if (!file.descriptor) {
    file.descriptor =
        FileDescriptor(open(file.path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  }
  if (!file.descriptor || !write_all(file.descriptor.get(), bytes) ||
      fdatasync(file.descriptor.get()) != 0) {
    return make_system_error("cannot write " + file.path.string());
  }
  return {};
}

void FileWriter::discard_file(std::uint64_t file_id) {
  if (const auto file = files_.extract(file_id); file && file.mapped().descriptor) {
    unlink(file.mapped().path.c_str());
  }
}

}  // namespace fleetbrain
