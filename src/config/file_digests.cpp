#include "config/file_digests.h"

#include "config/secrets.h"
#include "protocol/key_text.h"
#include "support/common/file.h"
#include "support/common/text.h"

namespace fleetbrain {

std::string compute_text_digest(std::string_view text) {
  // 48 bits, which a metric's value holds exactly.
  constexpr std::size_t kDigitCount = 12;
  std::string content;
  for (text = remove_byte_order_mark(text); !text.empty();) {
    const std::string_view line = trim_text(take_token(text, '\n'));
    if (!line.empty() && !line.starts_with('#')) {
      content.append(line).push_back('\n');
    }
  }
  return format_key(derive_key(SecretKey{}, "file digest", content)).substr(0, kDigitCount);
}

FileDigests compute_file_digests(const ConfigFile& config, const std::vector<ApiToken>* tokens) {
  FileDigests digests = {{"fleetbrain.toml", config.digest}};
  if (const auto certificate = read_file(config.get_secrets_directory() / kCertificateFileName)) {
    digests.emplace(kCertificateFileName, compute_text_digest(*certificate));
  }
  if (tokens != nullptr) {
    std::string text;
    std::string names;
    for (const ApiToken& token : *tokens) {
      // Earlier releases, whose digests must match, number the roles from kRead.
      const int role = static_cast<int>(token.role) - static_cast<int>(ApiRole::kRead);
      text += format_key(token.hash) + std::to_string(role) + render_token_limits(token);
      names += std::to_string(token.name.size()) + ':' + token.name + ';';
    }
    digests.emplace(kTokensFileName, compute_text_digest(text));
    digests.emplace(kTokenNamesDigestKey, compute_text_digest(names));
  }
  return digests;
}

}  // namespace fleetbrain
