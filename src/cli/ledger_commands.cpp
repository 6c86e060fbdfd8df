#include "cli/ledger_commands.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "api/ledger_status_order.h"
#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr std::string_view kForcedRecoveryRisk =
    "a forced recovery loses every task and pick that only the missing replicas hold, makes every "
    "robot boot again and assigns no task until `ledger resume`. The missing replicas must be "
    "stopped for good. Pass --accept-data-loss to proceed";
constexpr std::string_view kDeclarationRisk =
    "this loses nothing only if no remaining replica was started from an older copy of its disk. "
    "Pass --disks-not-rolled-back to confirm that; if one was, use `ledger force-recover`";

// One command's connection to one site's ledger.
struct LedgerSession {
  ApiClient client;
  std::string path;
  Duration timeout;
  Json status;  // The last one read.

  Result<> read_status() {
    Result<Json> response = client.get_json(path);
    RETURN_IF_ERROR(response);
    status = std::move(*response);
    return {};
  }

  [[nodiscard]] bool is_lagging_new_member(const Json& replica) const {
    const Json& members = status.at("members");
    return replica.at("role") == "follower" && !replica.value("healthy", true) &&
           std::count(members.begin(), members.end(), replica.at("brain")) == 0;
  }

  // Describes the replicas that are catching up or waiting.
  [[nodiscard]] std::string describe_progress() const {
    std::string text;
    for (const Json& replica : status.at("replicas")) {
      if (!replica.at("detail").is_null()) {
        text += fmt::format("{}brain {}: {}", text.empty() ? "" : "; ",
                            format_cell(replica.at("brain")), format_cell(replica.at("detail")));
        // Its `detail` is constant while a new member catches up through the log.
        if (is_lagging_new_member(replica)) {
          text += fmt::format(", at index {}", format_cell(replica.at("applied_index")));
        }
      }
    }
    return text.empty() ? "waiting for the ledger" : text;
  }

  // Polls until there is a leader and `is_done` holds. Fails after `timeout` without progress.
  Result<> wait_for_leader(const std::function<bool()>& is_done) {
    Progress progress;
    std::set<std::string> earlier_texts;
    BrainTime deadline;
    while (true) {
      RETURN_IF_ERROR(read_status());
      if (!status.at("leader").is_null() && is_done()) {
        return {};
      }
      const std::string text = describe_progress();
      if (earlier_texts.insert(text).second) {
        deadline = read_brain_clock() + timeout;
      } else if (read_brain_clock() >= deadline) {
        return Error{fmt::format("no progress for {} s; the change stays requested: {}",
                                 to_seconds(timeout), text)};
      }
      progress.update_text(text);
      if (status.at("leader").is_null()) {
        client.select_next_brain();  // This one may be partitioned from the leader.
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
};

Result<LedgerSession> open_session(const GlobalOptions& options, const LedgerArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  LedgerSession session{std::move(*client),
                        get_site_path(arguments.site) + "/ledger",
                        from_seconds(options.timeout_s),
                        {}};
  RETURN_IF_ERROR(session.read_status());
  return session;
}

void print_status(const GlobalOptions& options, Json status) {
  if (options.is_json) {
    print_json(status);
    return;
  }
  const Json replicas = status.at("replicas");
  status.erase("replicas");
  print_fields(status);
  fmt::print("\n");
  print_table(replicas, {"brain", "role", "generation", "term", "last_index", "commit_index",
                         "applied_index", "tasks", "picks", "ledger_version", "max_ledger_version",
                         "quarantined_stores", "healthy", "detail"});
}

void print_new_members(const GlobalOptions& options, const Json& status) {
  print_status(options, status);
  if (!options.is_json) {
    fmt::print("\nSet `replicas = {}` for this site in the configuration file of every brain.\n",
               format_json(status.at("members")));
  }
}

Result<> run_status(const GlobalOptions& options, const LedgerArguments& arguments) {
  const auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  print_status(options, session->status);
  return {};
}

Result<> run_bootstrap(const GlobalOptions& options, const LedgerArguments& arguments) {
  auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  RETURN_IF_ERROR(session->client.post_json(session->path + "/bootstrap"));
  RETURN_IF_ERROR(session->wait_for_leader([] { return true; }));
  print_status(options, session->status);
  return {};
}

Result<> change_members(const GlobalOptions& options, LedgerSession& session,
                        std::vector<std::uint32_t> member_ids,
                        bool accepts_no_fault_tolerance = false) {
  std::ranges::sort(member_ids);
  const Json members = member_ids;
  const auto accepted = session.client.post_json(
      session.path + "/members",
      {{"members", members}, {"accept_no_fault_tolerance", accepts_no_fault_tolerance}});
  RETURN_IF_ERROR(accepted);
  RETURN_IF_ERROR(session.wait_for_leader([&] {
    return !is_earlier_status(session.status, *accepted) &&
           (session.status.at("changing_members") == false ||
            session.status.at("target_members") != members);
  }));
  if (session.status.at("members") != members) {
    return Error{fmt::format("the change was interrupted; the target members are {}",
                             format_json(session.status.at("target_members")))};
  }
  print_new_members(options, session.status);
  return {};
}

Result<> run_set_members(const GlobalOptions& options, const LedgerArguments& arguments) {
  auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  return change_members(options, *session, arguments.member_ids,
                        arguments.accepts_no_fault_tolerance);
}

Result<> run_replace(const GlobalOptions& options, const LedgerArguments& arguments) {
  auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  RETURN_IF_ERROR(session->wait_for_leader([] { return true; }));
  std::vector<std::uint32_t> member_ids = session->status.at("target_members");
  const bool has_old = std::ranges::count(member_ids, arguments.old_brain_id) > 0;
  const bool has_new = std::ranges::count(member_ids, arguments.new_brain_id) > 0;
  // With only the new brain there, this command repeats an earlier one and waits for it.
  if (has_old == has_new) {
    return Error{fmt::format("brain {} must be a member and brain {} must not; the members are {}",
                             arguments.old_brain_id, arguments.new_brain_id,
                             fmt::join(member_ids, ", "))};
  }
  if (has_new && session->status.at("changing_members") == false) {
    print_diagnostic(
        "warning: nothing was replaced, because brain {} is already a member and brain {} is not; "
        "the first id is the member that leaves\n",
        arguments.new_brain_id, arguments.old_brain_id);
  }
  std::ranges::replace(member_ids, arguments.old_brain_id, arguments.new_brain_id);
  return change_members(options, *session, std::move(member_ids));
}

Result<> run_force_recover(const GlobalOptions& options, const LedgerArguments& arguments) {
  if (!arguments.accepts_data_loss) {
    return Error{std::string(kForcedRecoveryRisk)};
  }
  auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  RETURN_IF_ERROR(session->client.post_json(
      session->path + "/force-recover",
      {{"accept_data_loss", true}, {"generation", session->status.at("generation")}}));
  RETURN_IF_ERROR(
      session->wait_for_leader([&] { return session->status.at("changing_members") == false; }));
  print_new_members(options, session->status);
  return {};
}

Result<> run_choose(const GlobalOptions& options, const LedgerArguments& arguments) {
  auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  RETURN_IF_ERROR(session->client.post_json(session->path + "/choose",
                                            {{"generation", *arguments.generation}}));
  RETURN_IF_ERROR(session->wait_for_leader(
      [&] { return session->status.at("generation") == *arguments.generation; }));
  print_status(options, session->status);
  if (!options.is_json) {
    fmt::print(
        "\nIf `fleetbrain status` shows a hold, no task is assigned until `ledger resume`.\n");
  }
  return {};
}

Result<> run_declare_lost(const GlobalOptions& options, const LedgerArguments& arguments) {
  if (!arguments.confirms_current_disks) {
    return Error{std::string(kDeclarationRisk)};
  }
  auto session = open_session(options, arguments);
  RETURN_IF_ERROR(session);
  RETURN_IF_ERROR(session->client.post_json(session->path + "/declare-lost",
                                            {{"members", arguments.member_ids}}));
  RETURN_IF_ERROR(session->wait_for_leader([] { return true; }));
  std::vector<std::uint32_t> member_ids = session->status.at("members");
  for (const std::uint32_t lost_id : arguments.member_ids) {
    std::erase(member_ids, lost_id);
  }
  return change_members(options, *session, std::move(member_ids));
}

void add_stopped_brain_options(CLI::App& command, LedgerArguments& arguments) {
  command.add_option("--id", arguments.brain_id.value, "The brain's id")->required();
  command.add_option("--data-directory", arguments.data_directory, "The brain's data")->required();
}

void add_backup_commands(const SiteCommandGroup<LedgerArguments>& group,
                         const GlobalOptions& options) {
  LedgerArguments& arguments = group.get_arguments();
  CLI::App& backup =
      group.add_command("backup", "Save a consistent copy while the site works", run_ledger_backup);
  // The parser would take the word `verify` for a required argument.
  backup.get_option("site")->required(false);
  backup.add_option("file", arguments.backup_path, "The new backup file");
  backup.add_option("--from", arguments.source_brain_id,
                    "Copy this brain's replica, which may lag, in place of the leader's");
  CLI::App& verify = *backup.add_subcommand("verify", "Check that a backup file is complete");
  verify.add_option("file", arguments.backup_path, "The backup file")->required();
  set_action(verify, [&] { return run_ledger_backup_verify(options, arguments); });
  set_action(backup, [&]() -> Result<> {
    if (arguments.backup_path.empty()) {
      throw CLI::RequiredError(arguments.site.empty() ? "site" : "file");
    }
    return run_ledger_backup(options, arguments);
  });

  group
      .add_command("archive", "Move the closed tasks older than retention_days to a file",
                   run_ledger_archive)
      .add_option("file", arguments.archive_path, "A new file, such as north.jsonl.zst")
      ->required();

  CLI::App& restore = group.add_command(
      "restore", "Create a stopped brain's replica from a backup; run it on each replica",
      run_ledger_restore);
  restore.add_option("file", arguments.backup_path, "The backup file")->required();
  add_stopped_brain_options(restore, arguments);
  restore.add_flag("--accept-data-loss", arguments.accepts_data_loss,
                   "Restore a backup that lacks records, if no other exists");
  restore.add_option("--generation", arguments.generation,
                     "A lower bound for the new generation, which is otherwise the Unix time");

  CLI::App& reinstate = group.add_command(
      "reinstate", "Make a set-aside store a stopped brain's replica again", run_ledger_reinstate);
  reinstate.add_option("store", arguments.store_number, "Its number in `ledger status`")
      ->required();
  add_stopped_brain_options(reinstate, arguments);
}

}  // namespace

void add_ledger_commands(CLI::App& app, const GlobalOptions& options) {
  const SiteCommandGroup<LedgerArguments> group(
      app, options, "ledger", "Inspect, change, back up or recover a site's ledger");
  LedgerArguments& arguments = group.get_arguments();
  group.add_command("status", "Show each replica; works without a quorum", run_status);
  group.add_command("bootstrap", "Create a new site's ledger on its running brains", run_bootstrap);

  CLI::App& replace = group.add_command("replace", "Move a replica to another brain", run_replace);
  replace.add_option("old", arguments.old_brain_id, "The brain that leaves")->required();
  replace.add_option("new", arguments.new_brain_id, "The brain that joins")->required();

  CLI::App& set_members =
      group.add_command("set-members", "Add or remove replicas", run_set_members);
  set_members.add_option("brains", arguments.member_ids, "All members after the change")
      ->delimiter(',')
      ->required();
  set_members.add_flag("--accept-no-fault-tolerance", arguments.accepts_no_fault_tolerance,
                       "Allow a reduction to fewer than 3 members");
  CLI::App& declare_lost = group.add_command(
      "declare-lost", "Continue from a majority of the replicas, and remove the others",
      run_declare_lost);
  declare_lost.add_option("brains", arguments.member_ids, "The missing members")
      ->delimiter(',')
      ->required();
  declare_lost.add_flag("--disks-not-rolled-back", arguments.confirms_current_disks,
                        "Confirm that no remaining replica runs on an older copy of its disk");
  group
      .add_command("force-recover", "Continue without replicas that are lost for good",
                   run_force_recover)
      .add_flag("--accept-data-loss", arguments.accepts_data_loss,
                "Accept the loss of what only the missing replicas hold");
  group.add_command("choose", "Keep one of two histories, and set the other aside", run_choose)
      .add_option("generation", arguments.generation, "That of its replicas in `ledger status`")
      ->required();
  group
      .add_command("resume", "Assign tasks again after a restore, forced recovery or reinstatement",
                   run_ledger_resume)
      .add_option("--accept-unreported", arguments.accepted_robot_ranges,
                  "Robots, as in 3,10-19, whose unreported picks may run a second time")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_backup_commands(group, options);
}

}  // namespace fleetbrain
