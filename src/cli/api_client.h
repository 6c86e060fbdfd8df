#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/output.h"
#include "support/http/http_client.h"

namespace fleetbrain {

// The CLI's access to the HTTP API. Not thread-safe.
class ApiClient {
 public:
  // Needs the configuration file, unless --api and a token are given.
  static Result<ApiClient> create_client(const GlobalOptions& options);
  static Result<ApiClient> create_client(const GlobalOptions& options, const ConfigFile& config);

  // Sends an idempotent request to any brain. After a connection error, 429, a status from 500 or a
  // refusal by an earlier release, it tries the next brain, until --timeout. `hold_time` is how
  // long the brain may wait before it answers. A status outside 200-299 becomes an Error with the
  // problem's detail, and the status as its code. The Error says if a write may have taken effect.
  Result<HttpResponse> send_request(HttpRequest request, Duration hold_time = {});
  // The same for JSON. A null `body` is not sent.
  Result<Json> get_json(const std::string& target, Duration hold_time = {});
  Result<Json> post_json(const std::string& target, const Json& body = {});
  void select_next_brain();

  // Retries the request on each of `brains`, in parallel. The results are in the same order.
  [[nodiscard]] std::vector<Result<Json>> call_brains(const std::vector<BrainConfig>& brains,
                                                      const std::string& method,
                                                      const std::string& target) const;
  // The same for GET /v1/brain, with one short attempt, for callers that expect stopped brains.
  // It adds the field "api", with the URL of the address that has answered.
  [[nodiscard]] std::vector<Result<Json>> probe_brains(
      const std::vector<BrainConfig>& brains) const;

 private:
  ApiClient() = default;
  [[nodiscard]] ApiClient make_brain_client(const BrainConfig& brain) const;
  // `config` may be nullptr if `options` has --api and a token.
  static Result<ApiClient> configure_client(const GlobalOptions& options, const ConfigFile* config);
  [[nodiscard]] HttpRequest add_credentials_and_reason(HttpRequest request) const;

  std::vector<HttpOrigin> origins_;
  std::size_t origin_index_ = 0;
  std::unique_ptr<HttpClient> client_;
  std::filesystem::path ca_path_;
  HttpHeader authorization_;
  std::string reason_;  // Sent with each POST.
  Duration timeout_{};
  Duration attempt_timeout_{};
  bool can_fail_over_ = false;
};

// Returns "/v1/sites/<site>".
std::string get_site_path(std::string_view site_name);

// Appends to `path` the query parameters whose value is not empty, percent-encoded.
std::string make_target(std::string path,
                        const std::vector<std::pair<std::string_view, std::string>>& parameters);

// One request with a new client.
Result<Json> get_json(const GlobalOptions& options, const std::string& target);
Result<Json> post_json(const GlobalOptions& options, const std::string& target,
                       const Json& body = {});

}  // namespace fleetbrain
