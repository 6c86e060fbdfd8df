#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "support/common/text.h"

// A label set is one string: its distinct labels in byte order, each followed by kLabelTerminator.
namespace fleetbrain {

inline constexpr char kLabelTerminator = ',';

Result<std::string> make_label_set(std::vector<std::string> labels);

// Whether make_label_set can have returned `text`.
bool is_label_set(std::string_view text);

bool includes_labels(std::string_view label_set, std::string_view required_labels);

// Visits the entries whose key is `prefix` followed by a subset of `label_set`.
void visit_label_subsets(auto& map, std::string_view label_set, const auto& visit,
                         std::string& prefix) {
  auto entry = map.lower_bound(prefix);
  if (entry != map.end() && entry->first == prefix) {
    visit(entry->first, entry->second);
    ++entry;
  }
  if (entry == map.end() || !entry->first.starts_with(prefix)) {
    return;
  }
  for (const std::size_t prefix_size = prefix.size(); !label_set.empty();) {
    prefix.resize(prefix_size);
    prefix.append(take_token(label_set, kLabelTerminator)) += kLabelTerminator;
    visit_label_subsets(map, label_set, visit, prefix);
  }
}

// Calls visit(key, value) for each key of the ordered `map` that is a subset of `label_set`. The
// map is searched as a trie, so its other keys cost nothing.
void visit_label_subsets(auto& map, std::string_view label_set, const auto& visit) {
  std::string prefix;
  visit_label_subsets(map, label_set, visit, prefix);
}

}  // namespace fleetbrain
