#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/output.h"
#include "protocol/recording_name.h"
#include "replay/replay_server.h"

namespace fleetbrain {
namespace {

struct FindRecordingArguments {
  std::string task_id;
  std::vector<std::filesystem::path> directories;
};

Result<> find_recordings(const GlobalOptions& options, const FindRecordingArguments& arguments) {
  const std::string pattern = format_recording_pattern(arguments.task_id);
  std::vector<std::string> paths;
  try {
    for (const std::filesystem::path& directory : arguments.directories) {
      for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
        if (fnmatch(pattern.c_str(), entry.path().filename().c_str(), 0) == 0) {
          paths.push_back(entry.path());
        }
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return Error{"cannot list " + error.path1().string() + ": " + error.code().message()};
  }
  if (paths.empty()) {
    return Error{"no recording of the task \"" + arguments.task_id + "\": expected a file named " +
                 pattern};
  }
  std::ranges::sort(paths);
  options.is_json ? print_json(paths) : fmt::print("{}\n", fmt::join(paths, "\n"));
  return {};
}

}  // namespace

void add_recording_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group = add_command_group(app, "recording", "Work with the robots' recordings");
  const auto arguments = std::make_shared<FindRecordingArguments>();
  CLI::App& find = *group.add_subcommand("find", "List the recordings of a task");
  find.add_option("id", arguments->task_id, "The task's id")->required();
  find.add_option("directory", arguments->directories, "Searched with all subdirectories")
      ->required();
  set_action(find, [&options, arguments] { return find_recordings(options, *arguments); });
  // The empty group hides it from --help.
  set_action(*group.add_subcommand("serve-replay")->group(""), serve_replay);
}

}  // namespace fleetbrain
