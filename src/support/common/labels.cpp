#include "support/common/labels.h"

#include <algorithm>

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxLabelCount = 16;
// A robot's labels share one packet with its outcomes.
constexpr std::size_t kMaxLabelSetBytes = 256;

bool is_label_byte(unsigned char byte) {
  return byte > ' ' && byte != 0x7f && byte != kLabelTerminator && byte != ';';
}

}  // namespace

Result<std::string> make_label_set(std::vector<std::string> labels) {
  for (std::size_t index = 0; index < labels.size(); ++index) {
    if (labels[index].empty() || !std::ranges::all_of(labels[index], is_label_byte)) {
      return Error{"labels[" + std::to_string(index) +
                   "] is empty, or has a space, a comma, a semicolon or a control character"};
    }
  }
  std::ranges::sort(labels);
  labels.erase(std::unique(labels.begin(), labels.end()), labels.end());
  std::string label_set;
  for (const std::string& label : labels) {
    label_set.append(label) += kLabelTerminator;
  }
  if (const std::size_t byte_count = label_set.size() - labels.size();
      labels.size() > kMaxLabelCount || byte_count > kMaxLabelSetBytes) {
    return Error{"labels has " + std::to_string(labels.size()) + " labels with " +
                 std::to_string(byte_count) + " bytes, expected at most " +
                 std::to_string(kMaxLabelCount) + " with " + std::to_string(kMaxLabelSetBytes)};
  }
  return label_set;
}

bool is_label_set(std::string_view text) {
  std::vector<std::string> labels;
  for (std::string_view rest = text; !rest.empty() && labels.size() <= kMaxLabelCount;) {
    labels.emplace_back(take_token(rest, kLabelTerminator));
  }
  const Result<std::string> label_set = make_label_set(std::move(labels));
  return label_set && *label_set == text;
}

bool includes_labels(std::string_view label_set, std::string_view required_labels) {
  while (!required_labels.empty()) {
    const std::string_view label = take_token(required_labels, kLabelTerminator);
    while (take_token(label_set, kLabelTerminator) != label) {
      if (label_set.empty()) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace fleetbrain
