#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

// A strict view of one TOML table. A getter returns `default_value` if the key is absent. If the
// value has the wrong type or is out of range, it records an error for parse_toml to return, and
// also returns `default_value`, so callers need no error handling. Ranges are inclusive. Valid only
// inside the callback of parse_toml.
class TomlTable {
 public:
  struct State;
  explicit TomlTable(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  [[nodiscard]] bool has_key(std::string_view key) const;
  // In file order.
  [[nodiscard]] std::vector<std::string> get_keys() const;
  // Records an error for each absent key.
  void require_keys(std::initializer_list<std::string_view> keys) const;
  // Records "<file>:<line>: <key path>: <message>". An absent key gets the line of the table.
  void report_error(std::string_view key, std::string_view message) const;
  // Whether any table of the document has recorded an error.
  [[nodiscard]] bool has_error() const;

  // Accepts 5.0 for 5.
  template <std::integral T>
  [[nodiscard]] T get_integer(std::string_view key, T default_value, std::int64_t min_value,
                              std::int64_t max_value) const {
    return static_cast<T>(
        get_int64(key, static_cast<std::int64_t>(default_value), min_value, max_value));
  }
  // Accepts 5 for 5.0, and refuses nan and inf.
  [[nodiscard]] double get_number(std::string_view key, double default_value,
                                  double min_value = std::numeric_limits<double>::lowest(),
                                  double max_value = std::numeric_limits<double>::max()) const;
  // The unit of the value and of the range is the key's suffix: "_ms" or "_s".
  [[nodiscard]] Duration get_duration(std::string_view key, Duration default_value,
                                      double min_value, double max_value) const;
  [[nodiscard]] bool get_boolean(std::string_view key, bool default_value) const;
  [[nodiscard]] std::string get_string(std::string_view key,
                                       std::string_view default_value = {}) const;
  // Returns the index in `keywords` of the value, ignoring letter case.
  [[nodiscard]] std::size_t get_keyword_index(std::string_view key, std::size_t default_index,
                                              const std::vector<std::string_view>& keywords) const;
  // `keywords` lists the enumerators' names in order, starting from the value 0.
  template <typename Enum>
  [[nodiscard]] Enum get_keyword(std::string_view key, Enum default_value,
                                 const std::vector<std::string_view>& keywords) const {
    return static_cast<Enum>(
        get_keyword_index(key, static_cast<std::size_t>(default_value), keywords));
  }

  // An absent key gives an empty array or table.
  [[nodiscard]] std::vector<std::int64_t> get_integers(std::string_view key, std::int64_t min_value,
                                                       std::int64_t max_value) const;
  [[nodiscard]] std::vector<double> get_numbers(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> get_strings(std::string_view key) const;
  [[nodiscard]] TomlTable get_table(std::string_view key) const;
  [[nodiscard]] std::vector<TomlTable> get_tables(std::string_view key) const;

 private:
  [[nodiscard]] std::int64_t get_int64(std::string_view key, std::int64_t default_value,
                                       std::int64_t min_value, std::int64_t max_value) const;

  std::shared_ptr<const State> state_;
};

using TomlCallback = std::function<void(const TomlTable& root)>;

// Parses `text` and passes its root table to `read_root`. Fails on a syntax error, on a recorded
// error, and on a key that no getter has read. Messages start with "<file_name>:<line>: ".
Result<> parse_toml(std::string_view text, std::string_view file_name,
                    const TomlCallback& read_root);
inline constexpr std::size_t kMaxTomlFileBytes = 16 << 20;
// parse_toml for a file of at most kMaxTomlFileBytes.
Result<> parse_toml_file(const std::filesystem::path& path, const TomlCallback& read_root);

// Returns `text` as a TOML string literal.
std::string quote_toml_string(std::string_view text);

}  // namespace fleetbrain
