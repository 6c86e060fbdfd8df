#include <fmt/format.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "cli/output.h"
#include "config/secrets.h"
#include "config/time_text.h"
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
  std::vector<std::string> sites;
  std::optional<double> lifetime_days;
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

// Returns the token without its hash.
Result<ApiToken> describe_token(const GlobalOptions& options, const TokenArguments& arguments) {
  RETURN_IF_ERROR(validate_name(arguments.name));
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  for (const std::string& site_name : arguments.sites) {
    RETURN_IF_ERROR(find_site(*config, site_name));
  }
  const auto& roles = get_api_role_names();
  ApiToken token{
      .name = arguments.name,
      .role = static_cast<ApiRole>(std::ranges::find(roles, arguments.role) - roles.begin()),
      .sites = arguments.sites};
  if (token.role == ApiRole::kMetrics && !token.sites.empty()) {
    return Error{"--site does not apply to role=metrics: a brain's metrics cover every site"};
  }
  if (arguments.lifetime_days) {
    token.expiry_time = read_utc_clock() + std::chrono::ceil<std::chrono::seconds>(
                                               *arguments.lifetime_days * std::chrono::days(1));
  }
  return token;
}

Json make_token_row(const ApiToken& token) {
  return {{"name", token.name},
          {"role", get_role_name(token.role)},
          {"sites", token.sites.empty() ? Json() : Json(token.sites)},
          {"expires_at", token.expiry_time ? Json(format_utc_time(*token.expiry_time)) : Json()}};
}

Result<> run_create(const GlobalOptions& options, const TokenArguments& arguments) {
  auto entry = describe_token(options, arguments);
  RETURN_IF_ERROR(entry);
  auto file = load_token_file(options, /*is_for_update=*/true);
  RETURN_IF_ERROR(file);
  if (std::ranges::find(file->tokens, arguments.name, &ApiToken::name) != file->tokens.end()) {
    return Error{fmt::format("a token named \"{}\" already exists", arguments.name)};
  }
  RETURN_IF_ERROR(restrict_output_file());
  const std::string token = generate_api_token();
  entry->hash = hash_api_token(token);
  file->tokens.push_back(*entry);
  RETURN_IF_ERROR(save_api_tokens(file->directory, file->tokens));
  Json row = make_token_row(*entry);
  row["token"] = token;
  print_outcome(options, row, token);
  flush_output();
  print_diagnostic("The token is shown only now. {}\n", kReloadHint);
  return {};
}

Result<> run_token_list(const GlobalOptions& options) {
  const auto file = load_token_file(options, /*is_for_update=*/false);
  RETURN_IF_ERROR(file);
  Json rows = Json::array();
  for (const ApiToken& token : file->tokens) {
    rows.push_back(make_token_row(token));
  }
  print_rows(options, rows, {"name", "role", "sites", "expires_at"});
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
  create.add_option("--site", arguments->sites, "Limit the token to this site; repeatable [all]")
      ->delimiter(',')
      ->allow_extra_args(false);
  create
      .add_option("--expires-in-days", arguments->lifetime_days,
                  "Its lifetime, such as 90 or 0.5 [unlimited]")
      ->check(CLI::Range(1e-5, 36'500.0));
  set_action(create, [&options, arguments] { return run_create(options, *arguments); });

  set_action(*group.add_subcommand("list", "List the tokens' names, roles and limits"),
             [&options] { return run_token_list(options); });

  CLI::App& revoke = *group.add_subcommand("revoke", "Revoke a token");
  revoke.add_option("name", arguments->name, "The token's name")->required();
  set_action(revoke, [&options, arguments] { return run_revoke(options, arguments->name); });
}

}  // namespace fleetbrain
