#pragma once

#include <functional>
#include <string>

#include "sim/history/history.h"
#include "sim/real/control_channel.h"
#include "sim/real/deployment.h"
#include "support/http/async_http_client.h"

namespace fleetbrain::sim {

// What the parts of the director share. All of them run on the thread of `loop`.
struct DirectorContext {
  const Scenario& scenario;
  const Deployment& deployment;
  EventLoop& loop;
  AsyncHttpClient& api;
  ControlPublisher& control;
  HistoryWriter& history;
  std::function<void(const std::string& line)> print_progress;
};

}  // namespace fleetbrain::sim
