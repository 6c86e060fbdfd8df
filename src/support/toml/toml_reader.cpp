#include "support/toml/toml_reader.h"

#include <fmt/format.h>
#include <strings.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <sstream>
#include <unordered_set>

#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

struct Document {
  std::string file_name;
  std::unordered_set<const toml::node*> read_nodes;
  std::optional<Error> first_error;
};

std::string join_path(std::string_view table_path, std::string_view key) {
  return fmt::format("{}{}{}", table_path, table_path.empty() || key.empty() ? "" : ".", key);
}

std::string describe_node(const toml::node& node) {
  if (!node.is_value()) {
    return node.is_table() ? "a table" : "an array";
  }
  if (const auto* text = node.as_string()) {
    return quote_toml_string(text->get().substr(0, 80));
  }
  if (const auto* number = node.as_floating_point()) {
    return fmt::format("{}", number->get());  // toml++ would print 0.8 with 17 digits.
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(node);
  return stream.str();
}

std::optional<double> to_number(const toml::node& node) {
  if (const auto* integer = node.as_integer()) {
    return static_cast<double>(integer->get());
  }
  return node.value_exact<double>();
}

std::optional<std::int64_t> to_integer(const toml::node& node, std::int64_t min_value,
                                       std::int64_t max_value) {
  auto value = node.value_exact<std::int64_t>();
  if (const auto number = node.value_exact<double>();
      number && std::abs(*number) <= 0x1p53 && std::trunc(*number) == *number) {
    value = static_cast<std::int64_t>(*number);
  }
  return value && *value >= min_value && *value <= max_value ? value : std::nullopt;
}

using UnknownKey = std::pair<std::uint32_t, std::string>;  // Line and key path.

void collect_unknown_keys(const Document& document, const toml::node& node, const std::string& path,
                          std::vector<UnknownKey>& unknown_keys) {
  if (const auto* table = node.as_table()) {
    for (const auto& [key, child] : *table) {
      if (!document.read_nodes.contains(&child)) {
        unknown_keys.emplace_back(key.source().begin.line, join_path(path, key.str()));
      } else if (!child.is_value()) {
        collect_unknown_keys(document, child, join_path(path, key.str()), unknown_keys);
      }
    }
  } else if (const auto* array = node.as_array()) {
    for (std::size_t index = 0; index < array->size(); ++index) {
      collect_unknown_keys(document, (*array)[index], fmt::format("{}[{}]", path, index),
                           unknown_keys);
    }
  }
}

}  // namespace

struct TomlTable::State {
  Document* document;
  const toml::table* table;  // nullptr for an absent table.
  std::string path;
  std::uint32_t line;

  [[nodiscard]] const toml::node* find_node(std::string_view key) const {
    return table != nullptr ? table->get(key) : nullptr;
  }

  [[nodiscard]] const toml::node* read_node(std::string_view key) const {
    const toml::node* node = find_node(key);
    document->read_nodes.insert(node);
    return node;
  }

  void record_error(std::string_view key, std::string_view message) const {
    if (!document->first_error) {
      const toml::node* node = find_node(key);
      document->first_error = Error{fmt::format("{}:{}: {}: {}", document->file_name,
                                                node != nullptr ? node->source().begin.line : line,
                                                join_path(path, key), message)};
    }
  }

  void record_mismatch(std::string_view key, std::string_view expected,
                       const toml::node& node) const {
    record_error(key, fmt::format("expected {}, found {}", expected, describe_node(node)));
  }

  // `convert` returns std::nullopt for a node that is not what `expected` describes.
  template <typename T, typename Convert>
  T read_value(std::string_view key, T default_value, std::string_view expected,
               Convert convert) const {
    if (const toml::node* node = read_node(key)) {
      if (std::optional<T> value = convert(*node)) {
        return *std::move(value);
      }
      record_mismatch(key, expected, *node);
    }
    return default_value;
  }

  template <typename T, typename Convert>
  std::vector<T> read_array(std::string_view key, std::string_view expected,
                            Convert convert) const {
    std::vector<T> values;
    const toml::node* node = read_node(key);
    if (node != nullptr && !node->is_array()) {
      record_mismatch(key, expected, *node);
    } else if (node != nullptr) {
      for (const toml::node& element : *node->as_array()) {
        if (std::optional<T> value = convert(element)) {
          values.push_back(*std::move(value));
        } else {
          record_mismatch(key, expected, element);
        }
      }
    }
    return values;
  }

  [[nodiscard]] TomlTable make_child(const toml::table* child, std::string_view name) const {
    return TomlTable(
        std::make_shared<State>(State{document, child, join_path(path, name),
                                      child != nullptr ? child->source().begin.line : line}));
  }
};

bool TomlTable::has_key(std::string_view key) const { return state_->find_node(key) != nullptr; }

std::vector<std::string> TomlTable::get_keys() const {
  std::vector<std::string> keys;
  if (state_->table != nullptr) {
    for (const auto& entry : *state_->table) {
      keys.emplace_back(entry.first.str());
    }
  }
  std::ranges::stable_sort(keys, {}, [this](const std::string& key) {
    return state_->find_node(key)->source().begin.line;
  });
  return keys;
}

void TomlTable::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!has_key(key)) {
      report_error(key, "required key is missing");
    }
  }
}

void TomlTable::report_error(std::string_view key, std::string_view message) const {
  state_->record_error(key, message);
}

bool TomlTable::has_error() const { return state_->document->first_error.has_value(); }

std::int64_t TomlTable::get_int64(std::string_view key, std::int64_t default_value,
                                  std::int64_t min_value, std::int64_t max_value) const {
  return state_->read_value(
      key, default_value, fmt::format("an integer from {} to {}", min_value, max_value),
      [&](const toml::node& node) { return to_integer(node, min_value, max_value); });
}

double TomlTable::get_number(std::string_view key, double default_value, double min_value,
                             double max_value) const {
  const bool has_minimum = min_value > std::numeric_limits<double>::lowest();
  const std::string expected =
      max_value < std::numeric_limits<double>::max()
          ? fmt::format("a number from {} to {}", min_value, max_value)
          : (has_minimum ? fmt::format("a number of at least {}", min_value) : "a finite number");
  return state_->read_value(key, default_value, expected, [&](const toml::node& node) {
    const auto value = to_number(node);
    return value && *value >= min_value && *value <= max_value ? value : std::nullopt;
  });
}

Duration TomlTable::get_duration(std::string_view key, Duration default_value, double min_value,
                                 double max_value) const {
  CHECK(key.ends_with("_ms") || key.ends_with("_s"));
  const Duration unit = key.ends_with("_ms") ? Duration{1ms} : Duration{1s};
  const double value = get_number(key, std::nan(""), min_value, max_value);
  return std::isnan(value) ? default_value : scale_duration(unit, value);
}

bool TomlTable::get_boolean(std::string_view key, bool default_value) const {
  return state_->read_value(key, default_value, "true or false",
                            [](const toml::node& node) { return node.value_exact<bool>(); });
}

std::string TomlTable::get_string(std::string_view key, std::string_view default_value) const {
  return state_->read_value(key, std::string(default_value), "a string",
                            [](const toml::node& node) { return node.value_exact<std::string>(); });
}

std::size_t TomlTable::get_keyword_index(std::string_view key, std::size_t default_index,
                                         const std::vector<std::string_view>& keywords) const {
  const auto find_index = [&](const toml::node& node) -> std::optional<std::size_t> {
    const std::string text = node.value_exact<std::string>().value_or("");
    for (std::size_t index = 0; index < keywords.size(); ++index) {
      if (text.size() == keywords[index].size() &&
          strncasecmp(text.data(), keywords[index].data(), text.size()) == 0) {
        return index;
      }
    }
    return std::nullopt;
  };
  return state_->read_value(
      key, default_index, fmt::format("one of \"{}\"", fmt::join(keywords, "\", \"")), find_index);
}

std::vector<std::int64_t> TomlTable::get_integers(std::string_view key, std::int64_t min_value,
                                                  std::int64_t max_value) const {
  return state_->read_array<std::int64_t>(
      key, fmt::format("an array of integers from {} to {}", min_value, max_value),
      [&](const toml::node& node) { return to_integer(node, min_value, max_value); });
}

std::vector<double> TomlTable::get_numbers(std::string_view key) const {
  return state_->read_array<double>(key, "an array of finite numbers", [](const toml::node& node) {
    const auto value = to_number(node);
    return value && std::isfinite(*value) ? value : std::nullopt;
  });
}

std::vector<std::string> TomlTable::get_strings(std::string_view key) const {
  return state_->read_array<std::string>(key, "an array of strings", [](const toml::node& node) {
    return node.value_exact<std::string>();
  });
}

TomlTable TomlTable::get_table(std::string_view key) const {
  const toml::node* node = state_->read_node(key);
  if (node != nullptr && !node->is_table()) {
    state_->record_mismatch(key, fmt::format("a table, written [{}]", key), *node);
  }
  return state_->make_child(node != nullptr ? node->as_table() : nullptr, key);
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  std::size_t index = 0;
  return state_->read_array<TomlTable>(
      key, fmt::format("an array of tables, each written [[{}]]", key),
      [&](const toml::node& node) -> std::optional<TomlTable> {
        if (!node.is_table()) {
          return std::nullopt;
        }
        return state_->make_child(node.as_table(), fmt::format("{}[{}]", key, index++));
      });
}

Result<> parse_toml(std::string_view text, std::string_view file_name,
                    const TomlCallback& read_root) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Error{
        fmt::format("{}:{}: {}", file_name, error.source().begin.line, error.description())};
  }
  Document document{.file_name = std::string(file_name)};
  read_root(
      TomlTable(std::make_shared<TomlTable::State>(TomlTable::State{&document, &root, "", 1})));

  std::vector<UnknownKey> unknown_keys;
  collect_unknown_keys(document, root, "", unknown_keys);
  // A misspelled key is both missing and unknown, so those two errors are reported together. After
  // any other error, unread keys can be a consequence of it.
  if (document.first_error &&
      (unknown_keys.empty() || !document.first_error->message.ends_with("key is missing"))) {
    return *document.first_error;
  }
  if (unknown_keys.empty()) {
    return {};
  }
  const auto [line, path] = std::ranges::min(unknown_keys);
  return Error{fmt::format("{}:{}: {}: unknown key{}", file_name, line, path,
                           document.first_error ? "\n" + document.first_error->message : "")};
}

Result<> parse_toml_file(const std::filesystem::path& path, const TomlCallback& read_root) {
  const auto text = read_file(path, kMaxTomlFileBytes);
  RETURN_IF_ERROR(text);
  return parse_toml(*text, path.string(), read_root);
}

std::string quote_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace fleetbrain
