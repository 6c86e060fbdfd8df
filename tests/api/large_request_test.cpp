#include "api/api_fixture.h"

namespace fleetbrain {
namespace {

using LargeRequestTest = ApiFixture;

TEST_F(LargeRequestTest, LimitsTheValuesOfOneTaskAndNotOfTheSubmission) {
  json tasks = json::array();
  for (int index = 0; index < 200; ++index) {
    tasks.push_back({{"id", std::to_string(index)}, {"payload", std::vector<int>(1000, 7)}});
  }
  EXPECT_EQ(post_json(kTasksPath, json{{"tasks", tasks}}.dump())["results"][199]["status"], 201);
  EXPECT_EQ(get_json(kTasksPath + "/199")["payload"], tasks[199]["payload"]);
  tasks[199]["payload"] = std::vector<int>(100'000);
  EXPECT_THAT(post_json(kTasksPath, json{{"tasks", tasks}}.dump(), 400)["detail"],
              HasSubstr("more than 100000 values"));
}

TEST_F(LargeRequestTest, TakesTasksOnlyFromTheArrayInTheRoot) {
  for (const char* body : {R"({"other": {"tasks": {"id": "t"}}})", R"([{"tasks": {"id": "t"}}])",
                           R"({"tasks": {"tasks": {"id": "t"}}})", R"([[{"id": "t"}]])",
                           R"({"tasks": [{"id": "t"}], "tasks": [{"id": "t"}]})",
                           R"({"tasks": [{"id": "t"}, 5]})", R"({"tasks": [{"id": "t"}])"}) {
    post_json(kTasksPath, body, 400);
  }
  get_json(kTasksPath + "/t", 404);
}

TEST_F(LargeRequestTest, LimitsARunOfControlCharacters) {
  post_json(kTasksPath, std::string(100'000, '\n') + R"({"id": "t"})", 201);
  EXPECT_THAT(post_json(kTasksPath, std::string(100'001, '\n') + "x", 400)["detail"],
              HasSubstr("more than 100000 control characters"));
}

TEST_F(LargeRequestTest, LongPollReturnsABacklogUpToItsLimit) {
  for (int index = 0; index < 40; ++index) {
    submit_task(std::to_string(index));
    robot.pick_task();
  }
  for (const int limit : {15, 16, 17, 1000}) {
    EXPECT_EQ(get_json(kSitePath + "/picks?wait=30&limit=" + std::to_string(limit))["picks"].size(),
              std::min(limit, 40));
  }
}

}  // namespace
}  // namespace fleetbrain
