#include <fmt/format.h>

#include <random>
#include <thread>

#include "cli/api_client.h"
#include "cli/backup_file.h"
#include "cli/ledger_commands.h"
#include "ledger/recovery/site_records.h"
#include "ledger/replica/offline.h"
#include "ledger/replica/replica_store.h"
#include "ledger/state/record_counts.h"
#include "proto/admin.pb.h"
#include "raft/types.h"
#include "server/data_directory.h"
#include "storage/rocksdb_disk.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Reads one snapshot through the API, chunk by chunk.
class SnapshotDownload {
 public:
  // Without `brain_id`, the leader's snapshot.
  SnapshotDownload(ApiClient& client, const std::string& site_name,
                   std::optional<std::uint32_t> brain_id)
      : client_(client),
        path_(get_site_path(site_name) + "/ledger/snapshot"),
        brain_id_(brain_id) {}

  Result<proto::SnapshotChunk> read_chunk() {
    const auto response = client_.send_request(
        {"GET", make_target(path_, {{"brain", brain_id_ ? std::to_string(*brain_id_) : ""},
                                    {"transfer", transfer_id_},
                                    {"key", next_key_}})});
    RETURN_IF_ERROR(response);
    proto::AdminReply reply;
    if (!reply.ParseFromString(response->body)) {
      return Error{"the response is not a snapshot chunk: size=" +
                   std::to_string(response->body.size())};
    }
    brain_id_ = reply.report().brain_id();
    ledger_version_ = reply.report().ledger_version();
    proto::SnapshotChunk& chunk = *reply.mutable_snapshot_chunk();
    const raft::LogPosition position = raft::decode_position(chunk.metadata().position());
    position_ = next_key_.empty() ? position : position_;
    if (chunk.is_unavailable() || position != position_) {
      return Error{fmt::format("brain {} has no data or restarted during the backup", *brain_id_)};
    }
    next_key_ = chunk.next_key();
    return std::move(chunk);
  }

  [[nodiscard]] raft::LogPosition get_position() const { return position_; }
  [[nodiscard]] std::uint32_t get_ledger_version() const { return ledger_version_; }

 private:
  ApiClient& client_;
  std::string path_;
  std::optional<std::uint32_t> brain_id_;
  std::string transfer_id_ = std::to_string(std::random_device()());
  std::string next_key_;
  raft::LogPosition position_;
  std::uint32_t ledger_version_ = 0;
};

Result<proto::BackupHeader> make_backup_header(ApiClient& client, const std::string& site_name) {
  const Result<Json> sites = client.get_json("/v1/sites");
  RETURN_IF_ERROR(sites);
  for (const Json& site : sites->at("sites")) {
    if (site.at("name") == site_name) {
      proto::BackupHeader header;
      header.set_site_id(site.at("id"));
      header.set_site_name(site_name);
      header.set_time_ms(std::chrono::system_clock::now().time_since_epoch() / 1ms);
      return header;
    }
  }
  return Error{fmt::format("site \"{}\" does not exist", site_name)};
}

// The backup is valid even if the site has no quorum.
void record_backup(GlobalOptions options, const std::string& site_name) {
  options.timeout_s = std::min(options.timeout_s, 3.0);
  if (const auto result = post_json(options, get_site_path(site_name) + "/ledger/backups");
      !result) {
    print_diagnostic("The ledger has not recorded this backup: {}\n", result.error().message);
  }
}

Result<> check_restore_target(const SiteConfig& site, BrainId brain_id,
                              const proto::BackupHeader& header) {
  // Robot keys are derived from the site's id.
  if (header.site_id() != site.id.value || header.site_name() != site.name) {
    return Error{fmt::format("the backup is of site {} with id={}, not of site {} with id={}",
                             format_cell(header.site_name()), header.site_id(), site.name,
                             site.id.value)};
  }
  if (std::ranges::count(site.replicas, brain_id) == 0) {
    return Error{
        fmt::format("brain {} is not in the replicas of site {}", brain_id.value, site.name)};
  }
  return {};
}

struct BackupSummary {
  proto::BackupHeader header;
  raft::LogPosition position;
  proto::SiteRecord site_record;
  RecordCounts record_counts;
};

// Reads the whole file. Fails unless this build can restore it.
Result<BackupSummary> verify_backup(const std::string& path) {
  auto reader = BackupReader::open_file(path);
  RETURN_IF_ERROR(reader);
  BackupSummary summary{.header = reader->get_header()};
  const std::string site_key = make_key(KeyPrefix::kSite);
  std::string site_record;
  for (bool is_complete = false; !is_complete;) {
    const Result<proto::SnapshotChunk> chunk = reader->read_chunk();
    RETURN_IF_ERROR(chunk);
    if (!visit_records(chunk->records(), [&](std::string_view key, std::string_view value) {
          if (!key.empty()) {
            ++summary.record_counts[KeyPrefix{key.front()}];
          }
          if (key == site_key) {
            site_record = value;
          }
        })) {
      return Error{fmt::format("{} has malformed records", path)};
    }
    summary.position = raft::decode_position(chunk->metadata().position());
    is_complete = chunk->next_key().empty();
  }
  if (!summary.site_record.ParseFromString(site_record) ||
      summary.site_record.format_version() > kMaxLedgerVersion) {
    return Error{fmt::format("{} has ledger_version={}; this build reads 1 to {}", path,
                             summary.site_record.format_version(), kMaxLedgerVersion)};
  }
  const std::uint64_t pick_count = summary.record_counts[KeyPrefix::kPick];
  if (summary.site_record.pick_count() != pick_count + summary.site_record.purged_pick_count()) {
    return Error{fmt::format("{} holds {} picks, but has pick_count={} and purged_pick_count={}",
                             path, pick_count, summary.site_record.pick_count(),
                             summary.site_record.purged_pick_count())};
  }
  return summary;
}

Result<> check_completeness(const std::string& path, const BackupSummary& backup) {
  if (const auto result = check_record_counts(backup.site_record, backup.record_counts); !result) {
    return Error{fmt::format("{} {}: its replica has lost records", path, result.error().message)};
  }
  return {};
}

// Returns once the clock can no longer yield the same generation.
Result<std::uint32_t> choose_term_generation(const BackupSummary& backup,
                                             std::uint32_t recorded_generation,
                                             std::optional<std::uint32_t> min_generation) {
  const WallTime now = std::chrono::system_clock::now();
  const std::uint32_t clock_generation = get_next_generation(0, now);
  const std::int64_t backup_time_s = backup.header.time_ms() / 1000;
  if (std::max(clock_generation, min_generation.value_or(0)) < backup_time_s) {
    return Error{fmt::format(
        "the clock (Unix time {}) is behind the backup (Unix time {}); set the clock, or pass "
        "--generation with the correct Unix time",
        to_unix_seconds(now), backup_time_s)};
  }
  std::this_thread::sleep_for(std::min<Duration>(WallTime{clock_generation * 1s} - now, 1s));
  std::uint32_t used_generation = raft::get_generation(backup.position.term);
  if (used_generation >= clock_generation) {
    // The clock cannot tell two restores of this backup apart.
    used_generation = std::max(used_generation, recorded_generation);
  }
  return std::max(get_next_generation(used_generation, now), min_generation.value_or(0));
}

Result<> restore_backup(const GlobalOptions& options, const LedgerArguments& arguments,
                        const SiteConfig& site, const BackupSummary& backup,
                        std::uint32_t recorded_generation) {
  RETURN_IF_ERROR(check_data_directory_owner(arguments.data_directory));
  const auto lock = lock_data_directory(arguments.data_directory, arguments.brain_id);
  RETURN_IF_ERROR(lock);
  auto reader = BackupReader::open_file(arguments.backup_path);
  RETURN_IF_ERROR(reader);
  const Result<std::uint32_t> generation =
      choose_term_generation(backup, recorded_generation, arguments.generation);
  RETURN_IF_ERROR(generation);
  {
    Progress progress;
    std::uint64_t byte_count = 0;
    RETURN_IF_ERROR(
        restore_replica(*make_rocksdb_disk(lock->get_pinned_path()), site, *generation, [&] {
          auto chunk = reader->read_chunk();
          byte_count += chunk ? chunk->records().size() : 0;
          progress.update_text(fmt::format("{} MiB restored", byte_count >> 20));
          return chunk;
        }));
  }
  print_outcome(options, {{"index", backup.position.index}, {"generation", *generation}},
                fmt::format("Restored {} to index {}. Do the same on each replica, and then start "
                            "them.\nNo task is assigned until `fleetbrain ledger resume`.",
                            site.name, backup.position.index));
  return {};
}

}  // namespace

Result<> run_ledger_backup(const GlobalOptions& options, const LedgerArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  auto header = make_backup_header(*client, arguments.site);
  RETURN_IF_ERROR(header);
  SnapshotDownload download(*client, arguments.site, arguments.source_brain_id);
  Result<proto::SnapshotChunk> chunk = download.read_chunk();
  RETURN_IF_ERROR(chunk);
  // An older build restores the file exactly if it supports the state.
  header->set_format_version(download.get_ledger_version());
  header->set_is_compressed(true);
  auto writer = BackupWriter::create_file(arguments.backup_path, *header);
  RETURN_IF_ERROR(writer);
  std::uint64_t byte_count = 0;
  for (Progress progress;; chunk = download.read_chunk()) {
    RETURN_IF_ERROR(chunk);
    RETURN_IF_ERROR(writer->write_frame(*chunk));
    byte_count += chunk->records().size();
    progress.update_text(fmt::format("{} MiB saved", byte_count >> 20));
    if (chunk->next_key().empty()) {
      break;
    }
  }
  RETURN_IF_ERROR(writer->finish_file());
  record_backup(options, arguments.site);
  const raft::LogPosition position = download.get_position();
  print_outcome(options,
                {{"file", arguments.backup_path},
                 {"index", position.index},
                 {"generation", raft::get_generation(position.term)}},
                fmt::format("Saved {} at index {} to {}.", arguments.site, position.index,
                            arguments.backup_path));
  return {};
}

Result<> run_ledger_backup_verify(const GlobalOptions& options, const LedgerArguments& arguments) {
  const Result<BackupSummary> backup = verify_backup(arguments.backup_path);
  RETURN_IF_ERROR(backup);
  RETURN_IF_ERROR(check_completeness(arguments.backup_path, *backup));
  const proto::SiteRecord& record = backup->site_record;
  print_outcome(
      options,
      {{"site", backup->header.site_name()},
       {"time_ms", backup->header.time_ms()},
       {"index", backup->position.index},
       {"generation", raft::get_generation(backup->position.term)},
       {"tasks", record.submitted_count()},
       {"picks", record.pick_count()}},
      fmt::format("{} is a complete backup of {} at index {}, with {} tasks and {} picks.",
                  arguments.backup_path, format_cell(backup->header.site_name()),
                  backup->position.index, record.submitted_count(), record.pick_count()));
  return {};
}

Result<> run_ledger_restore(const GlobalOptions& options, const LedgerArguments& arguments) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto site = find_site(*config, arguments.site);
  RETURN_IF_ERROR(site);
  const Result<BackupSummary> backup = verify_backup(arguments.backup_path);
  RETURN_IF_ERROR(backup);
  if (const Result<> result = check_completeness(arguments.backup_path, *backup);
      !result && !arguments.accepts_data_loss) {
    return Error{result.error().message +
                 "; restore another backup or, if there is none, pass --accept-data-loss"};
  }
  RETURN_IF_ERROR(check_restore_target(*site, arguments.brain_id, backup->header));
  SiteRecords records{site->id};
  RETURN_IF_ERROR(load_site_records(config->get_secrets_directory(), records));
  return restore_backup(options, arguments, *site, *backup, records.recovery.generation());
}

}  // namespace fleetbrain
