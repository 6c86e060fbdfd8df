#include "policy/openpi/openpi_codec.h"

#include <gmock/gmock.h>

#include <cmath>

namespace fleetbrain {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::FieldsAre;

TEST(OpenpiCodecTest, DecodesEachKindOfNumberAsAnOutput) {
  const auto is_constant = [](const char* name, float value) {
    return FieldsAre(name, ElementsAre(FieldsAre(0ns, testing::NanSensitiveFloatEq(value))));
  };
  EXPECT_THAT(decode_openpi_outputs("\201\262fleetbrain_outputs\206\241a\303\241b\5\241c\377"
                                    "\241d\313\x3f\xf8\0\0\0\0\0\0"
                                    "\241e\202\304\15__npgeneric__\303\304\4data\312\x40\x20\0\0"
                                    "\241f\243yes"sv),
              ElementsAre(is_constant("a", 1), is_constant("b", 5), is_constant("c", -1),
                          is_constant("d", 1.5), is_constant("e", 2.5), is_constant("f", NAN)));
  EXPECT_TRUE(decode_openpi_outputs("\200").empty());
}

}  // namespace
}  // namespace fleetbrain
