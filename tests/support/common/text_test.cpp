#include "support/common/text.h"

#include <gtest/gtest.h>

#include <string>

namespace fleetbrain {
namespace {

TEST(TextTest, IntegerMustFillTheTextAndFitTheType) {
  EXPECT_EQ(parse_integer<std::uint8_t>("255"), 255);
  EXPECT_EQ(parse_integer<std::uint8_t>("fF", 16), 255);
  for (const char* text : {"256", "", "-1", "+1", " 1", "1 ", "1x"}) {
    EXPECT_EQ(parse_integer<std::uint8_t>(text), std::nullopt) << text;
  }
}

TEST(TextTest, RangeHasOneOrTwoOrderedBounds) {
  EXPECT_EQ(parse_integer_range<unsigned>("7"), std::pair(7U, 7U));
  EXPECT_EQ(parse_integer_range<unsigned>("7-7"), std::pair(7U, 7U));
  EXPECT_EQ(parse_integer_range<unsigned>("3-12"), std::pair(3U, 12U));
  for (const char* text : {"", "-", "3-", "-3", "4-3", "1-2-3"}) {
    EXPECT_EQ(parse_integer_range<unsigned>(text), std::nullopt) << text;
  }
}

TEST(TextTest, TakesTokensUntilTheTextIsEmpty) {
  std::string_view text = "a,,b";
  for (const char* expected_token : {"a", "", "b"}) {
    EXPECT_EQ(take_token(text, ','), expected_token);
  }
  EXPECT_EQ(text, "");
}

TEST(TextTest, RemovesWhatEditorsAdd) {
  EXPECT_EQ(trim_text(remove_byte_order_mark("\xEF\xBB\xBF a b\r\n")), "a b");
  EXPECT_EQ(trim_text(remove_byte_order_mark(" \t")), "");
}

TEST(TextTest, LimitsTheLengthAndCharactersOfNames) {
  EXPECT_TRUE(is_valid_name("North_2-b"));
  EXPECT_TRUE(is_valid_name(std::string(kMaxNameLength, 'a')));
  EXPECT_FALSE(is_valid_name(std::string(kMaxNameLength + 1, 'a')));
  EXPECT_FALSE(is_valid_name(""));
  EXPECT_FALSE(is_valid_name("a/b"));
}

}  // namespace
}  // namespace fleetbrain
