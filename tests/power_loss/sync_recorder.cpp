#include "power_loss/sync_recorder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <mutex>

#include "common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxFileBytes = 1 << 30;

struct Registration {
  std::recursive_mutex mutex;  // Also guards the recorder. Its hook may write an image.
  SyncRecorder* recorder = nullptr;
};

Registration& get_registration() {
  static Registration registration;
  return registration;
}

std::filesystem::path get_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

std::string read_content(const FileDescriptor& descriptor) {
  Result<std::string> content = read_file(get_descriptor_path(descriptor.get()), kMaxFileBytes);
  CHECK(content);
  return *std::move(content);
}

// Reverts random blocks of `content` to `synced_content`, or to zeros beyond its end.
void revert_blocks(std::string synced_content, std::string& content, Random& random) {
  const std::size_t block_bytes = std::array{512, 4 << 10, 32 << 10}[random.draw_index(3)];
  const double probability = std::array{0.0, 0.1, 0.5}[random.draw_index(3)];
  synced_content.resize(content.size());
  for (std::size_t offset = 0; offset < content.size(); offset += block_bytes) {
    if (random.draw_bernoulli(probability)) {
      content.replace(offset, block_bytes, synced_content, offset, block_bytes);
    }
  }
}

// Returns the synced size, the current size or one between them.
std::size_t draw_file_size(std::size_t synced_size, std::size_t size, Random& random) {
  const std::size_t min_size = std::min(synced_size, size);
  const std::size_t torn_size = min_size + random.draw_index(size - min_size + 1);
  return std::array{min_size, torn_size, size, size}[random.draw_index(4)];
}

}  // namespace

SyncRecorder::SyncRecorder(const std::filesystem::path& root_directory, SyncHook hook)
    : hook_(std::move(hook)), root_number_(track_inode(root_directory)) {
  const std::lock_guard lock(get_registration().mutex);
  mark_synced(inodes_.at(root_number_), /*is_recursive=*/true);
  CHECK(std::exchange(get_registration().recorder, this) == nullptr);
}

SyncRecorder::~SyncRecorder() {
  const std::lock_guard lock(get_registration().mutex);
  get_registration().recorder = nullptr;
}

void SyncRecorder::write_synced_image(const std::filesystem::path& image_directory) {
  const std::lock_guard lock(get_registration().mutex);
  write_image(inodes_.at(root_number_), image_directory, nullptr);
}

void SyncRecorder::write_random_image(const std::filesystem::path& image_directory,
                                      Random& random) {
  const std::lock_guard lock(get_registration().mutex);
  write_image(inodes_.at(root_number_), image_directory, &random);
}

int SyncRecorder::sync_descriptor(int descriptor) {
  std::unique_lock lock(get_registration().mutex);
  SyncRecorder* recorder = get_registration().recorder;
  if (recorder == nullptr) {
    lock.unlock();
    return static_cast<int>(syscall(SYS_fsync, descriptor));
  }
  if (recorder->hook_ && !recorder->hook_(*recorder)) {
    errno = EIO;
    return -1;
  }
  const ino_t number = recorder->track_inode(get_descriptor_path(descriptor));
  recorder->mark_synced(recorder->inodes_.at(number), /*is_recursive=*/false);
  return 0;
}

ino_t SyncRecorder::track_inode(const std::filesystem::path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!descriptor || fstat(descriptor.get(), &status) != 0) {
    CHECK(errno == ENOENT);
    return 0;
  }
  inodes_.try_emplace(status.st_ino, Inode{.descriptor = std::move(descriptor),
                                           .is_directory = S_ISDIR(status.st_mode)});
  return status.st_ino;
}

SyncRecorder::Entries SyncRecorder::read_entries(const Inode& directory) {
  Entries entries;
  for (const auto& entry :
       std::filesystem::directory_iterator(get_descriptor_path(directory.descriptor.get()))) {
    if (const ino_t number = track_inode(entry.path()); number != 0) {
      entries.emplace(entry.path().filename(), number);
    }
  }
  return entries;
}

void SyncRecorder::mark_synced(Inode& inode, bool is_recursive) {
  if (!inode.is_directory) {
    inode.synced_content = read_content(inode.descriptor);
    return;
  }
  inode.synced_entries = read_entries(inode);
  if (is_recursive) {
    for (const auto& [name, number] : inode.synced_entries) {
      mark_synced(inodes_.at(number), is_recursive);
    }
  }
}

void SyncRecorder::write_image(const Inode& inode, const std::filesystem::path& path,
                               Random* random) {
  if (inode.is_directory) {
    std::filesystem::create_directory(path);
    const bool is_current = random != nullptr && random->draw_bernoulli(0.5);
    for (const auto& [name, number] : is_current ? read_entries(inode) : inode.synced_entries) {
      write_image(inodes_.at(number), path / name, random);
    }
    return;
  }
  std::string content = random != nullptr ? read_content(inode.descriptor) : inode.synced_content;
  if (random != nullptr) {
    content.resize(draw_file_size(inode.synced_content.size(), content.size(), *random));
    if (path.extension() == ".log") {
      revert_blocks(inode.synced_content, content, *random);
    }
  }
  CHECK(std::ofstream(path) << content << std::flush);
}

}  // namespace fleetbrain

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  return fleetbrain::SyncRecorder::sync_descriptor(descriptor);
}

extern "C" int fdatasync(int descriptor) { return fsync(descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
