#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/token_set.h"
#include "config/cluster_config.h"
#include "ledger/ledger_client.h"
#include "support/http/http_message.h"

namespace fleetbrain {

// A request that has matched a route and passed the token check. Valid during the handler call.
struct RouteRequest {
  BrainTime now;
  const HttpRequest& http;
  // The path's placeholders and the query's parameters, percent-decoded.
  std::map<std::string, std::string, std::less<>> parameters;
  // Set if the pattern has {site}. An unknown site gets 404 before the handler runs.
  const SiteConfig* site = nullptr;
  const ApiToken* token = nullptr;               // Set if the route has a role.
  std::optional<proto::AuditEntry> audit_entry;  // Set if the route has an action.
  std::string write_id;  // Set if the route has an action, and the request an Idempotency-Key.
};

// Either returns an Error, which becomes a 400 response, or arranges for `callback` to run once.
using RouteHandler = std::function<Result<>(const RouteRequest& request, HttpCallback callback)>;

struct Route {
  std::string method;
  std::string pattern;                   // For example "/v1/sites/{site}/tasks/{id}".
  std::optional<ApiRole> role;           // std::nullopt: no token is needed.
  std::vector<std::string> query_names;  // Any other query parameter gets 400.
  RouteHandler handler;
  // Its name in the audit log, such as "task.cancel"; empty for a route that is not recorded. A
  // route with an action also accepts the query parameter `reason`.
  std::string action;
};

// Builds the response for a LedgerResponse with STATUS_OK.
using ResponseRenderer = std::function<HttpResponse(const proto::LedgerResponse& response)>;

// The HTTP API of one brain (docs/reference/api.md). Reads no file but a time zone's, has no timer,
// and reads a clock only for a token that expires. Not thread-safe: call it on the thread of the
// LedgerClient, and destroy it after the last callback.
class ApiHandler {
 public:
  // Registers the task, pick, robot and status routes, and the dashboard.
  ApiHandler(std::shared_ptr<const ClusterConfig> config, TokenSet tokens, LedgerClient& ledger);
  ApiHandler(const ApiHandler&) = delete;
  ApiHandler& operator=(const ApiHandler&) = delete;

  // `callback` runs exactly once, possibly inside this call.
  void handle_request(BrainTime now, const HttpRequest& request, const HttpCallback& callback);
  // Returns the refusal of a request that has no valid token of any role.
  [[nodiscard]] std::optional<HttpResponse> authenticate_request(const HttpRequest& request) const;
  void update_config(std::shared_ptr<const ClusterConfig> config) { config_ = std::move(config); }
  void update_tokens(TokenSet tokens) { tokens_ = std::move(tokens); }

  void add_route(Route route);
  [[nodiscard]] const std::vector<Route>& get_routes() const { return routes_; }

  // For route handlers.
  [[nodiscard]] const ClusterConfig& get_config() const { return *config_; }
  LedgerClient& get_ledger() { return ledger_; }
  // Sends `request` to its site's leader. A status other than STATUS_OK becomes a problem response.
  void call_ledger(BrainTime now, proto::LedgerRequest request, HttpCallback callback,
                   ResponseRenderer renderer);

 private:
  std::shared_ptr<const ClusterConfig> config_;
  TokenSet tokens_;
  LedgerClient& ledger_;
  std::vector<Route> routes_;
};

// How long a request waits for a leader before it gets 503.
inline constexpr Duration kLedgerTimeout = 3s;

// A client repeats its value in each attempt of one write.
inline constexpr const char* kIdempotencyKeyHeader = "Idempotency-Key";

// True for a POST without that header, unless it is a submission, whose ids identify it.
bool is_keyless_action(const HttpRequest& request);

// The problem response for a LedgerResponse whose status is not STATUS_OK.
HttpResponse make_problem_response(const proto::LedgerResponse& response);

}  // namespace fleetbrain
