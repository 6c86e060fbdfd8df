#include "sim/real/journal_writer.h"

#include <fcntl.h>

#include "support/common/file.h"

namespace fleetbrain::sim {
namespace {

// Real arms have a disk each, so one arm's sync should seldom wait for another's.
constexpr int kThreadCount = 4;

bool write_and_sync(const JournalWriter::Write& write) {
  if (write.mode == JournalWriteMode::kReplace) {
    return static_cast<bool>(replace_file(write.path, write.bytes));
  }
  const FileDescriptor file(
      open(write.path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  return file && write_all(file.get(), write.bytes) && fdatasync(file.get()) == 0;
}

}  // namespace

JournalWriter::JournalWriter() {
  for (int index = 0; index < kThreadCount; ++index) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_writes(stop_token); });
  }
}

void JournalWriter::start_write(Write write) {
  {
    const std::lock_guard lock(mutex_);
    writes_.push_back(std::move(write));
  }
  write_queued_.notify_one();
}

std::vector<JournalWriter::Completion> JournalWriter::take_completions() {
  const std::lock_guard lock(mutex_);
  return std::exchange(completions_, {});
}

void JournalWriter::run_writes(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (write_queued_.wait(lock, stop_token, [this] { return !writes_.empty(); })) {
    const Write write = std::move(writes_.front());
    writes_.pop_front();
    lock.unlock();
    const bool is_synced = write_and_sync(write);
    lock.lock();
    completions_.push_back({write.tag, is_synced});
  }
}

}  // namespace fleetbrain::sim
