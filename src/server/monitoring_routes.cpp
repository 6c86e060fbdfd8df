#include "server/monitoring_routes.h"

namespace fleetbrain {
namespace {

constexpr Duration kSiteStatusTimeout = 500ms;

// Only a site's leader exports the site's metrics, so a sum over brains counts each site once.
void collect_metrics(ApiHandler& api, BrainTime now, ServerStatus server_status,
                     HttpCallback callback) {
  struct Scrape {
    ServerStatus status;
    HttpCallback callback;
    std::size_t pending_count = 1;
  };
  const auto scrape =
      std::make_shared<Scrape>(Scrape{std::move(server_status), std::move(callback)});
  const auto finish_part = [&api, scrape](BrainTime time) {
    if (--scrape->pending_count == 0) {
      scrape->callback(time, render_metrics(scrape->status, api.get_config()));
    }
  };
  for (const ReplicaStatus& replica : scrape->status.ledger.replicas) {
    if (replica.role != ReplicaRole::kLeader) {
      continue;
    }
    proto::LedgerRequest request;
    request.set_site_id(replica.site_id.value);
    request.mutable_get_site_status()->set_sample_count(1);
    ++scrape->pending_count;
    api.get_ledger().submit_request(now, std::move(request), kSiteStatusTimeout,
                                    [scrape, finish_part, id = replica.site_id](
                                        BrainTime time, proto::LedgerResponse response) {
                                      if (response.has_site_status()) {
                                        scrape->status.led_sites[id] =
                                            std::move(*response.mutable_site_status());
                                      }
                                      finish_part(time);
                                    });
  }
  finish_part(now);
}

// Adds a GET route without parameters that is answered at once.
void add_immediate_route(ApiHandler& api, std::string path, std::optional<ApiRole> role,
                         std::function<HttpResponse()> make_response) {
  api.add_route({"GET", std::move(path), role, /*query_names=*/{},
                 [make_response = std::move(make_response)](
                     const RouteRequest& request, const HttpCallback& callback) -> Result<> {
                   callback(request.now, make_response());
                   return {};
                 }});
}

}  // namespace

void add_monitoring_routes(ApiHandler& api, const std::function<ServerStatus()>& get_status) {
  add_immediate_route(api, "/healthz", std::nullopt,
                      [] { return make_json_response(200, R"({"status":"ok"})"); });
  add_immediate_route(api, "/readyz", std::nullopt,
                      [get_status] { return render_readiness(get_status()); });
  add_immediate_route(api, "/v1/brain", ApiRole::kRead, [&api, get_status] {
    return render_server_status(get_status(), api.get_config());
  });
  api.add_route(
      {"GET", "/metrics", ApiRole::kMetrics, /*query_names=*/{},
       [&api, get_status](const RouteRequest& request, HttpCallback callback) -> Result<> {
         collect_metrics(api, request.now, get_status(), std::move(callback));
         return {};
       }});
}

}  // namespace fleetbrain
