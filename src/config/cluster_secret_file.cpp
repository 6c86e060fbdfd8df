#include "config/cluster_secret_file.h"

#include <fmt/format.h>

#include "config/file_digests.h"
#include "config/secrets.h"
#include "protocol/key_text.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

NumberedSecret read_numbered_secret(const TomlTable& table) {
  table.require_keys({"number", "key"});
  const auto key = parse_key(table.get_string("key"));
  if (!key) {
    table.report_error("key", "expected 64 hexadecimal digits");
  }
  return {table.get_integer("number", 0U, 0, kMaxSecretNumber), key.value_or(SecretKey{})};
}

std::string render_cluster_secrets(const ClusterSecrets& secrets) {
  const auto render_table = [](std::string_view name, const NumberedSecret& secret) {
    return fmt::format("\n[{}]\nnumber = {}\nkey = \"{}\"\n", name, secret.number,
                       format_key(secret.key));
  };
  return "# Written by `fleetbrain secret`. Brains read this file when they start.\n"
         "format_version = 2\n" +
         render_table("active", secrets.active) +
         (secrets.secondary ? render_table("secondary", *secrets.secondary) : "");
}

}  // namespace

Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kClusterSecretFileName;
  const auto text = read_secret_file(path);
  RETURN_IF_ERROR(text);
  if (const auto key = parse_key(*text)) {
    return ClusterSecrets(*key);
  }
  if (text->find("format_version") == std::string::npos) {
    return Error{path.string() + ":1: expected 64 hexadecimal digits"};
  }
  ClusterSecrets secrets;
  RETURN_IF_ERROR(parse_toml(*text, path.string(), [&](const TomlTable& root) {
    root.require_keys({"active"});
    static_cast<void>(root.get_integer("format_version", 2, 2, 2));
    secrets.active = read_numbered_secret(root.get_table("active"));
    if (root.has_key("secondary") &&
        secrets.secondary.emplace(read_numbered_secret(root.get_table("secondary"))).number ==
            secrets.active.number) {
      root.report_error("secondary", "its number must differ from that of the active secret");
    }
  }));
  return secrets;
}

Result<> save_cluster_secrets(const std::filesystem::path& directory,
                              const ClusterSecrets& secrets) {
  return update_file(directory / kClusterSecretFileName, render_cluster_secrets(secrets));
}

std::string compute_secrets_digest(const ClusterSecrets& secrets) {
  return compute_text_digest(render_cluster_secrets(secrets));
}

}  // namespace fleetbrain
