#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class ModelCheckTest : public CheckerTest {
 protected:
  ModelCheckTest() {
    add_boot_until(10s);
    add_event(ModelEvent{2s, 0, 0, "task-3", 1, 1, "default"});
  }
};

TEST_F(ModelCheckTest, AcceptsAnotherVersionInTheNextAttempt) {
  add_event(ModelEvent{3s, 0, 0, "task-3", 2, 1, "v2"});
  expect_no_violation();
}

TEST_F(ModelCheckTest, ReportsAnotherVersionInTheSameAttempt) {
  add_event(ModelEvent{3s, 0, 0, "task-3", 1, 1, "v2"});
  expect_violation("P9.*version v2 after one of version default");
}

}  // namespace
}  // namespace fleetbrain::sim
