#include "api/api_handler.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/beast/core/string.hpp>

#include "api/request_input.h"
#include "api/routes.h"
#include "config/time_text.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

using Parameters = decltype(RouteRequest::parameters);

Result<std::string> decode_percent(std::string_view text, bool is_query) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += is_query && text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    const auto byte = parse_integer<std::uint8_t>(digits, 16);
    if (!byte || digits.size() != 2) {
      return Error{fmt::format("invalid percent-encoding in {}", quote_value(text))};
    }
    decoded += static_cast<char>(*byte);
    index += 2;
  }
  return decoded;
}

// Calls visit(name, encoded value) for each placeholder of a matching path.
bool match_path(std::string_view pattern, std::string_view path, const auto& visit) {
  while (!pattern.empty() && !path.empty()) {
    const std::string_view expected = take_token(pattern, '/');
    const std::string_view segment = take_token(path, '/');
    if (expected.starts_with('{') && !segment.empty()) {
      visit(expected.substr(1, expected.size() - 2), segment);
    } else if (expected != segment) {
      return false;
    }
  }
  return pattern.empty() && path.empty();
}

bool match_path(std::string_view pattern, std::string_view path) {
  return match_path(pattern, path, [](std::string_view, std::string_view) {});
}

Result<Parameters> parse_parameters(const Route& route, std::string_view path,
                                    std::string_view query) {
  Parameters parameters;
  match_path(route.pattern, path, [&](std::string_view name, std::string_view value) {
    parameters.emplace(name, value);
  });
  for (auto& parameter : parameters) {
    Result<std::string> value = decode_percent(parameter.second, /*is_query=*/false);
    RETURN_IF_ERROR(value);
    parameter.second = std::move(*value);
  }
  while (!query.empty()) {
    std::string_view pair = take_token(query, '&');
    const std::string_view name = take_token(pair, '=');
    if (name.empty() && pair.empty()) {
      continue;
    }
    if (std::ranges::find(route.query_names, name) == route.query_names.end()) {
      return Error{route.query_names.empty()
                       ? fmt::format("unknown parameter {}; expected none", quote_value(name))
                       : fmt::format("unknown parameter {}; expected {}", quote_value(name),
                                     fmt::join(route.query_names, ", "))};
    }
    Result<std::string> value = decode_percent(pair, /*is_query=*/true);
    RETURN_IF_ERROR(value);
    if (!parameters.emplace(name, std::move(*value)).second) {
      return Error{fmt::format("parameter {} appears twice", name)};
    }
  }
  return parameters;
}

HttpResponse make_unmatched_response(const std::vector<Route>& routes, std::string_view method,
                                     std::string_view path) {
  std::vector<std::string_view> methods;
  for (const Route& route : routes) {
    if (match_path(route.pattern, path)) {
      methods.push_back(route.method);
      if (route.method == "GET") {
        methods.emplace_back("HEAD");
      }
    }
  }
  if (methods.empty()) {
    return make_problem_response(404, fmt::format("path {} does not exist", quote_value(path)));
  }
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  HttpResponse response = make_problem_response(
      405, fmt::format("method must be one of {}, got {}", allowed, quote_value(method)));
  response.headers.push_back({"Allow", allowed});
  return response;
}

Result<const ApiToken*> find_valid_token(const TokenSet& tokens, const HttpRequest& request) {
  std::string_view text = find_header(request.headers, "Authorization").value_or("");
  if (!boost::beast::iequals(take_token(text, ' '), "Bearer")) {
    return Error{"the header Authorization: Bearer TOKEN is missing"};
  }
  const ApiToken* token = tokens.find_token(trim_text(text, " "));
  if (token == nullptr) {
    return Error{"the bearer token is unknown or revoked"};
  }
  if (token->expiry_time && read_utc_clock() >= *token->expiry_time) {
    return Error{fmt::format("the token {} expired at {}", token->name,
                             format_utc_time(*token->expiry_time))};
  }
  return token;
}

HttpResponse make_unauthenticated_response(const Error& error) {
  HttpResponse response = make_problem_response(401, error.message);
  response.headers.push_back({"WWW-Authenticate", "Bearer"});
  return response;
}

// /v1/sites is filtered by the token's scope, and /v1/access has no data of any site.
Result<> check_token_scope(const Route& route, const RouteRequest& request) {
  if (request.token == nullptr || route.pattern == "/v1/sites" || route.pattern == "/v1/access" ||
      request.token->allows_site(find_parameter(request, "site").value_or(""))) {
    return {};
  }
  return Error{
      fmt::format("the token is limited to sites={}", fmt::join(request.token->sites, ","))};
}

Result<> add_audit_entry(const Route& route, RouteRequest& request) {
  constexpr std::size_t kMaxReasonBytes = 1024;
  constexpr std::size_t kMaxRecordedBodyBytes = 4096;
  const std::string reason(find_parameter(request, "reason").value_or(""));
  if (reason.size() > kMaxReasonBytes) {
    return Error{
        fmt::format("reason must have at most {} bytes, got {}", kMaxReasonBytes, reason.size())};
  }
  proto::AuditEntry& entry = request.audit_entry.emplace();
  entry.set_actor(request.token != nullptr ? request.token->name : "");
  entry.set_action(route.action);
  match_path(route.pattern, route.pattern, [&](std::string_view name, std::string_view) {
    if (name != "site") {
      entry.set_target(request.parameters.find(name)->second);
    }
  });
  entry.set_request(request.http.body.substr(0, kMaxRecordedBodyBytes));
  entry.set_reason(reason);
  return {};
}

// The id covers the whole request, so a key that is reused for another request suppresses nothing.
std::string compute_write_id(const RouteRequest& request) {
  constexpr std::size_t kWriteIdBytes = 16;
  const HttpRequest& http = request.http;
  const std::string_view key = find_header(http.headers, kIdempotencyKeyHeader).value_or("");
  if (key.empty()) {
    return {};
  }
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}", key, request.token != nullptr ? request.token->name : "",
                  http.target, http.body);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return {digest.begin(), digest.begin() + kWriteIdBytes};
}

Result<> run_route(const Route& route, RouteRequest& request, const HttpCallback& callback) {
  if (!route.action.empty()) {
    RETURN_IF_ERROR(add_audit_entry(route, request));
    request.write_id = compute_write_id(request);
    // Its client may have timed out and moved on, although the connection is open.
    if (constexpr Duration kMaxKeylessAge = 1s;
        request.write_id.empty() && request.http.unread_time > kMaxKeylessAge) {
      callback(request.now, make_problem_response(429, "this server read the request too late"));
      return {};
    }
  }
  return route.handler(request, callback);
}

}  // namespace

ApiHandler::ApiHandler(std::shared_ptr<const ClusterConfig> config, TokenSet tokens,
                       LedgerClient& ledger)
    : config_(std::move(config)), tokens_(std::move(tokens)), ledger_(ledger) {
  add_task_routes(*this);
  add_group_routes(*this);
  add_resolutions_route(*this);
  add_pick_routes(*this);
  add_status_routes(*this);
  add_robot_routes(*this);
  add_model_routes(*this);
  add_takeover_routes(*this);
  add_timing_routes(*this);
  add_dashboard_routes(*this);
  add_ledger_routes(*this);
  add_resume_route(*this);
  add_audit_routes(*this);
  add_retention_routes(*this);
}

void ApiHandler::handle_request(BrainTime now, const HttpRequest& request,
                                const HttpCallback& callback) {
  std::string_view query = request.target;
  const std::string_view path = take_token(query, '?');
  // The transport omits the body of a response to HEAD.
  const std::string_view method =
      request.method == "HEAD" ? "GET" : std::string_view(request.method);
  const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
    return candidate.method == method && match_path(candidate.pattern, path);
  });
  if (route == routes_.end()) {
    return callback(now, make_unmatched_response(routes_, request.method, path));
  }
  const Result<const ApiToken*> token = route->role ? find_valid_token(tokens_, request) : nullptr;
  if (!token) {
    return callback(now, make_unauthenticated_response(token.error()));
  }
  if (const std::optional<ApiRole> role = route->role; role && (*token)->role < *role) {
    return callback(now,
                    make_problem_response(
                        403, fmt::format("the token has role={}, and this request needs role={}",
                                         get_role_name((*token)->role), get_role_name(*role))));
  }
  Result<Parameters> parameters = parse_parameters(*route, path, query);
  if (!parameters) {
    return callback(now, make_problem_response(400, parameters.error().message));
  }
  RouteRequest route_request{now, request, std::move(*parameters), /*site=*/nullptr, *token};
  if (const Result<> result = check_token_scope(*route, route_request); !result) {
    return callback(now, make_problem_response(403, result.error().message));
  }
  if (const auto site_name = find_parameter(route_request, "site")) {
    route_request.site = config_->find_site(*site_name);
    if (route_request.site == nullptr) {
      return callback(now, make_problem_response(404, fmt::format("site {} does not exist",
                                                                  quote_value(*site_name))));
    }
  }
  if (const Result<> result = run_route(*route, route_request, callback); !result) {
    callback(now, make_problem_response(400, result.error().message));
  }
}

std::optional<HttpResponse> ApiHandler::authenticate_request(const HttpRequest& request) const {
  const auto token = find_valid_token(tokens_, request);
  return token ? std::nullopt : std::optional(make_unauthenticated_response(token.error()));
}

void ApiHandler::add_route(Route route) {
  if (!route.action.empty()) {
    route.query_names.emplace_back("reason");
  }
  routes_.push_back(std::move(route));
}

void ApiHandler::call_ledger(BrainTime now, proto::LedgerRequest request, HttpCallback callback,
                             ResponseRenderer renderer) {
  ledger_.submit_request(now, std::move(request), kLedgerTimeout,
                         [callback = std::move(callback), renderer = std::move(renderer)](
                             BrainTime response_time, const proto::LedgerResponse& response) {
                           callback(response_time,
                                    response.status() == proto::LedgerResponse::STATUS_OK
                                        ? renderer(response)
                                        : make_problem_response(response));
                         });
}

bool is_keyless_action(const HttpRequest& request) {
  return request.method == "POST" && !request.target.ends_with("/tasks") &&
         find_header(request.headers, kIdempotencyKeyHeader).value_or("").empty();
}

HttpResponse make_problem_response(const proto::LedgerResponse& response) {
  const std::string& message = response.error_message();
  switch (response.status()) {
    case proto::LedgerResponse::STATUS_INVALID:
      return make_problem_response(400, message);
    case proto::LedgerResponse::STATUS_DENIED:
      return make_problem_response(403, message);
    case proto::LedgerResponse::STATUS_NOT_FOUND:
      return make_problem_response(404, message);
    case proto::LedgerResponse::STATUS_CONFLICT:
      return make_problem_response(409, message);
    case proto::LedgerResponse::STATUS_OVERLOADED:
      return make_problem_response(429, message);
    default:
      return make_problem_response(
          503, fmt::format("the outcome is unknown; send the same request again ({})",
                           message.empty() ? "no leader of the site answered" : message));
  }
}

}  // namespace fleetbrain
