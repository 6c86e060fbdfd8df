// The rules that keep restores from repeating or skipping a pick in a consumer's feed.

#include "task_transition_fixture.h"

namespace fleetbrain {
namespace {

class FeedCursorTest : public TaskTransitionTest {
 protected:
  void append_picks(int count) {
    for (int index = 0; index < count; ++index) {
      history.append_pick({});
    }
  }

  void restore_and_resume(std::uint32_t generation) {
    restore_ledger({}, generation);
    history.modify_record().clear_hold();
  }

  // Returns -1 if the read is refused.
  int count_picks_after(const proto::FeedCursor& cursor) {
    proto::ReadPicksRequest request;
    *request.mutable_after() = cursor;
    request.set_limit(10);
    const Result<proto::PickPage> page = history.read_picks(request);
    return page ? page->picks_size() : -1;
  }
};

TEST_F(FeedCursorTest, SkipsAPickThatReturnsUnderACursorThatTheConsumerHasRead) {
  append_picks(3);
  proto::FeedCursor cursor = history.make_cursor(1);
  *cursor.add_erased_cursors() = history.make_cursor(2);
  EXPECT_EQ(count_picks_after(cursor), 1);
}

TEST_F(FeedCursorTest, ContinuesInTheNewestGenerationThatBothHistoriesHave) {
  append_picks(1);
  restore_and_resume(kGeneration);
  append_picks(2);
  proto::FeedCursor cursor = history.make_cursor(3);
  restore_and_resume(kGeneration + 2);
  append_picks(1);
  EXPECT_EQ(count_picks_after(cursor), 1);

  proto::FeedCursor& erased_start = *cursor.add_generation_starts();
  erased_start.set_generation(kGeneration + 1);
  erased_start.set_sequence(3);
  cursor.set_generation(kGeneration + 1);
  cursor.set_sequence(9);
  EXPECT_EQ(count_picks_after(cursor), 1);
}

TEST_F(FeedCursorTest, RefusesAConsumerThatLacksAPurgedPickOfAnEarlierGeneration) {
  append_picks(2);
  restore_and_resume(kGeneration);
  append_picks(2);
  history.modify_record().set_last_purged_sequence(3);
  proto::FeedCursor cursor = history.make_cursor(1);
  *cursor.add_erased_cursors() = history.make_cursor(3);
  EXPECT_EQ(count_picks_after(cursor), -1);
  *cursor.add_erased_cursors() = history.make_cursor(2);
  EXPECT_EQ(count_picks_after(cursor), 1);
}

TEST_F(FeedCursorTest, RereadInstructionNamesACursorThatSkipsNoPurgedPick) {
  append_picks(1);
  restore_and_resume(kGeneration);
  append_picks(2);
  proto::ReadPicksRequest request;
  request.mutable_after()->set_generation(kGeneration - 1);
  const Result<proto::PickPage> page = history.read_picks(request);
  ASSERT_FALSE(page);
  EXPECT_THAT(page.error().message, testing::HasSubstr("read again from after=0-0,"));
  EXPECT_EQ(count_picks_after(history.make_cursor(0)), 3);
  history.modify_record().set_last_purged_sequence(2);
  EXPECT_EQ(count_picks_after(history.make_cursor(0)), -1);
}

TEST_F(FeedCursorTest, OnlyADifferentUnconfirmedPositionMovesTheStartOfAGeneration) {
  append_picks(3);
  history.modify_record().set_confirmed_pick_count(1);
  restore_ledger();
  const auto reconcile_position = [&](std::uint64_t sequence, std::uint32_t generation,
                                      std::uint64_t pick_count) {
    Outcome report;
    proto::LedgerPosition& position = *report.add_feed_positions();
    position.set_generation(generation);
    position.set_pick_count(pick_count);
    history.reconcile_pick(sequence, report);
    return history.get_record().generation_starts(0).sequence();
  };
  EXPECT_EQ(reconcile_position(/*sequence=*/2, /*generation=*/0, /*pick_count=*/2), 3);
  EXPECT_EQ(reconcile_position(/*sequence=*/0, kGeneration - 1, /*pick_count=*/2), 3);
  EXPECT_EQ(reconcile_position(/*sequence=*/0, /*generation=*/0, /*pick_count=*/1), 3);
  EXPECT_EQ(reconcile_position(/*sequence=*/0, /*generation=*/0, /*pick_count=*/2), 1);
}

}  // namespace
}  // namespace fleetbrain
