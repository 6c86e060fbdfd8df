#pragma once

#include <deque>
#include <optional>
#include <string>

#include "brain/shutdown_sequence.h"
#include "server/chunk_service.h"
#include "server/ledger_service.h"
#include "support/http/http_server.h"

namespace fleetbrain {

// Drains and resumes a brain, and runs its ShutdownSequence. Call it on the thread of `loop`.
class DrainController {
 public:
  DrainController(EventLoop& loop, ChunkService& chunks, LedgerService& ledger,
                  const HttpServer& http);

  // Fails to resume a brain that is shutting down. Does nothing if `write_id` is not empty, and is
  // that of a recent successful call.
  Result<> set_draining(bool is_draining, const std::string& write_id = {});
  // Ends by stopping `loop`. Requires !is_shutting_down().
  void start_shutdown(Duration drain_timeout);
  [[nodiscard]] bool is_shutting_down() const { return shutdown_.has_value(); }

 private:
  void continue_shutdown(BrainTime now);

  EventLoop& loop_;
  ChunkService& chunks_;
  LedgerService& ledger_;
  const HttpServer& http_;
  LoopTimer timer_;
  std::optional<BrainTime> drain_start_time_;
  std::optional<ShutdownSequence> shutdown_;
  std::deque<std::string> write_ids_;  // Oldest first.
};

}  // namespace fleetbrain
