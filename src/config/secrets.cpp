#include "config/secrets.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "config/certificate.h"
#include "config/cluster_secret_file.h"
#include "config/time_text.h"
#include "protocol/key_text.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

constexpr mode_t kSecretFileMode = 0600;

ApiToken read_token(const TomlTable& table) {
  table.require_keys({"name", "role", "sha256"});
  const auto hash = parse_key(table.get_string("sha256"));
  if (!hash) {
    table.report_error("sha256", "expected 64 hexadecimal digits");
  }
  const std::string expiry_text = table.get_string("expires_at");
  const auto expiry_time = parse_utc_time(expiry_text);
  if (table.has_key("expires_at") && !expiry_time) {
    table.report_error("expires_at", R"(expected a time such as "2027-01-31T00:00:00Z", found )" +
                                         quote_toml_string(expiry_text));
  }
  const std::vector<std::string> sites = table.get_strings("sites");
  if (table.has_key("sites") && sites.empty()) {
    table.report_error("sites", "expected at least one site; omit the key to allow every site");
  }
  return {.name = table.get_string("name"),
          .role = table.get_keyword("role", ApiRole::kRead, get_api_role_names()),
          .hash = hash.value_or(TokenHash{}),
          .sites = sites,
          .expiry_time = expiry_time};
}

}  // namespace

Result<> create_secrets(const std::filesystem::path& directory,
                        const std::vector<std::string>& hosts) {
  const auto certificate = create_certificate(hosts);
  RETURN_IF_ERROR(certificate);
  if (mkdir(directory.c_str(), 0700) != 0) {
    return make_system_error("cannot create " + directory.string());
  }
  const std::string admin_token = generate_api_token();
  for (const auto& [file_name, content] :
       {std::pair{kClusterSecretFileName, format_key(generate_secret_key()) + "\n"},
        {kAdminTokenFileName, admin_token + "\n"},
        {kCertificateFileName, certificate->certificate},
        {kPrivateKeyFileName, certificate->private_key}}) {
    RETURN_IF_ERROR(replace_file(directory / file_name, content, kSecretFileMode));
  }
  return save_api_tokens(directory, {{"admin", ApiRole::kAdmin, hash_api_token(admin_token)}});
}

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  const auto text = read_file(path, 4096);
  RETURN_IF_ERROR(text);
  return std::string(trim_text(remove_byte_order_mark(*text)));
}

Result<SecretKey> load_cluster_secret(const std::filesystem::path& directory) {
  const auto secrets = load_cluster_secrets(directory);
  RETURN_IF_ERROR(secrets);
  return secrets->active.key;
}

Result<std::vector<ApiToken>> load_api_tokens(const std::filesystem::path& directory) {
  const auto text = read_file(directory / kTokensFileName, kMaxTomlFileBytes);
  RETURN_IF_ERROR(text);
  return parse_api_tokens(*text, (directory / kTokensFileName).string());
}

Result<std::vector<ApiToken>> parse_api_tokens(std::string_view text, std::string_view file_name) {
  std::vector<ApiToken> tokens;
  RETURN_IF_ERROR(parse_toml(text, file_name, [&](const TomlTable& root) {
    static_cast<void>(root.get_integer("format_version", 1, 1, 2));
    for (const TomlTable& table : root.get_tables("tokens")) {
      tokens.push_back(read_token(table));
    }
  }));
  return tokens;
}

std::string render_token_limits(const ApiToken& token) {
  std::string text;
  if (!token.sites.empty()) {
    std::vector<std::string> sites(token.sites.size());
    std::ranges::transform(token.sites, sites.begin(), quote_toml_string);
    text += fmt::format("sites = [{}]\n", fmt::join(sites, ", "));
  }
  if (token.expiry_time) {
    text += fmt::format("expires_at = \"{}\"\n", format_utc_time(*token.expiry_time));
  }
  return text;
}

std::string render_api_tokens(const std::vector<ApiToken>& tokens) {
  // Brains of earlier releases can read the file unless a token needs version 2.
  const bool needs_version_2 = std::ranges::any_of(tokens, [](const ApiToken& token) {
    return token.role == ApiRole::kMetrics || !render_token_limits(token).empty();
  });
  std::string text = fmt::format(
      "# Written by `fleetbrain token`. Brains reload this file on SIGHUP.\nformat_version = {}\n",
      needs_version_2 ? 2 : 1);
  for (const ApiToken& token : tokens) {
    text += fmt::format("\n[[tokens]]\nname = {}\nrole = \"{}\"\nsha256 = \"{}\"\n",
                        quote_toml_string(token.name), get_role_name(token.role),
                        format_key(token.hash));
    text += render_token_limits(token);
  }
  return text;
}

Result<> save_api_tokens(const std::filesystem::path& directory,
                         const std::vector<ApiToken>& tokens) {
  const std::string text = render_api_tokens(tokens);
  const std::filesystem::path path = directory / kTokensFileName;
  return std::filesystem::exists(path) ? update_file(path, text)
                                       : replace_file(path, text, kSecretFileMode);
}

std::string generate_api_token() { return "fbt_" + format_key(generate_secret_key()); }

}  // namespace fleetbrain
