#include "api/api_fixture.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

using RequestTest = ApiFixture;

std::string make_nested_array(std::size_t depth) {
  return std::string(depth, '[') + std::string(depth, ']');
}

std::string make_bulk_body(int task_count) {
  json tasks;
  for (int index = 0; index < task_count; ++index) {
    tasks.push_back({{"id", std::to_string(index)}});
  }
  return json{{"tasks", tasks}}.dump();
}

TEST_F(RequestTest, MalformedSubmissionNamesTheFieldAndChangesNothing) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "the body is not JSON"},
      {std::string(R"({"id":"a"})") + '\0' + "{}", "NUL byte at offset 10"},
      {"{\"id\":\n\"a\",}", "line 2"},
      {"{\"id\":\"\xff\"}", "UTF-8"},
      {"[]", "the body must be an object"},
      {"{}", "id is required"},
      {R"({"id":5})", "id must be a string"},
      {R"({"id":""})", "id must be"},
      {R"({"id":".."})", "id must be"},
      {R"({"id":"a\nb"})", "id must be"},
      {json{{"id", std::string(129, 'x')}}.dump(), "id must be"},
      {R"({"id":"a","id":"b"})", R"(field "id" appears twice)"},
      {R"({"id":"a","Robot":1})", R"(unknown field "Robot")"},
      {R"({"id":"a","robot":-1})", "robot must be an integer from 0 to 4294967295, got -1"},
      {R"({"id":"a","robot":4294967296})", "robot must be"},
      {R"({"id":"a","robot":"1"})", "robot must be"},
      {R"({"id":"a","priority":1.5})", "priority must be"},
      {R"({"id":"a","priority":1001})", "priority must be"},
      {R"({"id":"a","payload":1e999})", "overflow"},
      {R"({"id":"a","payload":[18446744073709551616]})", "18446744073709551616 does not fit"},
      {R"({"id":"a","payload":-9223372036854775809})", "send it as a string"},
      {json{{"id", "a"}, {"payload", std::string(4095, 'x')}}.dump(), "payload must have"},
      {R"({"id":"a","payload":)" + make_nested_array(33) + "}", "32 levels"},
      {make_nested_array(1'000'000), "32 levels"},
      {R"({"tasks":[]})", "tasks must be an array of 1 to 10000"},
      {make_bulk_body(10'001), "got 10001 tasks"},
      {R"({"tasks":[{"id":"a"}],"id":"b"})", R"(unknown field "id")"},
      {R"({"tasks":[{"id":"a"},{"id":"b","priority":"high"}]})", "tasks[1].priority must be"},
      {R"({"tasks":[{"id":"a"},7]})", "tasks[1] must be an object"},
  };
  const std::size_t log_size = site.get_log_size();
  for (const auto& [body, expected_detail] : cases) {
    EXPECT_THAT(post_json(kTasksPath, body, 400).value("detail", ""), HasSubstr(expected_detail));
  }
  EXPECT_EQ(site.get_log_size(), log_size);
}

TEST_F(RequestTest, AcceptsInputAtEachLimit) {
  for (const std::string& body :
       {json{{"id", std::string(128, 'x')}, {"robot", 4294967295}, {"priority", -1000}}.dump(),
        json{{"id", "a"}, {"payload", std::string(4094, 'x')}}.dump(),
        std::string(R"({"id":"c","payload":[18446744073709551615,-9223372036854775808,1e30]})"),
        R"({"id":"b","payload":)" + make_nested_array(32) + "}"}) {
    post_json(kTasksPath, body, 201);
    EXPECT_EQ(post_json(kTasksPath, R"({"tasks":[)" + body + "]}")["results"][0]["status"], 200);
  }
  EXPECT_EQ(post_json(kTasksPath, make_bulk_body(10'000))["results"].size(), 10'000);
}

TEST_F(RequestTest, SpellingOfABodyDoesNotChangeItsContent) {
  post_json(kTasksPath, R"({"id":"a","robot":5,"payload":{"x":1,"y":"é"}})", 201);
  post_json(kTasksPath,
            "\xEF\xBB\xBF{\r\n\"payload\": {\"y\": \"\\u00e9\", \"x\": 1.0},\r\n\"robot\": 5.0,"
            "\"priority\": null, \"id\": \"a\"}\r\n",
            200);
}

TEST_F(RequestTest, MalformedParameterIsNamed) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"/tasks?state=done", "state must be one of queued, assigned"},
      {"/tasks?limit=0", "limit must be an integer from 1 to 1000"},
      {"/tasks?limit=1001", "limit must be"},
      {"/tasks?limit=1&limit=2", "parameter limit appears twice"},
      {"/tasks?status=queued", R"(unknown parameter "status")"},
      {"/tasks/a%2", "percent-encoding"},
      {"/tasks?after=%zz", "percent-encoding"},
      {"/picks?after=7", "after must be"},
      {"/picks?after=0-1x", "after must be"},
      {"/picks?after=0-1", "past the end of the feed"},
      {"/picks?wait=61", "wait must be a number from 0 to 60"},
      {"/picks?wait=nan", "wait must be"},
      {"/counts?from=2027-02-30", "from must be a date"},
      {"/counts?from=2027-02-02&to=2027-02-01", "is after"},
      {"/robots/x", "robot must be an integer"},
      {"/robots?mode=asleep", "mode must be one of"},
      {"/status?history=601", "history must be"},
  };
  for (const auto& [target, expected_detail] : cases) {
    EXPECT_THAT(get_json(kSitePath + target, 400).value("detail", ""), HasSubstr(expected_detail));
  }
  get_json(kTasksPath + "/?state=QUEUED&limit=5.0&after=&");
}

TEST_F(RequestTest, UnknownPathSiteAndMethod) {
  get_json("/v2", 404);
  get_json(kTasksPath + "/missing", 404);
  get_json(kSitePath + "/robots/9", 404);
  EXPECT_THAT(get_json("/v1/sites/%FF/tasks", 404).value("detail", ""), HasSubstr("site"));
  const HttpResponse response = send_request(make_request("DELETE", kTasksPath));
  parse_response(response, 405);
  EXPECT_EQ(find_header(response.headers, "Allow"), "POST, GET, HEAD");
}

TEST_F(RequestTest, EveryApiRouteIsInTheOpenapiFile) {
  const auto text = read_file(FLEETBRAIN_SOURCE_DIRECTORY "/docs/openapi.yaml", 1 << 20);
  ASSERT_TRUE(text);
  for (const Route& route : api.get_routes()) {
    const bool is_listed = text->find("\n  " + route.pattern + ":\n") != std::string::npos;
    EXPECT_EQ(is_listed, route.pattern.starts_with("/v1")) << route.pattern;
  }
}

TEST_F(RequestTest, EveryApiRouteChecksItsRole) {
  for (const Route& route : api.get_routes()) {
    if (!route.pattern.starts_with("/v1")) {
      continue;
    }
    SCOPED_TRACE(route.method + " " + route.pattern);
    ASSERT_TRUE(route.role.has_value());
    EXPECT_TRUE(route.method == "GET" || route.role > ApiRole::kRead);
    EXPECT_EQ(send_request({route.method, route.pattern}).status, 401);
    EXPECT_EQ(send_request(make_request(route.method, route.pattern, "", "other")).status, 401);
    for (const ApiRole role : {ApiRole::kRead, ApiRole::kSubmit, ApiRole::kAdmin}) {
      const std::string token(get_api_role_names()[static_cast<int>(role)]);
      EXPECT_EQ(send_request(make_request(route.method, route.pattern, "", token)).status == 403,
                role < route.role);
    }
  }
}

TEST_F(RequestTest, RevokedTokenStopsWorking) {
  api.update_tokens({});
  get_json("/v1/sites", 401);
}

TEST_F(RequestTest, LostLeadershipGives503) {
  site.is_log_stalled = true;
  const auto response = start_request(make_request("POST", kTasksPath, R"({"id":"a"})"));
  site.depose_leader();
  EXPECT_THAT(parse_response(response->value(), 503).value("detail", ""), HasSubstr("unknown"));
}

}  // namespace
}  // namespace fleetbrain
