#include <fmt/format.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "cli/output.h"
#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kReloadHint =
    "It takes effect once each brain has the new tokens.toml and `fleetbrain config reload` has "
    "succeeded.";

struct TokenArguments {
  std::string name;
  std::string role = "read";
};

struct TokenFile {
  std::filesystem::path directory;
  std::vector<ApiToken> tokens;
  FileDescriptor lock;
};

Result<TokenFile> load_token_file(const GlobalOptions& options, bool is_for_update) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const std::filesystem::path directory = config->get_secrets_directory();
  auto lock = is_for_update ? lock_file(directory / kTokensFileName) : FileDescriptor();
  RETURN_IF_ERROR(lock);
  auto tokens = load_api_tokens(directory);
  RETURN_IF_ERROR(tokens);
  return TokenFile{directory, *std::move(tokens), *std::move(lock)};
}

// With the usual umask, a shell redirection creates a file that every user can read.
Result<> restrict_output_file() {
  struct stat status {};
  if (fstat(STDOUT_FILENO, &status) == 0 && S_ISREG(status.st_mode) &&
      (status.st_mode & S_IROTH) != 0 && fchmod(STDOUT_FILENO, 0600) != 0) {
    return make_system_error("stdout is a file that every user can read; cannot set mode=0600");
  }
  return {};
}

Result<> run_create(const GlobalOptions& options, const TokenArguments& arguments) {
  RETURN_IF_ERROR(validate_name(arguments.name));
  auto file = load_token_file(options, /*is_for_update=*/true);
  RETURN_IF_ERROR(file);
  if (std::ranges::find(file->tokens, arguments.name, &ApiToken::name) != file->tokens.end()) {
    return Error{fmt::format("a token named \"{}\" already exists", arguments.name)};
  }
  const auto& roles = get_api_role_names();
  const auto role = static_cast<ApiRole>(std::ranges::find(roles, arguments.role) - roles.begin());
  RETURN_IF_ERROR(restrict_output_file());
  const std::string token = generate_api_token();
  file->tokens.push_back({arguments.name, role, hash_api_token(token)});
  RETURN_IF_ERROR(save_api_tokens(file->directory, file->tokens));
  print_outcome(options, {{"name", arguments.name}, {"role", arguments.role}, {"token", token}},
                token);
  flush_output();
  fmt::print(stderr, "The token is shown only now. {}\n", kReloadHint);
  return {};
}

Result<> run_token_list(const GlobalOptions& options) {
  const auto file = load_token_file(options, /*is_for_update=*/false);
  RETURN_IF_ERROR(file);
  Json rows = Json::array();
  for (const ApiToken& token : file->tokens) {
    rows.push_back({{"name", token.name},
                    {"role", get_api_role_names().at(static_cast<std::size_t>(token.role))}});
  }
  print_rows(options, rows, {"name", "role"});
  return {};
}

Result<> run_revoke(const GlobalOptions& options, const std::string& name) {
  auto file = load_token_file(options, /*is_for_update=*/true);
  RETURN_IF_ERROR(file);
  if (std::erase_if(file->tokens, [&](const ApiToken& token) { return token.name == name; }) == 0) {
    return Error{fmt::format("no token is named \"{}\"", name)};
  }
  RETURN_IF_ERROR(save_api_tokens(file->directory, file->tokens));
  print_outcome(options, {{"name", name}}, fmt::format("Revoked {}. {}", name, kReloadHint));
  return {};
}

}  // namespace

void add_token_commands(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<TokenArguments>();
  CLI::App& group = add_command_group(app, "token", "Create, list and revoke API tokens");

  CLI::App& create = *group.add_subcommand("create", "Create a token and print it");
  create.add_option("name", arguments->name, "A name for its holder")->required();
  const auto& roles = get_api_role_names();
  create.add_option("--role", arguments->role, "Each role includes the ones before it")
      ->transform(
          CLI::IsMember(std::vector<std::string>(roles.begin(), roles.end()), CLI::ignore_case))
      ->capture_default_str();
  set_action(create, [&options, arguments] { return run_create(options, *arguments); });

  set_action(*group.add_subcommand("list", "List the tokens' names and roles"),
             [&options] { return run_token_list(options); });

  CLI::App& revoke = *group.add_subcommand("revoke", "Revoke a token");
  revoke.add_option("name", arguments->name, "The token's name")->required();
  set_action(revoke, [&options, arguments] { return run_revoke(options, arguments->name); });
}

}  // namespace fleetbrain
