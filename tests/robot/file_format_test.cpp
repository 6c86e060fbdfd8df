#include <gmock/gmock.h>

#include <regex>

#include "robot/picks/outcome_journal.h"
#include "robot/session/credentials.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

std::string make_record(const std::string& task_id) {
  proto::Outcome outcome;
  outcome.mutable_key()->set_task_id(task_id);
  outcome.mutable_key()->set_attempt(1);
  outcome.set_kind(proto::Outcome::KIND_PICKED);
  std::string record;
  append_journal_record(outcome, record);
  return record;
}

std::string list_task_ids(std::string_view journal) {
  std::string ids;
  for (const proto::Outcome& outcome : parse_journal(journal).outcomes) {
    ids += outcome.key().task_id();
  }
  return ids;
}

TEST(JournalFormatTest, TornOrCorruptRecordLosesOnlyItself) {
  const std::string record = make_record("b");
  EXPECT_EQ(list_task_ids(make_record("a") + record), "ab");
  for (std::size_t index = 0; index < record.size(); ++index) {
    EXPECT_EQ(list_task_ids(make_record("a") + record.substr(0, index)), "a");
    std::string corrupt_record = record;
    corrupt_record[index] ^= 0x10;
    const std::string journal = make_record("a") + corrupt_record + make_record("c");
    EXPECT_EQ(list_task_ids(journal), "ac");
    EXPECT_FALSE(parse_journal(journal).unsupported_version);
  }
}

TEST(JournalFormatTest, RecordInsideATaskIdIsNotParsed) {
  EXPECT_EQ(parse_journal(make_record(make_record("inner"))).outcomes.size(), 1);
}

const RobotCredentials kCredentials{
    {SiteId{2}, RobotId{17}, 3},
    SecretKey{0xab, 1, 2},
    {make_ipv4_endpoint(INADDR_LOOPBACK, 7400), make_ipv4_endpoint(INADDR_LOOPBACK, 7401)}};

std::string edit_credentials(const char* pattern, const char* replacement) {
  return std::regex_replace(format_robot_credentials(kCredentials), std::regex(pattern),
                            replacement);
}

TEST(CredentialsTest, AcceptsTheFileAsEditorsSaveIt) {
  for (const std::string& text :
       {format_robot_credentials(kCredentials), "\xEF\xBB\xBF" + edit_credentials("\n", "\r\n"),
        edit_credentials("\n", "  # comment\n\n"), edit_credentials(" = ", "\t=\t"),
        edit_credentials("\"ab", "\"AB"), edit_credentials("\"", "'"),
        edit_credentials("\\]\n", ", ]"), edit_credentials("(= \\[|,)", "$1  # comment\n  ")}) {
    const Result<RobotCredentials> credentials = parse_robot_credentials(text);
    ASSERT_TRUE(credentials) << credentials.error().message;
    EXPECT_EQ(credentials->identity, kCredentials.identity);
    EXPECT_EQ(credentials->key, kCredentials.key);
    EXPECT_EQ(credentials->seed_endpoints, kCredentials.seed_endpoints);
  }
}

TEST(CredentialsTest, ErrorNamesLineAndKey) {
  const std::array<const char*, 3> cases[] = {
      {"version = 1", "version = 2", "line 2: version: 2 is not supported"},
      {"= 17", "= -1", "line 4: robot_id: \"-1\" is not an integer"},
      {"robot_id", "robot", "line 4: robot: unknown key"},
      {"robot_id", "site_id", "line 4: site_id: duplicate key"},
      {"robot_id =", "robot_id", "line 4: expected key = value"},
      {"\"ab", "\"zz", "line 6: key: expected 64 hexadecimal digits"},
      {"\\[.*\\]", "[]", "line 7: brains: the list is empty"},
      {"site_id.*", "", "site_id: missing key"},
      {", ", " ", "line 7: brains: expected a comma"},
      {"\\]\n", "\n", "line 7: brains: expected a list"},
      {"\n", "\r", "the lines end with CR"},
  };
  for (const auto& [pattern, replacement, expected_message] : cases) {
    const auto credentials = parse_robot_credentials(edit_credentials(pattern, replacement));
    ASSERT_FALSE(credentials) << expected_message;
    EXPECT_THAT(credentials.error().message, HasSubstr(expected_message));
  }
  EXPECT_THAT(parse_robot_credentials({"\xFF\xFE#\0", 4}).error().message, HasSubstr("UTF-16"));
}

}  // namespace
}  // namespace fleetbrain
