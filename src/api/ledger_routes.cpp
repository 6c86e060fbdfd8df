#include <limits>

#include "api/json_writer.h"
#include "api/replica_query.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "ledger/numbering/generation.h"
#include "ledger/state/recovery.h"
#include "ledger/state/responses.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr int kMinFaultTolerantMemberCount = 3;

using IdList = google::protobuf::RepeatedField<std::uint32_t>;

constexpr std::uint32_t kMaxIdentifier = std::numeric_limits<std::uint32_t>::max();

proto::AdminRequest make_status_request() {
  proto::AdminRequest request;
  request.mutable_get_status();
  return request;
}

void write_ids(JsonWriter& writer, std::string_view key, const IdList& ids) {
  writer.begin_array(key);
  for (const std::uint32_t id : ids) {
    writer.add_number({}, id);
  }
  writer.end_array();
}

void write_membership(JsonWriter& writer, const proto::ReplicaReport& report) {
  writer.add_number("generation", report.generation());
  writer.add_number("term", kTermSeries.get_offset_in_generation(report.term()));
  write_ids(writer, "members", report.members());
  write_ids(writer, "target_members", report.target_members());
  writer.add_boolean("changing_members", report.is_changing_members());
}

HttpResponse render_accepted_change(const proto::LedgerResponse& response) {
  JsonWriter writer;
  write_membership(writer.begin_object(), response.admin_reply().report());
  return make_json_response(202, writer.end_object().finish_text());
}

void write_replica(JsonWriter& writer, BrainId brain_id, const proto::LedgerResponse& response) {
  const proto::ReplicaReport& report = response.admin_reply().report();
  const bool has_report = is_ok(response);
  const bool is_running = has_report && report.role() != "stopped";
  const bool is_absent = response.status() == proto::LedgerResponse::STATUS_NOT_FOUND;
  const std::string_view failure_role = is_absent ? "absent" : "unreachable";
  writer.begin_object()
      .add_number("brain", brain_id.value)
      .add_string("role", has_report ? report.role() : failure_role)
      .add_boolean("healthy", has_report && report.is_healthy())
      .add_number_or_null("generation", has_report, kTermSeries.get_generation(report.term()))
      .add_number_or_null("term", has_report, kTermSeries.get_offset_in_generation(report.term()))
      .add_number_or_null("last_index", has_report, report.last_index())
      .add_number_or_null("commit_index", has_report, report.commit_index())
      .add_number_or_null("applied_index", has_report, report.applied_index())
      .add_number_or_null("tasks", report.has_task_count() && is_running, report.task_count())
      .add_number_or_null("picks", report.has_pick_count() && is_running, report.pick_count())
      .add_number_or_null("ledger_version", is_running, report.ledger_version())
      .add_number_or_null("max_ledger_version", has_report, report.max_ledger_version())
      .add_string_or_null("detail", has_report ? report.detail() : response.error_message());
  write_ids(writer, "quarantined_stores", report.quarantined_stores());
  writer.end_object();
}

HttpResponse render_replicas(int status, const ReplicaQueryResult& query_result) {
  const proto::ReplicaReport* newest = query_result.find_newest_report();
  const proto::ReplicaReport& report = newest ? *newest : proto::ReplicaReport::default_instance();
  JsonWriter writer;
  writer.begin_object().add_number_or_null("leader", query_result.find_leader_report() != nullptr,
                                           report.brain_id());
  write_membership(writer, report);
  writer.begin_array("replicas");
  for (const auto& [brain_id, response] : query_result.responses) {
    write_replica(writer, brain_id, response);
  }
  return make_json_response(status, writer.end_array().end_object().finish_text());
}

Result<> get_ledger_status(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  query_replicas(
      request.now, api.get_ledger(), *request.site, make_status_request(),
      [callback = std::move(callback)](BrainTime now, const ReplicaQueryResult& query_result) {
        callback(now, render_replicas(200, query_result));
      });
  return {};
}

// Restricts `change` to the brain processes whose reports have justified it.
proto::AdminRequest bind_to_reports(proto::AdminRequest change,
                                    const ReplicaQueryResult& query_result) {
  for (const proto::ReplicaReport* report : query_result.get_reports()) {
    change.add_expected_start_ids(report->start_id());
  }
  return change;
}

void broadcast_change(BrainTime now, ApiHandler& api, const SiteConfig& site,
                      const proto::AdminRequest& change, const HttpCallback& callback) {
  query_replicas(now, api.get_ledger(), site, change,
                 [callback](BrainTime time, const ReplicaQueryResult& results) {
                   callback(time, render_replicas(202, results));
                 });
}

// A replica that does not answer could hold the only data of an existing group.
std::optional<HttpResponse> find_unanswered_replica(const ReplicaQueryResult& query_result) {
  for (const auto& [brain_id, response] : query_result.responses) {
    if (!is_ok(response) || response.admin_reply().report().role() == "stopped") {
      return make_problem_response(
          503, fmt::format("a bootstrap needs every replica to run with the site in its "
                           "configuration; brain {}: {}{}",
                           brain_id.value, response.error_message(),
                           response.admin_reply().report().detail()));
    }
  }
  return std::nullopt;
}

std::optional<HttpResponse> check_bootstrap(const ReplicaQueryResult& query_result) {
  for (const proto::ReplicaReport* report : query_result.get_reports()) {
    // A bootstrap stores term 1, and the first election raises it.
    if (report->term() > 1) {
      return make_problem_response(
          409, fmt::format("the ledger already exists: brain {} has term={}", report->brain_id(),
                           report->term()));
    }
  }
  return find_unanswered_replica(query_result);
}

Result<> bootstrap_ledger(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto create_group = [&api, site = *request.site, callback = std::move(callback)](
                                BrainTime now, const ReplicaQueryResult& query_result) {
    if (std::optional<HttpResponse> refusal = check_bootstrap(query_result)) {
      return callback(now, std::move(*refusal));
    }
    proto::AdminRequest bootstrap;
    bootstrap.mutable_bootstrap();
    broadcast_change(now, api, site, bind_to_reports(bootstrap, query_result), callback);
  };
  query_replicas(request.now, api.get_ledger(), *request.site, make_status_request(), create_group);
  return {};
}

// Each member must be a brain of `config`, unless that is null.
Result<> read_members(const ClusterConfig* config, const nlohmann::json& body, IdList& member_ids) {
  const nlohmann::json members = body.value("members", nlohmann::json());
  if (!members.is_array() || members.empty()) {
    return Error{
        fmt::format("members must be an array of brain ids, got {}", quote_value(members))};
  }
  for (const nlohmann::json& member : members) {
    const auto brain_id =
        read_integer_field({{"members", member}}, {}, "members", 0, kMaxIdentifier);
    RETURN_IF_ERROR(brain_id);
    if (!*brain_id || std::ranges::count(member_ids, **brain_id) > 0 ||
        (config != nullptr &&
         config->find_brain(BrainId{static_cast<std::uint32_t>(**brain_id)}) == nullptr)) {
      return Error{
          fmt::format("members must be distinct configured brains, got {}", quote_value(member))};
    }
    member_ids.Add(static_cast<std::uint32_t>(**brain_id));
  }
  return {};
}

// The members that are read after `deadline` can be the result of a change that the client sent
// after it had given up on this one.
void submit_member_change(BrainTime start_time, BrainTime deadline, ApiHandler& api,
                          proto::LedgerRequest call, proto::LedgerRequest read,
                          HttpCallback callback) {
  *read.mutable_admin_request() = make_status_request();
  api.get_ledger().submit_request(
      start_time, std::move(read), kLedgerTimeout,
      [&api, deadline, call = std::move(call), callback = std::move(callback)](
          BrainTime now, const proto::LedgerResponse& current) mutable {
        if (!is_ok(current)) {
          return callback(now, make_problem_response(current));
        }
        if (now > deadline) {
          return callback(now, make_problem_response(make_error_response(
                                   proto::LedgerResponse::STATUS_UNAVAILABLE,
                                   "the current members were not read in time")));
        }
        const proto::ReplicaReport& report = current.admin_reply().report();
        auto& change = *call.mutable_admin_request()->mutable_change_members();
        *change.mutable_expected_target_members() = report.target_members();
        change.set_expected_voter_change_count(report.voter_change_count());
        api.call_ledger(now, std::move(call), std::move(callback), render_accepted_change);
      });
}

// Members that are down add no fault tolerance, so their removal is never refused.
Result<> check_fault_tolerance(const ReplicaQueryResult& query_result,
                               const IdList& new_member_ids) {
  const proto::ReplicaReport* newest = query_result.find_newest_report();
  if (std::min(newest->members_size(), newest->target_members_size()) <
      kMinFaultTolerantMemberCount) {
    return {};
  }
  const bool removes_running_member =
      std::ranges::any_of(query_result.get_reports(), [&](const proto::ReplicaReport* report) {
        return report->role() != "stopped" &&
               std::ranges::count(newest->members(), report->brain_id()) > 0 &&
               std::ranges::count(new_member_ids, report->brain_id()) == 0;
      });
  if (removes_running_member) {
    return Error{fmt::format(
        "the list replaces all {} members, and with only {} the failure of one brain stops the "
        "site. Name at least {} brains, use `ledger replace`, or set accept_no_fault_tolerance "
        "(--accept-no-fault-tolerance)",
        newest->members_size(), new_member_ids.size(), kMinFaultTolerantMemberCount)};
  }
  return {};
}

Result<> change_members(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, {"members", "accept_no_fault_tolerance"}));
  const nlohmann::json acceptance = body->value("accept_no_fault_tolerance", nlohmann::json());
  if (!acceptance.is_boolean() && !acceptance.is_null()) {
    return Error{fmt::format("accept_no_fault_tolerance must be true or false, got {}",
                             quote_value(acceptance))};
  }
  const proto::LedgerRequest read = make_site_request(request);
  proto::LedgerRequest call = read;
  IdList& member_ids = *call.mutable_admin_request()->mutable_change_members()->mutable_members();
  RETURN_IF_ERROR(read_members(&api.get_config(), *body, member_ids));
  const BrainTime deadline = request.now + kLedgerTimeout;
  if (acceptance == true || member_ids.size() >= kMinFaultTolerantMemberCount) {
    submit_member_change(request.now, deadline, api, call, read, std::move(callback));
    return {};
  }
  query_replicas(
      request.now, api.get_ledger(), *request.site, make_status_request(),
      [&api, deadline, call, read, member_ids, callback = std::move(callback)](
          BrainTime now, const ReplicaQueryResult& query_result) {
        if (query_result.find_newest_report() == nullptr) {
          return callback(now, make_problem_response(
                                   make_error_response(proto::LedgerResponse::STATUS_UNAVAILABLE,
                                                       "no replica of the site answered in time")));
        }
        if (const Result<> result = check_fault_tolerance(query_result, member_ids); !result) {
          return callback(now, make_problem_response(409, result.error().message));
        }
        submit_member_change(now, deadline, api, call, read, callback);
      });
  return {};
}

Result<> check_lost_members(const ClusterConfig& config, const ReplicaQueryResult& query_result,
                            const IdList& lost_ids) {
  const proto::ReplicaReport* newest = query_result.find_newest_report();
  if (newest == nullptr || newest->last_index() == 0) {
    return Error{"no reachable replica holds data; restore a backup"};
  }
  for (const std::uint32_t id : lost_ids) {
    if (config.find_brain(BrainId{id}) == nullptr &&
        std::ranges::count(newest->members(), id) == 0) {
      return Error{fmt::format("brain {} is neither configured nor a member", id)};
    }
  }
  int holder_count = 0;
  for (const auto& [brain_id, response] : query_result.responses) {
    const proto::ReplicaReport& report = response.admin_reply().report();
    const bool is_running = is_ok(response) && report.role() != "stopped";
    const bool is_declared = std::ranges::count(lost_ids, brain_id.value) > 0;
    const bool is_member = std::ranges::count(newest->members(), brain_id.value) > 0;
    if (is_declared && is_running) {
      return Error{
          fmt::format("brain {} is not lost: it answers as {}", brain_id.value, report.role())};
    }
    if (is_member && !is_declared && !is_running) {
      return Error{fmt::format(
          "the replica of brain {} does not run; start it or declare it lost too", brain_id.value)};
    }
    holder_count +=
        is_member && report.last_index() > 0 && report.generation() == newest->generation() ? 1 : 0;
  }
  if (2 * holder_count <= newest->members_size()) {
    return Error{
        fmt::format("only {} of {} members hold the ledger, so saved work may be missing; "
                    "only force-recover or a restore can proceed",
                    holder_count, newest->members_size())};
  }
  return {};
}

Result<> declare_lost(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, {"members"}));
  proto::AdminRequest declaration;
  // A lost member's [[brains]] table can have been deleted.
  RETURN_IF_ERROR(read_members(/*config=*/nullptr, *body,
                               *declaration.mutable_declare_lost()->mutable_members()));
  query_replicas(request.now, api.get_ledger(), *request.site, make_status_request(),
                 [&api, site = *request.site, declaration, callback = std::move(callback)](
                     BrainTime now, const ReplicaQueryResult& query_result) {
                   if (const Result<> result = check_lost_members(
                           api.get_config(), query_result, declaration.declare_lost().members());
                       !result) {
                     return callback(now, make_problem_response(409, result.error().message));
                   }
                   broadcast_change(now, api, site, bind_to_reports(declaration, query_result),
                                    callback);
                 });
  return {};
}

// Returns the replica that must force the recovery. A repeated request selects the same one.
Result<BrainId> select_survivor(const ReplicaQueryResult& query_result, std::uint32_t generation) {
  if (const proto::ReplicaReport* leader = query_result.find_leader_report()) {
    return Error{fmt::format("the ledger has a leader, brain {}, in generation {}",
                             leader->brain_id(), leader->generation())};
  }
  const proto::ReplicaReport* newest = query_result.find_newest_report();
  if (newest == nullptr || newest->last_index() == 0) {
    return Error{"no reachable replica holds data; restore a backup"};
  }
  if (newest->generation() != generation) {
    return Error{fmt::format("generation={} is not the ledger's generation, {}", generation,
                             newest->generation())};
  }
  const auto reports = query_result.get_reports();
  const auto survivor = std::ranges::find_if(reports, [&](const proto::ReplicaReport* report) {
    return report->last_index() > 0 && report->generation() == generation &&
           std::ranges::count(newest->members(), report->brain_id()) > 0;
  });
  return BrainId{(survivor == reports.end() ? newest : *survivor)->brain_id()};
}

Result<> force_recovery(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, {"accept_data_loss", "generation"}));
  const auto generation = read_integer_field(*body, {}, "generation", 0, kMaxGeneration);
  RETURN_IF_ERROR(generation);
  if (body->value("accept_data_loss", nlohmann::json()) != true || !*generation) {
    return Error{"accept_data_loss must be true, and generation must be the ledger's current one"};
  }
  proto::LedgerRequest call = make_site_request(request);
  call.mutable_admin_request()->mutable_force_recovery()->set_current_generation(
      static_cast<std::uint32_t>(**generation));
  query_replicas(
      request.now, api.get_ledger(), *request.site, make_status_request(),
      [&api, call, callback = std::move(callback)](BrainTime now,
                                                   const ReplicaQueryResult& query_result) mutable {
        const Result<BrainId> survivor_id = select_survivor(
            query_result, call.admin_request().force_recovery().current_generation());
        if (!survivor_id) {
          return callback(now, make_problem_response(409, survivor_id.error().message));
        }
        *call.mutable_admin_request() = bind_to_reports(call.admin_request(), query_result);
        call.mutable_admin_request()->set_brain_id(survivor_id->value);
        api.call_ledger(now, std::move(call), std::move(callback), render_accepted_change);
      });
  return {};
}

Result<> choose_history(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, {"generation"}));
  const auto generation = read_integer_field(*body, {}, "generation", 0, kMaxGeneration);
  RETURN_IF_ERROR(generation);
  if (!*generation) {
    return Error{"generation is missing"};
  }
  SiteConfig site = *request.site;
  // The replicas of a former history need not be in `replicas`.
  std::ranges::transform(api.get_config().brains, std::back_inserter(site.replicas),
                         &BrainConfig::id);
  query_replicas(
      request.now, api.get_ledger(), site, make_status_request(),
      [&api, site, generation = static_cast<std::uint32_t>(**generation),
       callback = std::move(callback)](BrainTime now, const ReplicaQueryResult& result) mutable {
        bool has_data = false;
        bool has_leader = false;
        bool is_replaced = false;
        site.replicas.clear();
        for (const proto::ReplicaReport* report : result.get_reports()) {
          site.replicas.push_back(BrainId{report->brain_id()});
          has_data |= report->generation() == generation && report->last_index() > 0;
          has_leader |= report->generation() == generation && report->has_leader_id() &&
                        report->role() != "recovering";
          is_replaced |= report->generation() == generation
                             ? report->is_replaced()
                             : report->generation() > generation && !report->is_replaced();
        }
        if (!has_data) {
          return callback(
              now, make_problem_response(
                       409, fmt::format("no reachable replica holds generation={}", generation)));
        }
        proto::AdminRequest choice;
        choice.mutable_choose_history()->set_generation(generation);
        choice.mutable_choose_history()->set_starts_generation(is_replaced && !has_leader);
        broadcast_change(now, api, site, bind_to_reports(choice, result), callback);
      });
  return {};
}

Result<> read_snapshot(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  proto::AdminRequest& admin = *call.mutable_admin_request();
  const auto brain_id = read_integer_parameter(request, "brain", 0, kMaxIdentifier);
  RETURN_IF_ERROR(brain_id);
  if (*brain_id) {
    admin.set_brain_id(**brain_id);
  }
  const auto transfer_id = read_integer_parameter(request, "transfer", 0, kMaxIdentifier);
  RETURN_IF_ERROR(transfer_id);
  if (!*transfer_id) {
    return Error{"parameter transfer is missing"};
  }
  admin.mutable_read_snapshot()->set_transfer_id(**transfer_id);
  admin.mutable_read_snapshot()->set_begin_key(
      std::string(find_parameter(request, "key").value_or("")));
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [](const proto::LedgerResponse& response) {
                    return HttpResponse{200,
                                        {{"Content-Type", "application/octet-stream"}},
                                        response.admin_reply().SerializeAsString()};
                  });
  return {};
}

}  // namespace

void add_ledger_routes(ApiHandler& api) {
  const std::string ledger = "/v1/sites/{site}/ledger";
  constexpr ApiRole kAdmin = ApiRole::kAdmin;
  api.add_route({"GET", ledger, ApiRole::kRead, {}, bind_api(api, get_ledger_status)});
  api.add_route({"POST", ledger + "/bootstrap", kAdmin, /*query_names=*/{},
                 record_after_success(api, bind_api(api, bootstrap_ledger)), "ledger.bootstrap"});
  api.add_route({"POST", ledger + "/members", kAdmin, /*query_names=*/{},
                 record_after_success(api, bind_api(api, change_members)),
                 "ledger.change_members"});
  api.add_route({"POST", ledger + "/declare-lost", kAdmin, /*query_names=*/{},
                 record_after_success(api, bind_api(api, declare_lost)), "ledger.declare_lost"});
  api.add_route({"POST", ledger + "/force-recover", kAdmin, /*query_names=*/{},
                 record_after_success(api, bind_api(api, force_recovery)), "ledger.force_recover"});
  api.add_route({"POST", ledger + "/choose", kAdmin, /*query_names=*/{},
                 record_after_success(api, bind_api(api, choose_history)), "ledger.choose"});
  api.add_route({"GET",
                 ledger + "/snapshot",
                 kAdmin,
                 {"brain", "transfer", "key"},
                 bind_api(api, read_snapshot)});
}

}  // namespace fleetbrain
