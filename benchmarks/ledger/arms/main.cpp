// Runs LedgerArms on the first configured site until SIGTERM, and then prints their records.
#include <fmt/format.h>
#include <poll.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>
#include <deque>

#include "config/config_file.h"
#include "config/secrets.h"
#include "ledger_arm.h"
#include "support/common/check.h"
#include "support/net/datagram_socket.h"

namespace fleetbrain {
namespace {

constexpr int kPollTimeoutMilliseconds = 1;

volatile std::sig_atomic_t is_stopping = 0;

struct Arguments {
  std::string config_path;
  std::uint32_t first_robot_id = 0;
  std::uint32_t robot_count = 0;
  double pick_duration_s = 4;
};

// A scan of the arms before the socket is empty would repeat calls whose replies are queued there.
// The loop ends, because no arm sends in handle_packet.
void drain_socket(DatagramSocket& socket, std::uint32_t first_robot_id,
                  std::deque<LedgerArm>& arms) {
  for (bool is_empty = false; !is_empty;) {
    const auto datagrams = socket.receive_batch();
    for (const ReceivedDatagram& datagram : datagrams) {
      if (const auto identity = parse_packet_identity(datagram.packet)) {
        arms.at(identity->robot_id.value - first_robot_id)
            .handle_packet(read_robot_clock(), datagram.source, datagram.packet);
      }
    }
    is_empty = datagrams.size() < DatagramSocket::kBatchSize;
  }
}

void run_arms(const Arguments& arguments, ArmGroup& group, DatagramSocket& socket) {
  std::deque<LedgerArm> arms;
  for (std::uint32_t index = 0; index < arguments.robot_count; ++index) {
    arms.emplace_back(read_robot_clock(), group, RobotId{arguments.first_robot_id + index});
  }
  pollfd entry{.fd = socket.get_descriptor(), .events = POLLIN};
  RobotTime scan_time;
  while (is_stopping == 0) {
    poll(&entry, 1, kPollTimeoutMilliseconds);
    drain_socket(socket, arguments.first_robot_id, arms);
    if (const RobotTime now = read_robot_clock(); now >= scan_time) {
      scan_time = now + 1ms;
      for (LedgerArm& arm : arms) {
        if (arm.get_next_deadline() <= now) {
          arm.handle_timeout(now);
        }
      }
      socket.flush_batch();
    }
  }
}

Result<> run_program(const Arguments& arguments) {
  const Result<ConfigFile> config = load_config_file(arguments.config_path);
  RETURN_IF_ERROR(config);
  const Result<SecretKey> secret = load_cluster_secret(config->get_secrets_directory());
  RETURN_IF_ERROR(secret);
  const auto socket = DatagramSocket::open_socket(make_ipv4_endpoint(INADDR_ANY, 0));
  RETURN_IF_ERROR(socket);
  ArmGroup group{config->cluster, *secret, from_seconds(arguments.pick_duration_s), **socket};
  run_arms(arguments, group, **socket);
  for (const ArmRecord& record : group.records) {
    fmt::print("{} {} {} {}\n", record.kind, to_nanoseconds(record.start_time),
               to_nanoseconds(record.end_time), record.task_id);
  }
  return {};
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** argument_values) {
  fleetbrain::Arguments arguments;
  CLI::App app("Make the ledger calls of many arms");
  app.add_option("config", arguments.config_path)->required();
  app.add_option("first_robot_id", arguments.first_robot_id)->required();
  app.add_option("robot_count", arguments.robot_count)->required();
  app.add_option("--pick-duration-s", arguments.pick_duration_s);
  CLI11_PARSE(app, argument_count, argument_values);
  std::signal(SIGTERM, [](int) { fleetbrain::is_stopping = 1; });
  const auto result = fleetbrain::run_program(arguments);
  if (!result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
  }
  return result ? 0 : 1;
}
