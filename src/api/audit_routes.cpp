#include "api/json_writer.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "ledger/state/audit_log.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kDefaultAuditPageSize = 100;
// Covers the first election after a bootstrap or a repair.
constexpr Duration kAuditWriteTimeout = 30s;

HttpResponse render_audit_page(const proto::LedgerResponse& response) {
  JsonWriter writer;
  writer.begin_object().begin_array("entries");
  std::uint64_t last_sequence = 0;
  for (const proto::AuditEntry& entry : response.audit_page().entries()) {
    last_sequence = entry.sequence();
    writer.begin_object()
        .add_number("sequence", entry.sequence())
        .add_time("time", entry.time_ms())
        .add_string("actor", entry.actor())
        .add_string("action", entry.action())
        .add_string_or_null("target", entry.target())
        .add_string_or_null("request", entry.request())
        .add_string_or_null("reason", entry.reason())
        .end_object();
  }
  writer.end_array().add_number_or_null("next", response.audit_page().has_more(), last_sequence);
  return make_json_response(200, writer.end_object().finish_text());
}

Result<> read_audit_log(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto after = read_integer_parameter(request, "after", 0, UINT32_MAX);
  RETURN_IF_ERROR(after);
  const auto limit = read_integer_parameter(request, "limit", 1, AuditLog::kMaxPageSize);
  RETURN_IF_ERROR(limit);
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_read_audit()->set_after_sequence(after->value_or(0));
  call.mutable_read_audit()->set_limit(limit->value_or(kDefaultAuditPageSize));
  api.call_ledger(request.now, std::move(call), std::move(callback), render_audit_page);
  return {};
}

Result<> record_backup(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_record_action()->set_is_backup(true);
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [](const proto::LedgerResponse&) { return make_json_response(200, "{}\n"); });
  return {};
}

}  // namespace

RouteHandler record_after_success(ApiHandler& api, RouteHandler handler, std::string target) {
  return [&api, handler = std::move(handler), target = std::move(target)](
             const RouteRequest& request, HttpCallback callback) {
    proto::LedgerRequest call;
    call.mutable_record_action();
    call.set_write_id(request.write_id);
    *call.mutable_audit_entry() = request.audit_entry.value_or(proto::AuditEntry());
    if (!target.empty()) {
      call.mutable_audit_entry()->set_target(target);
    }
    const auto site_id = request.site != nullptr ? std::optional(request.site->id) : std::nullopt;
    auto record_and_respond = [&api, call, site_id, callback = std::move(callback)](
                                  BrainTime now, HttpResponse response) mutable {
      for (const SiteConfig& site : api.get_config().sites) {
        if (response.status / 100 == 2 && site.id == site_id.value_or(site.id)) {
          call.set_site_id(site.id.value);
          api.get_ledger().submit_request(now, call, kAuditWriteTimeout,
                                          [](BrainTime, const proto::LedgerResponse&) {});
        }
      }
      callback(now, std::move(response));
    };
    return handler(request, std::move(record_and_respond));
  };
}

void add_audit_routes(ApiHandler& api) {
  const std::string site = "/v1/sites/{site}";
  api.add_route(
      {"GET", site + "/audit", ApiRole::kRead, {"after", "limit"}, bind_api(api, read_audit_log)});
  api.add_route({"POST", site + "/ledger/backups", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, record_backup), "ledger.backup"});
}

}  // namespace fleetbrain
