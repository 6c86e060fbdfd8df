// Closed-loop clients that write one new record a request, to fleetbrain or to etcd. Prints one
// line for each write: its id, its start and end on CLOCK_BOOTTIME in nanoseconds, and its attempt
// count. SIGTERM ends the run.
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>
#include <thread>

#include "etcd_client.h"
#include "protocol/keys.h"
#include "support/common/random.h"
#include "support/http/http_client.h"

namespace fleetbrain {
namespace {

// 64 bytes.
constexpr std::string_view kPayload =
    R"({"item":"SKU-0000000000","source":"A-00-00-00","tote":"T-00000"})";
constexpr Duration kRetryDelay = 10ms;

struct Arguments {
  std::vector<std::string> addresses;
  std::string token;
  std::string site = "north";
  bool is_etcd = false;
  std::size_t client_count = 256;
  double pause_ms = 0;
};

// Returns whether the write of `id` was acknowledged.
using Writer = std::function<bool(const std::string& id)>;

Writer make_writer(const Arguments& arguments, const Endpoint& endpoint) {
  if (arguments.is_etcd) {
    return [client = std::make_shared<EtcdClient>(endpoint)](const std::string& id) {
      return client->put_value(id, kPayload);
    };
  }
  return [client = std::make_shared<HttpClient>(make_origin(endpoint), ""),
          request = HttpRequest{"POST",
                                fmt::format("/v1/sites/{}/tasks", arguments.site),
                                {{"Authorization", "Bearer " + arguments.token}}}](
             const std::string& id) mutable {
    request.body = fmt::format(R"({{"id":"{}","payload":{}}})", id, kPayload);
    const Result<HttpResponse> response = client->send_request(request, 10s);
    return response && response->status / 100 == 2 && response->body.find(id) != std::string::npos;
  };
}

void run_client(const std::stop_token& stop_token, const Writer& write_record, Duration pause,
                std::string& output) {
  Random random(SecureRandom(generate_secret_key()).draw_integer());
  while (!stop_token.stop_requested()) {
    const std::string id = fmt::format("{:016x}", random());
    const Duration start_time = read_boot_clock();
    int attempt_count = 1;
    for (; !write_record(id); ++attempt_count) {
      if (stop_token.stop_requested()) {
        return;
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
    fmt::format_to(std::back_inserter(output), "{} {} {} {}\n", id, start_time.count(),
                   read_boot_clock().count(), attempt_count);
    std::this_thread::sleep_for(pause);
  }
}

void run_clients(const Arguments& arguments) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::vector<std::string> outputs(arguments.client_count);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < arguments.client_count; ++index) {
    const auto endpoint = resolve_endpoint(arguments.addresses[index % arguments.addresses.size()]);
    if (!endpoint) {
      throw std::runtime_error(endpoint.error().message);
    }
    threads.emplace_back(run_client, make_writer(arguments, *endpoint),
                         from_milliseconds(arguments.pause_ms), std::ref(outputs[index]));
  }
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  for (std::jthread& thread : threads) {
    thread.request_stop();
  }
  threads.clear();
  fmt::print("{}", fmt::join(outputs, ""));
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** argument_values) {
  fleetbrain::Arguments arguments;
  CLI::App app("Write records until SIGTERM");
  app.add_option("addresses", arguments.addresses, "HOST:PORT; clients take them in turn")
      ->required();
  app.add_option("--token", arguments.token, "fleetbrain's API token")->envname("FLEETBRAIN_TOKEN");
  app.add_option("--site", arguments.site, "fleetbrain's site");
  app.add_flag("--etcd", arguments.is_etcd, "The servers are etcd");
  app.add_option("--clients", arguments.client_count, "Concurrent connections");
  app.add_option("--pause-ms", arguments.pause_ms, "Each client's pause after a write");
  CLI11_PARSE(app, argument_count, argument_values);
  fleetbrain::run_clients(arguments);
  return 0;
}
