#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/api_token.h"
#include "config/config_file.h"

namespace fleetbrain {

// Hexadecimal digests of the files that a reload reads, by file name. They show whether two hosts
// have the same content.
using FileDigests = std::map<std::string, std::string>;
// A separate entry, because the digest of tokens.toml must equal that of earlier releases.
inline constexpr std::string_view kTokenNamesDigestKey = "tokens.toml (names)";

// Ignores a byte order mark, line endings, indentation, blank lines and comment lines.
std::string compute_text_digest(std::string_view text);

// Covers the configuration file, the certificate and `tokens`. A file that cannot be read is
// omitted, as is `tokens` if it is nullptr.
FileDigests compute_file_digests(const ConfigFile& config, const std::vector<ApiToken>* tokens);

}  // namespace fleetbrain
