#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "server/server_config.h"
#include "support/net/event_loop.h"

namespace fleetbrain {

// Reloads a brain's configuration. The files are read on a thread of its own, because resolving
// their host names can block for longer than an election timeout. Call the methods on `loop`, which
// also runs the callbacks. The destructor abandons a read that is in progress.
class ConfigReloader {
 public:
  using Callback = std::function<void(const Result<>& result)>;

  // Each reload copies `source`, which must outlive the reloader.
  ConfigReloader(EventLoop& loop, const ConfigSource& source,
                 std::function<Result<>(ServerConfig config)> apply_config);
  ~ConfigReloader();

  // `callback`, which may be empty, gets the result of a reload that starts after this call. The
  // requests that arrive during one reload share the next.
  void request_reload(Callback callback = {});
  [[nodiscard]] bool has_failed_reload() const { return has_failed_reload_; }

 private:
  // Shared with the reading thread, which can outlive the reloader.
  struct Lifetime {
    std::mutex mutex;
    bool has_ended = false;
  };

  void start_reload();
  void finish_reload(Result<ServerConfig> config);

  EventLoop& loop_;
  const ConfigSource& source_;
  std::function<Result<>(ServerConfig config)> apply_config_;
  bool is_reloading_ = false;
  bool is_requested_ = false;
  bool has_failed_reload_ = false;
  std::vector<Callback> current_callbacks_;
  std::vector<Callback> next_callbacks_;
  std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
};

}  // namespace fleetbrain
