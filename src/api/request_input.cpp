#include "api/request_input.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <charconv>
#include <cmath>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

using nlohmann::json;

Error make_range_error(std::string_view name, std::string_view type, auto min, auto max,
                       const json& value) {
  return {
      fmt::format("{} must be {} from {} to {}, got {}", name, type, min, max, quote_value(value))};
}

}  // namespace

Result<> check_fields(const json& value, std::string_view path,
                      std::initializer_list<std::string_view> field_names) {
  if (!value.is_object()) {
    return Error{fmt::format("{} must be an object, got {}", path.empty() ? "the body" : path,
                             quote_value(value))};
  }
  for (const auto& field : value.get_ref<const json::object_t&>()) {
    if (std::ranges::find(field_names, field.first) == field_names.end()) {
      return Error{fmt::format("unknown field {}; expected {}",
                               quote_value(get_field_path(path, field.first)),
                               fmt::join(field_names, ", "))};
    }
  }
  return {};
}

std::string get_field_path(std::string_view path, std::string_view field_name) {
  return fmt::format("{}{}{}", path, path.empty() ? "" : ".", field_name);
}

Result<std::optional<std::int64_t>> read_integer_field(const json& object, std::string_view path,
                                                       const char* name, std::int64_t min,
                                                       std::int64_t max) {
  const auto field = object.find(name);
  if (field == object.end() || field->is_null()) {
    return std::optional<std::int64_t>();
  }
  // Every permitted range is within 2^53, where a double is exact.
  const double number = field->is_number() ? field->get<double>() : NAN;
  if (!(number >= static_cast<double>(min) && number <= static_cast<double>(max)) ||
      number != std::floor(number)) {
    return make_range_error(get_field_path(path, name), "an integer", min, max, *field);
  }
  return std::optional(static_cast<std::int64_t>(number));
}

std::optional<std::string_view> find_parameter(const RouteRequest& request, std::string_view name) {
  const auto entry = request.parameters.find(name);
  if (entry == request.parameters.end() || entry->second.empty()) {
    return std::nullopt;
  }
  return entry->second;
}

Result<std::optional<double>> read_number_parameter(const RouteRequest& request,
                                                    std::string_view name, double min, double max) {
  const std::optional<std::string_view> text = find_parameter(request, name);
  if (!text) {
    return std::optional<double>();
  }
  double number = NAN;
  if (std::from_chars(text->begin(), text->end(), number).ptr != text->end() ||
      !(number >= min && number <= max)) {
    return make_range_error(name, "a number", min, max, *text);
  }
  return std::optional(number);
}

Result<std::optional<std::uint32_t>> read_integer_parameter(const RouteRequest& request,
                                                            std::string_view name,
                                                            std::uint32_t min, std::uint32_t max) {
  const Result<std::optional<double>> number = read_number_parameter(request, name, min, max);
  if (!number || (*number && **number != std::floor(**number))) {
    return make_range_error(name, "an integer", min, max, *find_parameter(request, name));
  }
  return *number ? std::optional(static_cast<std::uint32_t>(**number)) : std::nullopt;
}

Result<std::size_t> parse_keyword(std::string_view name, std::string_view text,
                                  std::span<const std::string_view> keywords) {
  for (std::size_t index = 0; index < keywords.size(); ++index) {
    if (boost::beast::iequals(keywords[index], text)) {
      return index;
    }
  }
  return Error{fmt::format("{} must be one of {}, got {}", name, fmt::join(keywords, ", "),
                           quote_value(text))};
}

proto::LedgerRequest make_site_request(const RouteRequest& request) {
  CHECK(request.site != nullptr);
  proto::LedgerRequest ledger_request;
  ledger_request.set_site_id(request.site->id.value);
  if (request.audit_entry) {
    *ledger_request.mutable_audit_entry() = *request.audit_entry;
  }
  ledger_request.set_write_id(request.write_id);
  return ledger_request;
}

}  // namespace fleetbrain
