#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "api/api_handler.h"
#include "fixtures/site/scripted_robot.h"

namespace fleetbrain {

using nlohmann::json;
using testing::HasSubstr;

inline const std::string kSitePath = "/v1/sites/north";
inline const std::string kTasksPath = kSitePath + "/tasks";

// An ApiHandler on a site with one booted robot, number 1. Each token is the name of its role.
class ApiFixture : public testing::Test {
 protected:
  void SetUp() override {
    TokenSet tokens;
    tokens.add_token("read", ApiRole::kRead);
    tokens.add_token("submit", ApiRole::kSubmit);
    tokens.add_token("admin", ApiRole::kAdmin);
    api.update_tokens(tokens);
    robot.boot_robot();
  }

  // The response appears in the returned object.
  std::shared_ptr<std::optional<HttpResponse>> start_request(const HttpRequest& request) {
    auto result = std::make_shared<std::optional<HttpResponse>>();
    api.handle_request(site.now, request, [result](BrainTime, HttpResponse response) {
      EXPECT_FALSE(result->has_value());
      *result = std::move(response);
    });
    site.run_due_work();
    return result;
  }
  static HttpRequest make_request(std::string method, std::string target, std::string body = "",
                                  const std::string& token = "admin") {
    return {std::move(method),
            std::move(target),
            {{"authorization", "Bearer " + token}},
            std::move(body)};
  }
  HttpResponse send_request(const HttpRequest& request) { return start_request(request)->value(); }

  // Each checks the status and returns the body.
  json get_json(const std::string& target, int expected_status = 200) {
    return parse_response(send_request(make_request("GET", target)), expected_status);
  }
  json post_json(const std::string& target, const std::string& body, int expected_status = 200) {
    return parse_response(send_request(make_request("POST", target, body)), expected_status);
  }
  static json parse_response(const HttpResponse& response, int expected_status) {
    EXPECT_EQ(response.status, expected_status) << response.body;
    EXPECT_EQ(find_header(response.headers, "content-type"),
              response.status < 400 ? "application/json" : "application/problem+json");
    EXPECT_EQ(find_header(response.headers, "Retry-After").has_value(),
              response.status == 429 || response.status == 503);
    return json::parse(response.body);
  }
  void submit_task(const std::string& id) { post_json(kTasksPath, json{{"id", id}}.dump(), 201); }

  TestSite site;
  ScriptedRobot robot{site, 1};
  ApiHandler api{site.config, {}, site};
};

}  // namespace fleetbrain
