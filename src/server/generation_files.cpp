#include "server/generation_files.h"

#include <fmt/format.h>

#include "config/marker_files.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

// A name continues with TERM_GENERATION-GENERATION and the suffix.
std::string make_generation_prefix(SiteId site_id) {
  return fmt::format("v1-site-{}-terms-", site_id.value);
}

}  // namespace

Result<> save_generation_file(const std::filesystem::path& parent_directory, SiteId site_id,
                              GenerationRecord record) {
  return create_marker_files(
      parent_directory,
      {fmt::format("{}{}-{}{}", make_generation_prefix(site_id), record.term_generation,
                   record.generation, kGenerationFileSuffix)});
}

Result<std::vector<GenerationRecord>> load_generation_files(
    const std::filesystem::path& parent_directory, SiteId site_id) {
  const auto names = list_marker_files(parent_directory);
  RETURN_IF_ERROR(names);
  const std::string prefix = make_generation_prefix(site_id);
  std::vector<GenerationRecord> records;
  for (std::string_view name : *names) {
    if (name.starts_with(prefix) && name.ends_with(kGenerationFileSuffix)) {
      name.remove_prefix(prefix.size());
      const auto term_generation = parse_integer<std::uint32_t>(take_token(name, '-'));
      const auto generation = parse_integer<std::uint32_t>(take_token(name, '.'));
      if (term_generation && generation) {
        records.push_back({*term_generation, *generation});
      }
    }
  }
  return records;
}

}  // namespace fleetbrain
