#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "config/api_token.h"
#include "fleetbrain/result.h"
#include "protocol/keys.h"

// The secrets directory of docs/reference/configuration.md.
namespace fleetbrain {

inline constexpr std::string_view kClusterSecretFileName = "cluster.key";
inline constexpr std::string_view kTokensFileName = "tokens.toml";
inline constexpr std::string_view kAdminTokenFileName = "admin.token";
inline constexpr std::string_view kCertificateFileName = "tls.crt";
inline constexpr std::string_view kPrivateKeyFileName = "tls.key";
// In a data directory.
inline constexpr std::string_view kBrainIdFileName = "brain_id";

// Creates `directory` (mode 0700) with new random secrets (mode 0600). Fails, and changes nothing,
// if it exists. The TLS certificate is valid for localhost and for `hosts`.
Result<> create_secrets(const std::filesystem::path& directory,
                        const std::vector<std::string>& hosts = {});

// Returns the active secret.
Result<SecretKey> load_cluster_secret(const std::filesystem::path& directory);
// Reads a file that holds one token or key, without a byte order mark and surrounding whitespace.
Result<std::string> read_secret_file(const std::filesystem::path& path);

Result<std::vector<ApiToken>> load_api_tokens(const std::filesystem::path& directory);
// Both convert between tokens and the text of tokens.toml. `file_name` is for messages.
Result<std::vector<ApiToken>> parse_api_tokens(std::string_view text, std::string_view file_name);
std::string render_api_tokens(const std::vector<ApiToken>& tokens);
Result<> save_api_tokens(const std::filesystem::path& directory,
                         const std::vector<ApiToken>& tokens);
// Returns the TOML lines for the token's sites and expiry, which are empty if it has neither.
std::string render_token_limits(const ApiToken& token);
// Returns a new random bearer token.
std::string generate_api_token();

}  // namespace fleetbrain
