#include "storage/log_failure_latch.h"

#include <rocksdb/file_system.h>

#include <mutex>

namespace fleetbrain {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class LogFailureLatch::State {
 public:
  // Runs `operation` unless an earlier one has failed. Always returns OK.
  IOStatus run_operation(const auto& operation) {
    if (get_status().ok()) {
      if (IOStatus status = operation(); !status.ok()) {
        const std::lock_guard lock(mutex_);
        status_ = std::move(status);
      }
    }
    return IOStatus::OK();
  }

  IOStatus get_status() {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  std::mutex mutex_;
  IOStatus status_;
};

class LogFailureLatch::LatchedFile : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  LatchedFile(std::unique_ptr<rocksdb::FSWritableFile> file, State& state)
      : FSWritableFileOwnerWrapper(std::move(file)), state_(state) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    return state_.run_operation([&] { return target()->Append(data, options, context); });
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*info*/, IODebugContext* context) override {
    return Append(data, options, context);
  }
  IOStatus Flush(const IOOptions& options, IODebugContext* context) override {
    return state_.run_operation([&] { return target()->Flush(options, context); });
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return state_.run_operation([&] { return target()->Sync(options, context); });
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    return state_.run_operation([&] { return target()->Close(options, context); });
  }

 private:
  State& state_;
};

class LogFailureLatch::FileSystem : public rocksdb::FileSystemWrapper {
 public:
  FileSystem(const std::shared_ptr<rocksdb::FileSystem>& file_system, State& state)
      : FileSystemWrapper(file_system), state_(state) {}

  [[nodiscard]] const char* Name() const override { return "LogFailureLatch"; }

  IOStatus NewWritableFile(const std::string& name, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(name, options, file, context);
    if (status.ok() && name.ends_with(".log")) {
      *file = std::make_unique<LatchedFile>(std::move(*file), state_);
    }
    return status;
  }

 private:
  State& state_;
};

LogFailureLatch::LogFailureLatch(const std::shared_ptr<rocksdb::FileSystem>& file_system)
    : state_(std::make_unique<State>()),
      env_(rocksdb::NewCompositeEnv(std::make_shared<FileSystem>(file_system, *state_))) {}

LogFailureLatch::~LogFailureLatch() = default;

IOStatus LogFailureLatch::get_status() const { return state_->get_status(); }

}  // namespace fleetbrain
