#include "storage/log_failure_latch.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>

#include <mutex>

#include "storage/log_file.h"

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
  explicit FileSystem(State& state) : FileSystemWrapper(Default()), state_(state) {}

  [[nodiscard]] const char* Name() const override { return "LogFailureLatch"; }

  IOStatus NewWritableFile(const std::string& name, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    if (!name.ends_with(".log")) {
      return target()->NewWritableFile(name, options, file, context);
    }
    FileDescriptor descriptor(open(name.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
    if (!descriptor) {
      return IOStatus::IOError(make_system_error("cannot create " + name).message);
    }
    *file = std::make_unique<LatchedFile>(std::make_unique<LogFile>(name, std::move(descriptor)),
                                          state_);
    return IOStatus::OK();
  }

 private:
  State& state_;
};

LogFailureLatch::LogFailureLatch()
    : state_(std::make_unique<State>()),
      env_(rocksdb::NewCompositeEnv(std::make_shared<FileSystem>(*state_))) {}

LogFailureLatch::~LogFailureLatch() = default;

IOStatus LogFailureLatch::get_status() const { return state_->get_status(); }

}  // namespace fleetbrain
