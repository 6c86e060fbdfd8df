#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "ledger/ledger_client.h"
#include "ledger/replica/ledger_environment.h"
#include "ledger/replica/ledger_options.h"
#include "ledger/replica/ledger_status.h"
#include "protocol/keys.h"
#include "storage/key_value_store.h"

namespace fleetbrain {

// The ledger side of one brain process: hosts its replicas and routes requests to leaders. Performs
// no I/O except through `disk` and `environment`, and reads no clock; not thread-safe.
//
// Input methods only queue work. Messages, writes and most callbacks come out of handle_timeout,
// and get_next_deadline is in the past while any is queued. Read the deadline after every call,
// submit_request included. Input that arrives before handle_timeout shares one sync and one
// message.
class LedgerNode : public LedgerClient {
 public:
  // Opens the stores on `disk`, and an empty one for each other site that lists `brain_id` as a
  // replica. `random_seed` must differ at each start: recovery nonces are drawn from it.
  LedgerNode(BrainTime now, std::shared_ptr<const ClusterConfig> config, BrainId brain_id,
             const SecretKey& cluster_secret, std::uint64_t random_seed, Disk& disk,
             LedgerEnvironment& environment, const LedgerOptions& options = {});
  // Closes the stores without a sync. Pending callbacks are destroyed without being run.
  ~LedgerNode() override;

  // `callback` may call submit_request.
  void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback) override;
  // `sender_id` must be authenticated.
  void handle_peer_message(BrainTime now, BrainId sender_id, proto::PeerMessage message);
  // An optional hint that the connection to `peer_id` was closed or refused; it speeds up retries.
  void handle_peer_disconnect(BrainTime now, BrainId peer_id);
  // An optional hint that no byte has arrived from `peer_id` for longer than a slow link explains.
  // A follower then stops waiting for a large message from or to that brain.
  void handle_peer_silence(BrainTime now, BrainId peer_id);
  void handle_sync_completion(BrainTime now, const SyncCompletion& completion);
  void handle_timeout(BrainTime now);
  // BrainTime::max() if there is nothing to wait for.
  [[nodiscard]] BrainTime get_next_deadline() const;
  void update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config);

  // Hands every leadership over to another member. Keep driving the node until is_stopped().
  void begin_graceful_stop(BrainTime now);
  // True once no replica leads, or the handover has timed out.
  [[nodiscard]] bool is_stopped() const;

  [[nodiscard]] LedgerStatus get_status() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
