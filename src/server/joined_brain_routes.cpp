#include "server/joined_brain_routes.h"

#include <fmt/format.h>

#include "api/routes.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

HttpResponse decode_command_reply(std::uint32_t brain_id, const PeerQueryResult& result) {
  proto::BrainCommandReply reply;
  if (result.status != PeerQueryResult::Status::kAnswered || !reply.ParseFromString(result.text)) {
    return make_problem_response(
        503, fmt::format("the joined brain {} did not answer: {}", brain_id, result.text));
  }
  return reply.http_status() == 200
             ? make_json_response(200, reply.text())
             : make_problem_response(static_cast<int>(reply.http_status()), reply.text());
}

Result<> relay_command(LedgerService& ledger, std::optional<bool> is_draining,
                       const RouteRequest& request, const HttpCallback& callback) {
  const std::string& text = request.parameters.at("brain");
  const std::optional<std::uint32_t> brain_id = parse_integer<std::uint32_t>(text);
  if (!brain_id) {
    return Error{fmt::format("brain must be a brain's id, got \"{}\"", text)};
  }
  proto::PeerQueryRequest query;
  proto::BrainCommand& command = *query.mutable_command();
  command.set_brain_id(*brain_id);
  command.set_write_id(request.write_id);
  if (is_draining) {
    command.set_is_draining(*is_draining);
  }
  const auto handle_result = [brain_id, callback](const PeerQueryResult& result) {
    callback(read_brain_clock(), decode_command_reply(*brain_id, result));
  };
  if (!ledger.query_joined_brain(BrainId{*brain_id}, query, kLedgerTimeout, handle_result)) {
    callback(request.now,
             make_problem_response(
                 404, fmt::format("no joined brain with id={} reports to this brain", *brain_id)));
  }
  return {};
}

}  // namespace

void add_joined_brain_routes(ApiHandler& api, LedgerService& ledger) {
  const std::string path = "/v1/joined-brains/{brain}";
  api.add_route({"GET", path, ApiRole::kRead, /*query_names=*/{},
                 std::bind_front(relay_command, std::ref(ledger), std::nullopt)});
  for (const bool is_draining : {true, false}) {
    const std::string name = is_draining ? "drain" : "resume";
    api.add_route(
        {"POST", fmt::format("{}/{}", path, name), ApiRole::kAdmin, /*query_names=*/{},
         record_after_success(api, std::bind_front(relay_command, std::ref(ledger), is_draining)),
         "brain." + name});
  }
}

}  // namespace fleetbrain
