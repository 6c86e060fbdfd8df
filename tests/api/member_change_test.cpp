#include "api_fixture.h"

namespace fleetbrain {
namespace {

// Answers each request `delay` after it was sent, as in a brain that is paused in between.
class DelayedLedger : public LedgerClient {
 public:
  void submit_request(BrainTime now, proto::LedgerRequest request, Duration /*timeout*/,
                      LedgerCallback callback) override {
    change_count += request.admin_request().has_change_members() ? 1 : 0;
    proto::LedgerResponse response;
    response.mutable_admin_reply()->mutable_report()->add_members(0);
    callback(now + delay, response);
  }

  Duration delay{};
  int change_count = 0;
};

using MemberChangeTest = ApiFixture;

TEST_F(MemberChangeTest, IsNotSentAfterAPauseBeyondTheTimeout) {
  TokenSet tokens;
  tokens.add_token("admin", ApiRole::kAdmin);
  for (const Duration delay : {1ms, 10'000ms}) {
    DelayedLedger ledger;
    ledger.delay = delay;
    ApiHandler handler(site.config, tokens, ledger);
    int status = 0;
    handler.handle_request(
        site.now, make_request("POST", kSitePath + "/ledger/members", R"({"members":[0]})"),
        [&](BrainTime, const HttpResponse& response) { status = response.status; });
    EXPECT_EQ(status, delay == 1ms ? 202 : 503);
    EXPECT_EQ(ledger.change_count, delay == 1ms ? 1 : 0);
  }
}

}  // namespace
}  // namespace fleetbrain
