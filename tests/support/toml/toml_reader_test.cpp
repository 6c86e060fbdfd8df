#include "support/toml/toml_reader.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

struct Values {
  int count = 0;
  double ratio = 0;
  Duration delay{};
  std::size_t color_index = 0;
  std::vector<std::string> names;
};

Result<> parse_values(std::string_view text, Values& values) {
  return parse_toml(text, "test.toml", [&](const TomlTable& root) {
    values.count = root.get_integer("count", 7, 1, 10);
    values.ratio = root.get_number("ratio", 0.5, 0, 100);
    values.delay = root.get_table("link").get_duration("delay_ms", 3ms, 0, 1000);
    values.color_index = root.get_keyword_index("color", 0, {"red", "green"});
    for (const TomlTable& item : root.get_tables("items")) {
      item.require_keys({"name"});
      values.names.push_back(item.get_string("name"));
    }
  });
}

TEST(TomlReaderTest, ReturnsDefaultsForAbsentKeys) {
  Values values;
  ASSERT_TRUE(parse_values("", values));
  EXPECT_EQ(values.count, 7);
  EXPECT_EQ(values.ratio, 0.5);
  EXPECT_EQ(values.delay, 3ms);
}

TEST(TomlReaderTest, AcceptsByteOrderMarkCrlfNumberFormsAndKeywordCase) {
  Values values;
  ASSERT_TRUE(parse_values(
      "\xEF\xBB\xBF"
      "count = 10.0\r\nratio = 5\r\ncolor = 'GREEN'\r\n\r\n[link]\r\ndelay_ms = 1.5\r\n"
      "[[items]]\r\nname = 'a'\r\n[[items]]\r\nname = 'b'",
      values));
  EXPECT_EQ(values.count, 10);
  EXPECT_EQ(values.ratio, 5);
  EXPECT_EQ(values.color_index, 1);
  EXPECT_EQ(values.delay, 1500us);
  EXPECT_THAT(values.names, ElementsAre("a", "b"));
}

TEST(TomlReaderTest, NamesFileLineAndKeyInErrors) {
  const std::pair<std::string, std::string> cases[] = {
      {"count = 11", "test.toml:1: count: expected an integer from 1 to 10, found 11"},
      {"count = 0", "test.toml:1: count: expected an integer from 1 to 10, found 0"},
      {"\ncount = 1.5", "test.toml:2: count: expected an integer from 1 to 10, found 1.5"},
      {"count = 0.8", "test.toml:1: count: expected an integer from 1 to 10, found 0.8"},
      {"count = '3'", "test.toml:1: count: expected an integer from 1 to 10, found \"3\""},
      {"ratio = nan", "test.toml:1: ratio: expected a number from 0 to 100, found nan"},
      {"color = 'blue'", R"(test.toml:1: color: expected one of "red", "green", found "blue")"},
      {"[link]\n\ndelay = 1", "test.toml:3: link.delay: unknown key"},
      {"[lnk]\ndelay_ms = 1", "test.toml:1: lnk: unknown key"},
      {"link = 1", "test.toml:1: link: expected a table"},
      {"[items]\nname = 'a'", "test.toml:1: items: expected an array of tables"},
      {"[[items]]\nname = 'a'\n[[items]]", "test.toml:3: items[1].name: required key is missing"},
      {"[[items]]\nnam = 'a'", "test.toml:2: items[0].nam: unknown key"},
      {"count = 1\ncount = 2", "test.toml:2: "},
      {"count = " + std::string(100'000, '['), "test.toml:1: "},
  };
  for (const auto& [text, expected_prefix] : cases) {
    Values values;
    const Result<> result = parse_values(text, values);
    ASSERT_FALSE(result) << text;
    EXPECT_THAT(result.error().message, StartsWith(expected_prefix));
  }
}

TEST(TomlReaderTest, QuotedStringReadsBack) {
  const std::string text = "a \"b\" 'c' \\ \n\t\x01 \xC3\xA9";
  Values values;
  ASSERT_TRUE(parse_values("[[items]]\nname = " + quote_toml_string(text), values));
  EXPECT_THAT(values.names, ElementsAre(text));
}

}  // namespace
}  // namespace fleetbrain
