#include "ledger/recovery/record_directories.h"

#include <sys/stat.h>

#include <boost/asio/post.hpp>

#include "fleetbrain/time.h"
#include "ledger/recovery/record_files.h"
#include "ledger/recovery/site_records.h"
#include "storage/pinned_directory.h"
#include "support/common/check.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

constexpr Duration kRecordPollInterval = 250ms;

}  // namespace

RecordDirectories::RecordDirectories(const std::filesystem::path& secrets_directory,
                                     std::filesystem::path data_directory)
    : secrets_directory_(std::filesystem::absolute(secrets_directory)),
      data_directory_(std::move(data_directory)) {
  boost::asio::post(thread_, [this] { run_periodic_work(); });
}

RecordDirectories::~RecordDirectories() {
  boost::asio::post(thread_, [this] {
    is_stopping_ = true;
    timer_.cancel();
  });
  thread_.join();
}

Result<> RecordDirectories::read_records(const Operation& read) const {
  RETURN_IF_ERROR(read(secrets_directory_));
  if (data_directory_.empty() || read(data_directory_)) {
    return {};
  }
  // A corrupt disk counts as an empty one. A replica writes the records of its state at each start.
  for (const std::filesystem::path& path : set_aside_damaged_files(data_directory_)) {
    log_event(
        LogLevel::kError, "ledger_failed",
        {{"message", resolve_pinned_paths(path.string()) + " is damaged, and was set aside"}});
  }
  const Result<> result = read(data_directory_);
  return result ? result : Error{resolve_pinned_paths(result.error().message)};
}

void RecordDirectories::write_records(const std::string& site_label, const Operation& write) {
  if (const Result<> result = try_write(write); !result) {
    log_event(LogLevel::kError, "ledger_failed",
              {{"site", site_label}, {"message", resolve_pinned_paths(result.error().message)}});
    boost::asio::post(thread_, [this, write] { failed_writes_.push_back(write); });
  }
}

void RecordDirectories::post_write(std::string site_label, Operation write) {
  boost::asio::post(thread_, [this, site_label = std::move(site_label), write = std::move(write)] {
    write_records(site_label, write);
  });
}

Result<> RecordDirectories::try_write(const Operation& write) const {
  if (data_directory_.empty()) {
    return {};  // A joined brain stores nothing.
  }
  std::ignore = write(secrets_directory_);  // The secrets may be mounted read-only.
  return write(data_directory_);
}

void RecordDirectories::run_periodic_work() {
  while (!failed_writes_.empty() && try_write(failed_writes_.back())) {
    failed_writes_.pop_back();
  }
  if (is_stopping_) {
    return;
  }
  detect_changes();
  timer_.expires_after(kRecordPollInterval);
  timer_.async_wait([this](const boost::system::error_code&) { run_periodic_work(); });
}

void RecordDirectories::detect_changes() {
  std::vector<std::int64_t> change_times;
  for (const std::filesystem::path& directory : {secrets_directory_, data_directory_}) {
    struct stat status {};
    std::ignore = stat((directory / kRecordDirectoryName).c_str(), &status);
    change_times.insert(change_times.end(), {status.st_ctim.tv_sec, status.st_ctim.tv_nsec});
  }
  // Timestamps are coarse, so a second listing follows each change.
  const bool has_changed = std::exchange(change_times_, change_times) != change_times;
  if (!std::exchange(is_listing_due_, has_changed) && !has_changed) {
    return;
  }
  RecordLines generation_lines;
  const Result<> result = read_records([&](const std::filesystem::path& directory) -> Result<> {
    std::ignore = merge_record_files(directory);  // The directory may be read-only.
    const Result<RecordLines> lines = read_record_lines(directory);
    RETURN_IF_ERROR(lines);
    std::ranges::copy_if(*lines, std::inserter(generation_lines, generation_lines.end()),
                         [](const auto& line) { return line.ends_with(kGenerationRecordSuffix); });
    return {};
  });
  if (std::exchange(generation_lines_, generation_lines) != generation_lines || !result) {
    ++change_count_;
  }
}

}  // namespace fleetbrain
