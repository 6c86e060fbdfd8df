#include "sim/virtual/api_connection.h"

namespace fleetbrain::sim {

void send_api_request(LedgerShard& shard, Random& random, std::uint32_t brain, HttpRequest request,
                      ApiResponseCallback callback) {
  std::uint32_t machine = brain;
  for (const std::uint32_t receiver : shard.get_context().network.route_to_brain(brain, random)) {
    machine = receiver;  // A connection reaches only one copy.
  }
  const auto send_response =
      [&shard, machine, callback = std::move(callback)](std::optional<HttpResponse> response) {
        shard.schedule_event(
            machine, kLocalNetworkDelay,
            {.fall_back = [callback, response = std::move(response)] { callback(response); }});
      };
  auto deliver = [send_response, request = std::move(request)](LedgerProcess& process) {
    process.get_api().handle_request(process.get_time(), request,
                                     [send_response](BrainTime /*now*/, HttpResponse response) {
                                       send_response(std::move(response));
                                     });
  };
  shard.schedule_event(0, kLocalNetworkDelay, {machine, 0, std::move(deliver), [send_response] {
                                                 send_response(std::nullopt);
                                               }});
}

}  // namespace fleetbrain::sim
