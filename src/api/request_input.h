#pragma once

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "api/api_handler.h"
#include "api/strict_json.h"

// Validation of request bodies and parameters. Each Error names the field and its value.
namespace fleetbrain {

// Fails unless `value` is an object with no other keys than `field_names`. `path` names the value,
// and is empty for the body.
Result<> check_fields(const nlohmann::json& value, std::string_view path,
                      std::initializer_list<std::string_view> field_names);
std::string get_field_path(std::string_view path, std::string_view field_name);

// Returns std::nullopt if the field is absent or null. Accepts 5.0 for 5.
Result<std::optional<std::int64_t>> read_integer_field(const nlohmann::json& object,
                                                       std::string_view path, const char* name,
                                                       std::int64_t min, std::int64_t max);

// Returns std::nullopt if the parameter is absent or empty.
std::optional<std::string_view> find_parameter(const RouteRequest& request, std::string_view name);
Result<std::optional<double>> read_number_parameter(const RouteRequest& request,
                                                    std::string_view name, double min, double max);
Result<std::optional<std::uint32_t>> read_integer_parameter(const RouteRequest& request,
                                                            std::string_view name,
                                                            std::uint32_t min, std::uint32_t max);

// Returns the index of `text` in `keywords`, without regard to case.
Result<std::size_t> parse_keyword(std::string_view name, std::string_view text,
                                  std::span<const std::string_view> keywords);

// A request without a body to the site that the path names, with the route's audit entry.
proto::LedgerRequest make_site_request(const RouteRequest& request);

}  // namespace fleetbrain
