#include "cli/api_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <random>
#include <set>
#include <thread>

#include "api/api_handler.h"
#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"
#include "support/http/async_http_client.h"

namespace fleetbrain {
namespace {

constexpr const char* kTokenVariable = "FLEETBRAIN_TOKEN";
constexpr Duration kAttemptTimeout = kLedgerTimeout + 2s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kBrainTimeout = 2s;
constexpr std::size_t kMaxParallelRequestCount = 128;

Result<std::string> read_token(const GlobalOptions& options,
                               const std::filesystem::path& secrets_directory) {
  if (!options.token_path.empty()) {
    return read_secret_file(options.token_path);
  }
  const char* token = getenv(kTokenVariable);
  return token != nullptr ? Result<std::string>(std::string(trim_text(token)))
                          : read_secret_file(secrets_directory / kAdminTokenFileName);
}

std::string generate_idempotency_key() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

Result<HttpResponse> require_success(Result<HttpResponse> response) {
  if (!response || response->status / 100 == 2) {
    return response;
  }
  const Json problem = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  return Error{
      fmt::format("{} (HTTP {})",
                  problem.contains("detail") ? format_cell(problem["detail"]) : "no detail",
                  response->status),
      response->status};
}

Result<Json> parse_body(const Result<HttpResponse>& response) {
  RETURN_IF_ERROR(response);
  return parse_response_json(response->body);
}

// The response to a bootstrap or a declaration has a status of 2xx even if it must be sent to a
// replica again. That is equivalent to 503.
Result<HttpResponse> require_complete_write(const HttpRequest& request,
                                            Result<HttpResponse> response) {
  if (!response || request.method != "POST" || request.target.ends_with("/tasks")) {
    return response;
  }
  const Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  for (const Json& entry : body.contains("replicas") ? body.at("replicas") : Json::array()) {
    if (const std::string detail = format_cell(entry.value("detail", Json()));
        detail.ends_with("; send it again")) {
      return Error{detail, 503};
    }
  }
  return response;
}

bool is_refusal(const Error& error) { return error.code >= 300 && error.code < 500; }

// True if the brain's release lacks the path, a parameter or a field.
bool is_unsupported_request(const Error& error) {
  return (error.code == 404 && error.message.starts_with("path ")) ||
         (error.code == 400 && (error.message.starts_with("unknown parameter ") ||
                                error.message.starts_with("unknown field ")));
}

// An id with other content refuses every copy of a submission. Any other refusal applies to one.
bool refuses_every_copy(const HttpRequest& request, int status) {
  return status == 409 && request.target.ends_with("/tasks");
}

// Returns the result of a write of which an earlier copy may have taken effect, or still may.
Result<HttpResponse> report_unknown_outcome(const HttpRequest& request,
                                            Result<HttpResponse> response) {
  const auto make_error = [](const std::string& detail, int status) {
    return Error{"the outcome is unknown, because an attempt had no definite answer: " + detail,
                 status};
  };
  if (!response) {
    const Error& error = response.error();
    return refuses_every_copy(request, error.code) ? error : make_error(error.message, error.code);
  }
  if (const Result<Json> body = parse_body(response); body && body->contains("results")) {
    for (const Json& result : body->at("results")) {
      if (const int status = result.at("status");
          status >= 400 && !refuses_every_copy(request, status)) {
        return make_error(fmt::format("id={} got {} (HTTP {})", format_cell(result.at("id")),
                                      format_cell(result.at("detail")), status),
                          status);
      }
    }
  }
  return response;
}

// Empty if the brain's name does not resolve.
std::vector<HttpOrigin> list_origins(const BrainConfig& brain) {
  if (brain.api_name.empty()) {
    return {make_origin(brain.api_endpoint)};
  }
  std::vector<HttpOrigin> origins;
  std::ranges::transform(brain.api_candidates, std::back_inserter(origins), make_origin);
  return origins;
}

std::vector<Result<Json>> call_in_parallel(
    const std::vector<BrainConfig>& brains,
    const std::function<Result<Json>(const BrainConfig& brain)>& call_brain) {
  std::vector<Result<Json>> results(brains.size(), Error{});
  boost::asio::thread_pool pool(
      std::clamp<std::size_t>(brains.size(), 1, kMaxParallelRequestCount));
  for (std::size_t index = 0; index < brains.size(); ++index) {
    if (brains[index].api_endpoint == Endpoint{}) {
      results[index] =
          Error{fmt::format("api_address={} does not resolve", brains[index].api_name)};
      continue;
    }
    boost::asio::post(pool, [&, index] { results[index] = call_brain(brains[index]); });
  }
  pool.join();
  return results;
}

}  // namespace

Result<ApiClient> ApiClient::create_client(const GlobalOptions& options) {
  if (!options.api_url.empty() && options.config_path.empty() &&
      (!options.token_path.empty() || getenv(kTokenVariable) != nullptr)) {
    return configure_client(options, nullptr);
  }
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  return configure_client(options, &*config);
}

Result<ApiClient> ApiClient::create_client(const GlobalOptions& options, const ConfigFile& config) {
  return configure_client(options, &config);
}

Result<ApiClient> ApiClient::configure_client(const GlobalOptions& options,
                                              const ConfigFile* config) {
  ApiClient client;
  client.timeout_ = from_seconds(options.timeout_s);
  client.attempt_timeout_ = std::min(kAttemptTimeout, client.timeout_);
  client.ca_path_ = options.ca_path;
  client.reason_ = options.reason;
  std::filesystem::path directory;
  if (config != nullptr) {
    for (const BrainConfig& brain : config->cluster.brains) {
      std::ranges::copy(list_origins(brain), std::back_inserter(client.origins_));
    }
    std::ranges::shuffle(client.origins_, std::random_device());
    directory = config->get_secrets_directory();
    client.ca_path_ = options.ca_path.empty() ? directory / kCertificateFileName : client.ca_path_;
  }
  if (!options.api_url.empty()) {
    auto origins = parse_origins(options.api_url);
    RETURN_IF_ERROR(origins);
    client.origins_ = *std::move(origins);
  }
  client.can_fail_over_ = client.origins_.size() > 1;
  if (client.origins_.empty()) {
    return Error{"the host name of no brain's api_address resolves"};
  }
  if (client.origins_.front().uses_tls && !client.ca_path_.empty()) {
    RETURN_IF_ERROR(read_file(client.ca_path_));
  }
  const auto token = read_token(options, directory);
  RETURN_IF_ERROR(token);
  client.authorization_ = {"Authorization", "Bearer " + *token};
  return client;
}

HttpRequest ApiClient::add_credentials_and_reason(HttpRequest request) const {
  request.headers.push_back(authorization_);
  if (request.method == "POST") {
    request.target = make_target(request.target, {{"reason", reason_}});
  }
  return request;
}

Result<HttpResponse> ApiClient::send_request(HttpRequest request, Duration hold_time) {
  request = add_credentials_and_reason(std::move(request));
  if (request.method == "POST") {
    request.headers.push_back({kIdempotencyKeyHeader, generate_idempotency_key()});
  }
  const BrainTime start_time = read_brain_clock();
  const BrainTime deadline = start_time + timeout_ + hold_time;
  Progress progress;
  Error problem;  // A brain's reply says more than another's connection error.
  std::set<std::size_t> outdated_indices;
  bool is_outcome_unknown = false;
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    if (!client_) {
      client_ = std::make_unique<HttpClient>(origins_[origin_index_], ca_path_);
    }
    // An early attempt leaves time for another brain, and a later one waits for a slow site.
    const bool is_early = can_fail_over_ && read_brain_clock() - start_time < timeout_ / 2;
    const Duration timeout = is_early ? std::min(attempt_timeout_, timeout_ / 2) : attempt_timeout_;
    auto response = require_complete_write(
        request, require_success(client_->send_request(request, timeout + hold_time)));
    if (response) {
      return is_outcome_unknown ? report_unknown_outcome(request, std::move(response))
                                : std::move(response);
    }
    const Error& error = response.error();
    const bool has_reply = error.code > 0;
    const bool is_outdated = is_unsupported_request(error);
    if (has_reply || problem.code <= 0) {
      problem = error;
    }
    if (is_outdated) {
      outdated_indices.insert(origin_index_);
    }
    is_outcome_unknown |=
        request.method != "GET" && !is_refusal(error) && error.code != kRequestNotSentCode;
    const bool is_final = is_outdated ? outdated_indices.size() == origins_.size()
                                      : is_refusal(error) && error.code != 429;
    if (is_final || read_brain_clock() >= deadline) {
      return is_outcome_unknown ? report_unknown_outcome(request, problem) : problem;
    }
    progress.update_text("retrying: " + problem.message);
    select_next_brain();
    if ((has_reply && !is_outdated) || attempt_count % origins_.size() == 0) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

void ApiClient::select_next_brain() {
  client_.reset();
  origin_index_ = (origin_index_ + 1) % origins_.size();
}

Result<Json> ApiClient::get_json(const std::string& target, Duration hold_time) {
  return parse_body(send_request({"GET", target}, hold_time));
}

Result<Json> ApiClient::post_json(const std::string& target, const Json& body) {
  return parse_body(send_request(
      {"POST", target, {{"Content-Type", "application/json"}}, body.is_null() ? "" : body.dump()}));
}

std::vector<Result<Json>> ApiClient::call_brains(const std::vector<BrainConfig>& brains,
                                                 const std::string& method,
                                                 const std::string& target) const {
  return call_in_parallel(brains, [&](const BrainConfig& brain) {
    return parse_body(make_brain_client(brain).send_request({method, target}));
  });
}

std::vector<Result<Json>> ApiClient::probe_brains(const std::vector<BrainConfig>& brains) const {
  return call_in_parallel(brains, [&](const BrainConfig& brain) {
    Result<Json> status = Error{};
    for (const HttpOrigin& origin : list_origins(brain)) {
      HttpClient client(origin, ca_path_);
      status = parse_body(require_success(
          client.send_request(add_credentials_and_reason({"GET", "/v1/brain"}), kBrainTimeout)));
      if (status) {
        (*status)["api"] = format_origin(origin);
      }
      if (status || status.error().code > 0) {
        break;
      }
    }
    return status;
  });
}

ApiClient ApiClient::make_brain_client(const BrainConfig& brain) const {
  ApiClient client;
  client.origins_ = list_origins(brain);
  client.ca_path_ = ca_path_;
  client.authorization_ = authorization_;
  client.reason_ = reason_;
  client.timeout_ = timeout_;
  client.attempt_timeout_ = timeout_;  // No other brain can answer, and a reload can be slow.
  return client;
}

std::string get_site_path(std::string_view site_name) {
  return "/v1/sites/" + encode_url_component(site_name);
}

std::string make_target(std::string path,
                        const std::vector<std::pair<std::string_view, std::string>>& parameters) {
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) {
      path +=
          fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_url_component(value));
    }
  }
  return path;
}

Result<Json> get_json(const GlobalOptions& options, const std::string& target) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  return client->get_json(target);
}

Result<Json> post_json(const GlobalOptions& options, const std::string& target, const Json& body) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  return client->post_json(target, body);
}

}  // namespace fleetbrain
