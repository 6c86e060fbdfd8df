#include "server/config_reloader.h"

#include <boost/asio/post.hpp>

#include "config/brain_addresses.h"
#include "support/common/file.h"
#include "support/common/thread_start.h"
#include "support/logging/log.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {

ConfigReloader::ConfigReloader(EventLoop& loop, const ConfigSource& source,
                               std::function<Result<>(ServerConfig config)> apply_config)
    : loop_(loop), source_(source), apply_config_(std::move(apply_config)) {}

ConfigReloader::~ConfigReloader() {
  const std::lock_guard lock(lifetime_->mutex);
  lifetime_->has_ended = true;
}

void ConfigReloader::request_reload(Callback callback) {
  is_requested_ = true;
  if (callback) {
    next_callbacks_.push_back(std::move(callback));
  }
  if (!is_reloading_) {
    start_reload();
  }
}

void ConfigReloader::start_reload() {
  is_reloading_ = true;
  is_requested_ = false;
  current_callbacks_ = std::exchange(next_callbacks_, {});
  const auto post_result = [this](Result<ServerConfig> result) {
    boost::asio::post(
        loop_, [this, config = std::move(result)]() mutable { finish_reload(std::move(config)); });
  };
  Result<std::thread> thread = create_thread([post_result, lifetime = lifetime_, source = source_] {
    // The exit of the process destroys static tables and shuts down libraries, so only the two
    // calls that can block run without the lock.
    const auto text = read_file(source.path, kMaxTomlFileBytes);
    std::unique_lock lock(lifetime->mutex);
    if (lifetime->has_ended) {
      return;
    }
    Result<ConfigFile> file = text ? parse_server_file(*text, source) : text.error();
    if (file) {
      lock.unlock();
      const ResolvedNames names = resolve_names(list_brain_names(file->cluster));
      lock.lock();
      apply_resolved_names(names, file->cluster);
    }
    if (!lifetime->has_ended) {
      post_result(add_server_secrets(std::move(file), source));
    }
  });
  if (thread) {
    thread->detach();
  } else {
    post_result(thread.error());
  }
}

void ConfigReloader::finish_reload(Result<ServerConfig> config) {
  const Result<> result = config ? apply_config_(*std::move(config)) : config.error();
  has_failed_reload_ = !result;
  if (result) {
    log_event(LogLevel::kInfo, "reloaded");
  } else {
    log_event(LogLevel::kError, "reload_failed", {{"error", result.error().message}});
  }
  for (const Callback& callback : std::exchange(current_callbacks_, {})) {
    callback(result);
  }
  is_reloading_ = false;
  if (is_requested_) {
    start_reload();
  }
}

}  // namespace fleetbrain
