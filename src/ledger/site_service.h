#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "config/cluster_config.h"
#include "ledger/ledger_client.h"
#include "ledger/state/site_host.h"
#include "proto/site_state.pb.h"
#include "protocol/keys.h"

namespace fleetbrain {

class SiteState;

// The leases, tasks and picks of one site on one replica. Performs no I/O and reads no clock; not
// thread-safe. The replica constructs a new one after it installs a snapshot.
class SiteService {
 public:
  // Loads the working set from the host's StateStore.
  SiteService(std::shared_ptr<const ClusterConfig> config, SiteId site_id,
              const SecretKey& cluster_secret, std::uint64_t random_seed, SiteHost& host);
  ~SiteService();

  // Deterministic: the result and the writes depend only on the state and on `command`. Throws
  // UnsupportedCommand.
  CommandResult apply_command(std::string_view command);
  [[nodiscard]] std::uint32_t get_ledger_version() const;
  [[nodiscard]] const SiteState& get_state() const;
  proto::RecoveryRecord take_recovery_record();

  // Called once every entry of earlier terms has been applied. `record` supplies the ledger id
  // and the purges that a recovery has erased.
  void start_leadership(BrainTime now, std::uint64_t term, const proto::RecoveryRecord& record);
  void stop_leadership(BrainTime now);
  // Leader only. `callback` runs at most once, possibly inside this call. After STATUS_UNAVAILABLE
  // the router sends the request to the next leader.
  void handle_request(BrainTime now, const proto::LedgerRequest& request, LedgerCallback callback);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;
  void update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
