#include "cli/api_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <random>
#include <thread>

#include "api/api_handler.h"
#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"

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
  Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (body.is_discarded()) {
    return Error{"the response is not JSON: size=" + std::to_string(response->body.size())};
  }
  return Result<Json>(std::move(body));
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
  client.ca_path_ = options.ca_path;
  client.reason_ = options.reason;
  std::filesystem::path directory;
  if (config != nullptr) {
    for (const BrainConfig& brain : config->cluster.brains) {
      if (brain.api_endpoint != Endpoint{}) {
        client.origins_.push_back(make_origin(brain.api_endpoint));
      }
    }
    std::ranges::shuffle(client.origins_, std::random_device());
    directory = config->get_secrets_directory();
    client.ca_path_ = options.ca_path.empty() ? directory / kCertificateFileName : client.ca_path_;
  }
  if (!options.api_url.empty()) {
    const auto origin = parse_origin(options.api_url);
    RETURN_IF_ERROR(origin);
    client.origins_ = {*origin};
  }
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
  const BrainTime deadline = read_brain_clock() + timeout_ + hold_time;
  Progress progress;
  std::optional<Error> problem;  // A brain's reply says more than another's connection error.
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    if (!client_) {
      client_ = std::make_unique<HttpClient>(origins_[origin_index_], ca_path_);
    }
    auto response = client_->send_request(request, std::min(kAttemptTimeout, timeout_) + hold_time);
    if (response && response->status != 429 && response->status != 503) {
      return require_success(std::move(response));
    }
    if (response) {
      problem = require_success(response).error();
    }
    const Error& error = problem ? *problem : response.error();
    if (read_brain_clock() >= deadline) {
      return error;
    }
    progress.update_text("retrying: " + error.message);
    client_.reset();
    origin_index_ = (origin_index_ + 1) % origins_.size();
    if (response || attempt_count % origins_.size() == 0) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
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
  std::vector<Result<Json>> results(brains.size(), Error{});
  boost::asio::thread_pool pool(
      std::clamp<std::size_t>(brains.size(), 1, kMaxParallelRequestCount));
  for (std::size_t index = 0; index < brains.size(); ++index) {
    if (brains[index].api_endpoint == Endpoint{}) {
      results[index] =
          Error{fmt::format("api_address={} does not resolve", brains[index].api_name)};
      continue;
    }
    boost::asio::post(pool, [&, index] {
      HttpClient client(make_origin(brains[index].api_endpoint), ca_path_);
      results[index] = parse_body(require_success(
          client.send_request(add_credentials_and_reason({method, target}), kBrainTimeout)));
    });
  }
  pool.join();
  return results;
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
