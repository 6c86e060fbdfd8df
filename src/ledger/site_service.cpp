#include "ledger/site_service.h"

#include "ledger/leader/site_leader.h"
#include "ledger/state/responses.h"
#include "support/common/random.h"

namespace fleetbrain {

class SiteService::Implementation {
 public:
  std::shared_ptr<const ClusterConfig> config;
  SiteId site_id;
  GrantAuthority grant_authority;
  Random random;
  SiteHost& host;
  SiteState state;
  std::unique_ptr<SiteLeader> leader;
};

SiteService::SiteService(std::shared_ptr<const ClusterConfig> config, SiteId site_id,
                         const SecretKey& cluster_secret, std::uint64_t random_seed, SiteHost& host)
    : implementation_(new Implementation{std::move(config), site_id, GrantAuthority(cluster_secret),
                                         Random(random_seed), host,
                                         SiteState(host.get_state_store())}) {}

SiteService::~SiteService() = default;

CommandResult SiteService::apply_command(std::string_view command) {
  return implementation_->state.apply_command(command);
}

std::uint32_t SiteService::get_ledger_version() const {
  return implementation_->state.get_ledger_version();
}

const SiteState& SiteService::get_state() const { return implementation_->state; }

proto::RecoveryRecord SiteService::take_recovery_record() {
  return implementation_->state.take_recovery_record();
}

void SiteService::start_leadership(BrainTime now, std::uint64_t term,
                                   const proto::RecoveryRecord& record) {
  stop_leadership(now);
  Implementation& site = *implementation_;
  site.leader =
      std::make_unique<SiteLeader>(now, term, site.config, site.site_id, site.state, site.host,
                                   site.grant_authority, site.random(), record);
}

void SiteService::stop_leadership(BrainTime now) {
  // Detached first, because the callbacks can call handle_request.
  if (const std::unique_ptr<SiteLeader> leader = std::move(implementation_->leader)) {
    leader->fail_requests(now);
  }
}

void SiteService::handle_request(BrainTime now, const proto::LedgerRequest& request,
                                 LedgerCallback callback) {
  if (implementation_->leader) {
    implementation_->leader->handle_request(now, request, std::move(callback));
  } else {
    callback(now, make_not_leader_response());
  }
}

void SiteService::handle_timeout(BrainTime now) {
  if (implementation_->leader) {
    implementation_->leader->handle_timeout(now);
  }
}

BrainTime SiteService::get_next_deadline() const {
  return implementation_->leader ? implementation_->leader->get_next_deadline() : BrainTime::max();
}

void SiteService::update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config) {
  implementation_->config = std::move(config);
  if (implementation_->leader) {
    implementation_->leader->update_config(now, implementation_->config);
  }
}

}  // namespace fleetbrain
