#include "server/brain_server.h"
#include "server/required_thread.h"

#include <fmt/format.h>

#include <boost/asio/signal_set.hpp>
#include <cstdlib>

#include "api/api_handler.h"
#include "api/routes.h"
#include "config/brain_addresses.h"
#include "config/secrets.h"
#include "server/api_threads.h"
#include "server/chunk_service.h"
#include "server/config_reloader.h"
#include "server/data_directory.h"
#include "server/drain_controller.h"
#include "server/exit_watchdog.h"
#include "server/joined_brain_routes.h"
#include "server/ledger_service.h"
#include "server/monitoring_routes.h"
#include "server/policy_factory.h"
#include "server/robot_call_forwarder.h"
#include "server/server_config.h"
#include "server/server_status.h"
#include "support/common/check.h"
#include "support/common/process.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

HttpServerSettings make_api_settings(const ConfigFile& file) {
  HttpServerSettings settings = file.server.api;
  settings.can_undo_write = is_keyless_action;
  return settings;
}

constexpr Duration kMismatchLogPeriod = 2s;
constexpr Duration kNamePollPeriod = 250ms;
constexpr Duration kDirectoryPollPeriod = 250ms;
// A replica that syncs within this time reopens its replaced store without a restart of the brain.
constexpr Duration kStoreReopenTimeout = 2s;

// Connects the chunk service, the ledger and the API. All but `chunks_` and `api_threads_` run on
// `loop_`.
class BrainServer {
 public:
  // `data_directory` is nullptr for a joined brain.
  BrainServer(BrainOptions options, ConfigSource source, ServerConfig config,
              const PinnedDirectory* data_directory)
      : options_(std::move(options)),
        source_(std::move(source)),
        data_directory_(data_directory),
        config_(std::move(config)),
        cluster_(std::make_shared<const ClusterConfig>(config_.file.cluster)),
        ledger_(
            loop_, cluster_, config_.file.server.peer_timeout, options_.brain_id,
            config_.cluster_secrets,
            data_directory != nullptr ? data_directory->get_pinned_path() : std::filesystem::path(),
            config_.file.get_secrets_directory()),
        api_(cluster_, config_.tokens, ledger_),
        http_(loop_, make_api_settings(config_.file),
              [this](BrainTime now, const HttpRequest& request, const HttpCallback& callback) {
                api_.handle_request(now, request, callback);
              }) {}

  ~BrainServer() { api_threads_.stop_threads(); }

  Result<> run_server() {
    const BrainConfig brain = *cluster_->find_brain(options_.brain_id);
    api_endpoint_ = options_.api_listen_endpoint.value_or(brain.api_endpoint);
    RETURN_IF_ERROR(load_certificate(config_.file));
    RETURN_IF_ERROR(
        ledger_.start_listening(options_.peer_listen_endpoint.value_or(brain.peer_endpoint)));
    RETURN_IF_ERROR(http_.start_listening(api_endpoint_));
    RETURN_IF_ERROR(start_chunk_service(brain));
    add_routes();
    api_threads_.start_threads(loop_, ledger_, api_, http_, cluster_, config_.tokens);
    wait_for_signal();
    log_version_mismatches(read_brain_clock());
    refresh_names(read_brain_clock());
    if (source_.joined) {
      poller_.emplace(loop_, config_, [this](proto::ClusterDescription description) {
        source_.joined->description = std::move(description);
        reloader_.request_reload();
      });
    } else {
      watch_data_directory(read_brain_clock());
    }
    ledger_.set_query_handler(std::bind_front(&BrainServer::answer_query, this));
    log_event(LogLevel::kInfo, "started",
              {{"brain_id", options_.brain_id.value},
               {"version", FLEETBRAIN_VERSION},
               {"api_address", format_endpoint(http_.get_endpoint())}});
    loop_.run();
    log_event(LogLevel::kInfo, "stopped");
    watchdog_.record_stop(exit_result_ ? EXIT_SUCCESS : EXIT_FAILURE);
    return exit_result_;
  }

 private:
  Result<> load_certificate(const ConfigFile& file) {
    const std::filesystem::path directory = file.get_secrets_directory();
    return is_loopback(api_endpoint_) ? Result<>()
                                      : http_.load_certificate(directory / kCertificateFileName,
                                                               directory / kPrivateKeyFileName);
  }

  Result<> start_chunk_service(const BrainConfig& brain) {
    auto socket =
        DatagramSocket::open_socket(options_.robot_listen_endpoint.value_or(brain.robot_endpoint));
    RETURN_IF_ERROR(socket);
    if (!brain.robot_name.empty()) {
      ledger_.announce_robot_endpoint((*socket)->get_endpoint());
    }
    if (source_.joined) {
      announce_endpoints((*socket)->get_endpoint());
    }
    ChunkServiceOptions options{cluster_, brain.id, config_.cluster_secrets, *std::move(socket)};
    IsolationSettings isolation{.freezes_ancestors = options_.freezes_ancestors};
    if (!options_.exposes_secrets) {
      isolation.directories = {config_.file.get_secrets_directory(), options_.data_directory};
      std::erase(isolation.directories, std::filesystem::path());
    }
    policies_.emplace(config_.file, brain.id, std::move(isolation));
    for (std::size_t index = 0; index < brain.worker_count; ++index) {
      options.policies.push_back(std::make_unique<ReplaceablePolicy>(
          cluster_->policy.model_version,
          std::bind_front(&PolicyFactory::create_policy, &*policies_, index)));
    }
    options.decoding_limits = get_decoding_limits(config_.file, brain.id);
    options.submit_ledger_requests =
        std::bind_front(&RobotCallForwarder::post_requests, &robot_calls_);
    options.min_key_generations = ledger_.load_recorded_key_generations();
    chunks_.emplace(std::move(options));
    ledger_.set_prompt_handler([this](const proto::LedgerResponse& response) {
      chunks_->post_ledger_response(/*request_id=*/0, response);
    });
    drain_.emplace(loop_, *chunks_, ledger_, http_);
    return {};
  }

  // A joined brain's ports are known only once its sockets are bound.
  void announce_endpoints(const Endpoint& robot_listen_endpoint) {
    const auto select_endpoint = [](const Endpoint& local, const Endpoint& bound) {
      return Endpoint{is_wildcard(bound) ? local.address : bound.address, bound.port};
    };
    BrainConfig& brain = source_.joined->brain;
    brain.robot_endpoint = options_.join->robot_endpoint.value_or(
        select_endpoint(brain.robot_endpoint, robot_listen_endpoint));
    brain.peer_endpoint = options_.join->peer_endpoint.value_or(
        select_endpoint(brain.peer_endpoint, ledger_.get_receiver().get_endpoint()));
    config_.file.cluster.joined_brain = brain;
    cluster_ = std::make_shared<const ClusterConfig>(config_.file.cluster);
    ledger_.update_config(cluster_, config_.file.server.peer_timeout);
    ledger_.set_announced_details(describe_joined_process(config_));
    log_event(LogLevel::kInfo, "joined",
              {{"zone", brain.zone},
               {"pool", format_pool_name(brain.pool)},
               {"robot_address", format_endpoint(brain.robot_endpoint)},
               {"peer_address", format_endpoint(brain.peer_endpoint)}});
  }

  std::string answer_query(std::string_view bytes) {
    proto::PeerQueryRequest request;
    request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    if (request.has_command()) {
      return run_command(request.command()).SerializeAsString();
    }
    if (!source_.joined) {
      if (!description_) {
        description_ = describe_cluster(config_);
      }
      return answer_cluster_query(*description_, request);
    }
    if (request.has_conflicting_id() && request.conflicting_id() == options_.brain_id.value) {
      stop_with_error("id_conflict",
                      Error{fmt::format("another running brain has id={}; start this one without "
                                        "--id, or with another",
                                        options_.brain_id.value)});
    }
    return answer_cluster_query(source_.joined->description, request);
  }

  proto::BrainCommandReply run_command(const proto::BrainCommand& command) {
    proto::BrainCommandReply reply;
    if (command.brain_id() != options_.brain_id.value) {
      reply.set_http_status(404);
      reply.set_text(fmt::format("the joined brain {} has stopped", command.brain_id()));
      return reply;
    }
    const Result<> result = command.has_is_draining()
                                ? drain_->set_draining(command.is_draining(), command.write_id())
                                : Result<>();
    const HttpResponse response = render_action_result(result);
    reply.set_http_status(response.status);
    reply.set_text(result ? response.body : result.error().message);
    return reply;
  }

  void stop_with_error(const char* event, Error error) {
    log_event(LogLevel::kError, event, {{"error", error.message}});
    exit_result_ = std::move(error);
    if (!drain_->is_shutting_down()) {
      drain_->start_shutdown(config_.file.server.drain_timeout);
    }
  }

  void add_routes() {
    add_monitoring_routes(api_, [this] { return get_status(); });
    add_joined_brain_routes(api_, ledger_);
    for (const bool is_draining : {true, false}) {
      add_action_route(is_draining ? "drain" : "resume",
                       [this, is_draining](const RouteRequest& request,
                                           const HttpCallback& callback) -> Result<> {
                         callback(request.now, render_action_result(drain_->set_draining(
                                                   is_draining, request.write_id)));
                         return {};
                       });
    }
    const auto reload_config = [this](const RouteRequest&, HttpCallback callback) -> Result<> {
      reloader_.request_reload([this, callback = std::move(callback)](const Result<>& result) {
        callback(read_brain_clock(), render_action_result(result));
      });
      return {};
    };
    add_action_route("reload", reload_config);
  }

  void add_action_route(const std::string& name, RouteHandler handler) {
    api_.add_route(
        {"POST", "/v1/brain/" + name, ApiRole::kAdmin, /*query_names=*/{},
         record_after_success(api_, std::move(handler), std::to_string(options_.brain_id.value)),
         "brain." + name});
  }

  HttpResponse render_action_result(const Result<>& result) {
    return result ? render_server_status(get_status(), *cluster_)
                  : make_problem_response(409, result.error().message);
  }

  ServerStatus get_status() {
    std::error_code error;
    const auto space = std::filesystem::space(options_.data_directory, error);
    return {.brain_id = options_.brain_id,
            .uptime = read_brain_clock() - start_time_,
            .is_stopping = drain_->is_shutting_down(),
            .has_failed_reload = reloader_.has_failed_reload(),
            .digests = config_.digests,
            .certificate_expiry_time = config_.certificate_expiry_time,
            .available_disk_bytes =
                source_.joined ? std::nullopt : std::optional(error ? 0 : space.available),
            .brain = chunks_->get_status(),
            .ledger = ledger_.get_node().get_status(),
            .http = http_.get_counters(),
            .peer_sender = ledger_.get_sender().get_counters(),
            .peer_receiver = ledger_.get_receiver().get_counters(),
            .connected_member_ids = ledger_.list_connected_members(read_brain_clock())};
  }

  // Polled, because the chunk thread must not wait for the log.
  void log_version_mismatches(BrainTime now) {
    const VersionMismatches mismatches = chunks_->get_status().version_mismatches;
    if (const std::uint64_t new_count =
            mismatches.packet_count -
            std::exchange(logged_mismatch_count_, mismatches.packet_count)) {
      log_event(LogLevel::kWarning, "packet_version_mismatch",
                {{"packet_count", static_cast<std::int64_t>(new_count)},
                 {"version", mismatches.last_version},
                 {"source", format_endpoint(mismatches.last_source)}});
    }
    mismatch_timer_.schedule_by(now + kMismatchLogPeriod);
  }

  void refresh_names(BrainTime now) {
    const std::uint64_t failure_count =
        ledger_.get_sender().get_counters().connection_failure_count;
    const bool is_urgent = std::exchange(polled_failure_count_, failure_count) != failure_count;
    bool has_changed = false;
    for (BrainConfig& brain : config_.file.cluster.brains) {
      if (const auto endpoint = ledger_.get_sender().find_connected_endpoint(brain.id)) {
        has_changed |= select_reachable_address(*endpoint, brain);
      }
    }
    if (const std::optional<ResolvedNames> names =
            names_.poll_names(now.time_since_epoch(), is_urgent)) {
      for (const auto& [name, endpoint] : *names) {
        if (!endpoint) {
          log_event(LogLevel::kWarning, "name_unresolved",
                    {{"address", name}, {"error", endpoint.error().message}});
        }
      }
      has_changed |= apply_resolved_names(*names, config_.file.cluster);
    }
    for (BrainConfig& brain : config_.file.cluster.brains) {
      has_changed |= select_robot_address(ledger_.get_robot_listen_address(brain.id), brain);
    }
    if (has_changed) {
      log_event(LogLevel::kInfo, "addresses_changed");
      publish_config();
    }
    name_timer_.schedule_by(now + kNamePollPeriod);
  }

  // The next start locks and opens the directory that the path names by then.
  void watch_data_directory(BrainTime now) {
    exit_result_ = data_directory_->check_original_path();
    if (const Result<> result = ledger_.get_disk().check_store_directories()) {
      store_reopen_deadline_ = now + kStoreReopenTimeout;
    } else if (exit_result_ && now >= store_reopen_deadline_) {
      exit_result_ = Error{resolve_pinned_paths(result.error().message)};
    }
    if (exit_result_) {
      directory_timer_.schedule_by(now + kDirectoryPollPeriod);
      return;
    }
    stop_with_error("data_directory_replaced", exit_result_.error());
  }

  void wait_for_signal() {
    signals_.async_wait([this](ErrorCode, int signal_number) {
      if (signal_number == SIGHUP) {
        reloader_.request_reload();
      } else if (!drain_->is_shutting_down()) {
        drain_->start_shutdown(config_.file.server.drain_timeout);
      } else {
        loop_.stop();
      }
      wait_for_signal();
    });
  }

  Result<> apply_config(ServerConfig config) {
    RETURN_IF_ERROR(
        check_reloadable(config_, config, options_.brain_id, chunks_->get_status().model_version));
    RETURN_IF_ERROR(load_certificate(config.file));
    inherit_endpoints(*cluster_, config.file.cluster);
    config.reload_count = config_.reload_count + 1;
    config_ = std::move(config);
    description_.reset();
    ledger_.set_announced_details(describe_joined_process(config_));
    names_ = NameRefresher(list_brain_names(config_.file.cluster));
    publish_config();
    return {};
  }

  void publish_config() {
    cluster_ = std::make_shared<const ClusterConfig>(config_.file.cluster);
    set_log_level(config_.file.server.log_level);
    ledger_.update_config(cluster_, config_.file.server.peer_timeout);
    policies_->update_config(config_.file);
    chunks_->update_config(cluster_);
    api_.update_config(cluster_);
    api_.update_tokens(config_.tokens);
    api_threads_.update_config(cluster_, config_.tokens);
    http_.update_settings(make_api_settings(config_.file));
    watchdog_.set_drain_timeout(config_.file.server.drain_timeout);
  }

  BrainOptions options_;
  ConfigSource source_;
  const PinnedDirectory* data_directory_;
  Result<> exit_result_;
  ServerConfig config_;
  std::shared_ptr<const ClusterConfig> cluster_;
  Endpoint api_endpoint_;
  BrainTime start_time_ = read_brain_clock();
  BrainTime store_reopen_deadline_ = start_time_ + kStoreReopenTimeout;
  std::uint64_t logged_mismatch_count_ = 0;
  NameRefresher names_{list_brain_names(*cluster_)};
  std::uint64_t polled_failure_count_ = 0;

  ApiThreads api_threads_;
  EventLoop loop_{/*concurrency_hint=*/1};
  // Installed before the stores are opened, so that an early SIGHUP does not end the process.
  boost::asio::signal_set signals_{loop_, SIGHUP, SIGTERM, SIGINT};
  ExitWatchdog watchdog_{config_.file.server.drain_timeout};  // It outlives the services below.
  LoopTimer mismatch_timer_{loop_, [this](BrainTime now) { log_version_mismatches(now); }};
  LoopTimer name_timer_{loop_, [this](BrainTime now) { refresh_names(now); }};
  LoopTimer directory_timer_{loop_, [this](BrainTime now) { watch_data_directory(now); }};
  LedgerService ledger_;
  ApiHandler api_;
  HttpServer http_;
  ConfigReloader reloader_{loop_, source_, std::bind_front(&BrainServer::apply_config, this)};
  RobotCallForwarder robot_calls_{loop_, ledger_,
                                  [this](std::uint64_t id, proto::LedgerResponse response) {
                                    chunks_->post_ledger_response(id, std::move(response));
                                  }};
  std::optional<proto::ClusterDescription> description_;  // Rendered on the first query.
  std::optional<ClusterPoller> poller_;
  std::optional<PolicyFactory> policies_;
  std::optional<DrainController> drain_;
  std::optional<ChunkService> chunks_;  // Last, so that its threads stop first.
};

Result<> serve_brain(const BrainOptions& options, const ConfigSource& source, ServerConfig config,
                     const PinnedDirectory* data_directory) {
  Result<> result;
  try {
    result = BrainServer(options, source, std::move(config), data_directory).run_server();
  } catch (const std::system_error& error) {
    // RocksDB throws if it cannot start a thread, and its state is then unfit for a normal exit.
    exit_after_failed_start(error.what());
  }
  if (!flush_log() && !result) {
    std::_Exit(EXIT_FAILURE);  // Printing the error would block.
  }
  return result;
}

Result<> run_joined_brain(BrainOptions options) {
  // BrainServer replaces these. Process 1 of a container ignores a signal that has no handler.
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) { std::_Exit(EXIT_SUCCESS); });
  }
  auto joined = join_cluster(options.config_path, *options.join);
  RETURN_IF_ERROR(joined);
  BrainConfig& brain = joined->brain;
  options.brain_id = brain.id;
  brain.robot_endpoint = options.join->robot_endpoint.value_or(brain.robot_endpoint);
  brain.peer_endpoint = options.join->peer_endpoint.value_or(brain.peer_endpoint);
  const ConfigSource source{options.config_path, *joined};
  auto config = load_server_config(source);
  RETURN_IF_ERROR(config);
  set_log_level(config->file.server.log_level);
  const ClusterConfig& cluster = config->file.cluster;
  if (std::ranges::none_of(cluster.sites, [&](const SiteConfig& site) {
        return cluster.is_zone_allowed(site, brain.zone);
      })) {
    return Error{fmt::format("cannot join: no site may use zone=\"{}\"", brain.zone)};
  }
  return serve_brain(options, source, *std::move(config), /*data_directory=*/nullptr);
}

}  // namespace

Result<> run_brain_server(const BrainOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  raise_open_file_limit();  // A site's leader accepts a connection from each brain and API client.
  if (options.join) {
    return run_joined_brain(options);
  }
  const ConfigSource source{.path = options.config_path, .listed_id = options.brain_id};
  auto config = load_server_config(source);
  RETURN_IF_ERROR(config);
  if (config->file.cluster.find_brain(options.brain_id) == nullptr) {
    return Error{fmt::format("{}: no [[brains]] table has id={}", options.config_path.string(),
                             options.brain_id.value)};
  }
  RETURN_IF_ERROR(
      check_own_names(config->file.cluster, *config->file.cluster.find_brain(options.brain_id)));
  set_log_level(config->file.server.log_level);
  const auto lock = lock_data_directory(options.data_directory, options.brain_id);
  RETURN_IF_ERROR(lock);
  return serve_brain(options, source, *std::move(config), &*lock);
}

}  // namespace fleetbrain
