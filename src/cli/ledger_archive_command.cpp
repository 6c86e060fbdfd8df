#include <fmt/format.h>

#include <fstream>

#include "cli/api_client.h"
#include "cli/compression.h"
#include "cli/ledger_commands.h"
#include "cli/output_file.h"
#include "config/time_text.h"
#include "ledger/state/task_retention.h"
#include "support/common/check.h"
#include "support/common/text.h"

// An archive is JSON Lines in Zstandard frames: a header line, and then one line for each task.
namespace fleetbrain {
namespace {

constexpr int kArchiveFormatVersion = 1;

struct ArchiveIndex {
  std::size_t header_size = 0;
  std::vector<std::size_t> frame_sizes;
  std::size_t task_count = 0;
};

// Leaves no file if no task has expired.
Result<ArchiveIndex> write_archive(ApiClient& client, const std::string& site_name,
                                   const std::string& path) {
  const auto file = OutputFile::create_file(path);
  RETURN_IF_ERROR(file);
  const std::chrono::sys_seconds now = read_utc_clock();
  const Json header = {{"format_version", kArchiveFormatVersion},
                       {"site", site_name},
                       {"archived_at", format_utc_time(now)}};
  const std::string header_frame = compress_frame(format_json(header) + '\n');
  RETURN_IF_ERROR((*file)->write_bytes(header_frame));
  ArchiveIndex index{.header_size = header_frame.size()};
  Progress progress;
  for (Json after = ""; !after.is_null();) {
    const auto page =
        client.get_json(make_target(get_site_path(site_name) + "/expired-tasks",
                                    {{"after", after.get<std::string>()},
                                     {"now", std::to_string(now.time_since_epoch().count())}}));
    RETURN_IF_ERROR(page);
    std::string lines;
    for (const Json& task : page->at("tasks")) {
      lines += format_json(task) + '\n';
      ++index.task_count;
    }
    if (!lines.empty()) {
      const std::string frame = compress_frame(lines);
      RETURN_IF_ERROR((*file)->write_bytes(frame));
      index.frame_sizes.push_back(frame.size());
    }
    progress.update_text(fmt::format("{} tasks archived", index.task_count));
    after = page->at("next");
  }
  if (index.task_count > 0) {
    RETURN_IF_ERROR((*file)->finish_file());
  }
  return index;
}

// Takes the ids from the file, so that a task is purged only if the archive yields it.
Result<std::size_t> purge_archived_tasks(ApiClient& client, const std::string& site_name,
                                         const std::string& path, const ArchiveIndex& index) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(index.header_size));
  std::size_t purged_count = 0;
  Progress progress;
  for (const std::size_t frame_size : index.frame_sizes) {
    std::string frame(frame_size, '\0');
    file.read(frame.data(), static_cast<std::streamsize>(frame_size));
    const std::optional<std::string> content = decompress_frame(frame);
    if (!content) {
      return Error{"the file is damaged"};
    }
    for (std::string_view lines = *content; !lines.empty();) {
      Json ids = Json::array();
      while (!lines.empty() && ids.size() < kMaxPurgeSize) {
        ids.push_back(Json::parse(take_token(lines, '\n')).at("id"));
      }
      const auto reply =
          client.post_json(get_site_path(site_name) + "/expired-tasks/purge", {{"ids", ids}});
      RETURN_IF_ERROR(reply);
      purged_count += reply->at("purged").get<std::size_t>();
    }
    progress.update_text(fmt::format("{} of {} tasks purged", purged_count, index.task_count));
  }
  return purged_count;
}

}  // namespace

Result<> run_ledger_archive(const GlobalOptions& options, const LedgerArguments& arguments) {
  const std::string& path = arguments.archive_path;
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  const Result<ArchiveIndex> index = write_archive(*client, arguments.site, path);
  RETURN_IF_ERROR(index);
  const auto purged_count = purge_archived_tasks(*client, arguments.site, path, *index);
  if (!purged_count) {
    return Error{fmt::format(
        "the purge is incomplete: {}; keep {}, and repeat the command with another file",
        purged_count.error().message, path)};
  }
  const bool has_file = index->task_count > 0;
  print_outcome(options,
                {{"file", has_file ? Json(path) : Json()},
                 {"archived", index->task_count},
                 {"purged", *purged_count}},
                has_file ? fmt::format("Archived {} tasks to {}, and purged {}.", index->task_count,
                                       path, *purged_count)
                         : "No task has expired, so no file was written.");
  return {};
}

}  // namespace fleetbrain
