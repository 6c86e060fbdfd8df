#include "ledger/replica/test_cluster.h"

#include <gtest/gtest.h>

#include <fstream>

#include "ledger/replica/offline.h"
#include "storage/rocksdb_disk.h"

namespace fleetbrain {
namespace {

// Reports each real sync of a store once it has ended, so that virtual time need not wait for it.
class AwaitingStore : public KeyValueStore {
 public:
  using Reporter = std::function<void(SyncId)>;

  AwaitingStore(std::unique_ptr<KeyValueStore> store, Reporter reporter)
      : store_(std::move(store)), reporter_(std::move(reporter)) {}

  std::optional<std::string> get_value(std::string_view key) override {
    return store_->get_value(key);
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    store_->scan_range(begin_key, end_key, visitor);
  }
  void write_batch(WriteBatch batch) override { store_->write_batch(std::move(batch)); }
  void start_sync(SyncId sync_id) override {
    store_->sync_now();
    reporter_(sync_id);
  }
  void sync_now() override { store_->sync_now(); }
  std::unique_ptr<KeyValueReader> create_snapshot() override { return store_->create_snapshot(); }

 private:
  std::unique_ptr<KeyValueStore> store_;
  Reporter reporter_;
};

class AwaitingDisk : public Disk {
 public:
  AwaitingDisk(const std::filesystem::path& directory, AwaitingStore::Reporter reporter)
      : disk_(make_rocksdb_disk(directory)), reporter_(std::move(reporter)) {}

  std::vector<SiteId> list_stores() override { return disk_->list_stores(); }
  std::unique_ptr<KeyValueStore> open_store(SiteId site_id) override {
    return std::make_unique<AwaitingStore>(disk_->open_store(site_id), reporter_);
  }
  void quarantine_store(SiteId site_id) override { disk_->quarantine_store(site_id); }

 private:
  std::unique_ptr<Disk> disk_;
  AwaitingStore::Reporter reporter_;
};

}  // namespace

class TestCluster::Brain : public LedgerEnvironment {
 public:
  Brain(TestCluster& cluster, std::uint32_t index)
      : memory_disk(cluster.random_(),
                    [this](Duration delay, SiteId site_id, SyncId sync_id) {
                      cluster_.schedule_event(delay, [=, this] {
                        deliver_completion(memory_disk.finish_sync(site_id, sync_id));
                      });
                    }),
        rocksdb_disk(cluster.get_data_directory(index),
                     [this](SyncId sync_id) {
                       cluster_.schedule_event(1ms, [=, this] {
                         deliver_completion(SyncCompletion{kSiteId, sync_id, {}});
                       });
                     }),
        cluster_(cluster),
        index_(index) {}

  void send_peer_message(BrainId receiver_id, proto::PeerMessage message) override {
    ++cluster_.sent_message_count;
    if (cluster_.observe_message) {
      cluster_.observe_message(receiver_id, message);
    }
    if (cluster_.isolated_indices.contains(index_) || cluster_.muted_indices.contains(index_) ||
        cluster_.isolated_indices.contains(receiver_id.value) ||
        cluster_.random_.draw_bernoulli(cluster_.loss_probability)) {
      return;
    }
    const Duration delay =
        cluster_.compute_delay
            ? cluster_.compute_delay(BrainId{index_}, receiver_id, message.ByteSizeLong())
            : cluster_.random_.draw_duration(200us, 400us);
    cluster_.schedule_event(delay, [=, this] {
      if (cluster_.is_running(receiver_id.value)) {
        cluster_.get_node(receiver_id.value)
            .handle_peer_message(cluster_.now_, BrainId{index_}, message);
      }
    });
  }

  WallTime get_wall_time() override { return WallTime{cluster_.now_.time_since_epoch()}; }
  void log_event(Severity severity, SiteId /*site_id*/, std::string_view text) override {
    if (severity != Severity::kInfo) {
      cluster_.warnings.emplace_back(text);
    }
  }

  Result<proto::RecoveryRecord> load_recovery_record(SiteId /*site_id*/) override {
    if (cluster_.has_unreadable_records) {
      return Error{"cannot list the records"};
    }
    return proto::RecoveryRecord{};
  }

  void observe_commit(const CommitEvent& event) override {
    if (cluster_.options_.disk_kind != DiskKind::kMemory) {
      return;
    }
    const auto holder_count = std::ranges::count_if(event.voters, [&](BrainId voter_id) {
      const Brain& voter = *cluster_.brains_.at(voter_id.value);
      // An acknowledgement can still be in flight when its sender's disk is replaced.
      return cluster_.now_ < voter.disk_replacement_time + 100ms ||
             holds_log_entry(
                 [&](std::string_view key) {
                   return voter.memory_disk.get_durable_value(kSiteId, key);
                 },
                 event.index, event.term);
    });
    EXPECT_GT(holder_count * 2, std::ssize(event.voters)) << "index=" << event.index;
  }

  sim::MemoryDisk memory_disk;
  AwaitingDisk rocksdb_disk;
  BrainTime disk_replacement_time;
  std::unique_ptr<LedgerNode> node;

 private:
  void deliver_completion(const std::optional<SyncCompletion>& completion) const {
    if (node && completion) {
      node->handle_sync_completion(cluster_.now_, *completion);
    }
  }

  TestCluster& cluster_;
  std::uint32_t index_;
};

TestCluster::TestCluster(const Options& options)
    : options_(options), random_(options.seed), config_(std::make_shared<ClusterConfig>()) {
  config_->sites.push_back({.id = kSiteId, .name = "north", .group_id = 0x1234});
  for (std::uint32_t index = 0; index < options.brain_count; ++index) {
    config_->brains.push_back({.id = BrainId{index}, .rack = index});
    brains_.push_back(std::make_unique<Brain>(*this, index));
    if (index < options.replica_count) {
      config_->sites.front().replicas.push_back(BrainId{index});
    }
  }
}

TestCluster::~TestCluster() = default;

void TestCluster::bootstrap_disks() {
  for (const BrainId brain_id : get_site().replicas) {
    ASSERT_TRUE(bootstrap_replica(get_disk(brain_id.value), get_site()));
  }
}

void TestCluster::start_brains() {
  for (std::uint32_t index = 0; index < brains_.size(); ++index) {
    if (!is_running(index)) {
      start_brain(index);
    }
  }
}

void TestCluster::start_brain(std::uint32_t index, std::uint32_t max_ledger_version) {
  LedgerOptions ledger_options = options_.ledger;
  ledger_options.max_ledger_version = max_ledger_version;
  Brain& brain = *brains_.at(index);
  brain.node = std::make_unique<LedgerNode>(now_, config_, BrainId{index}, SecretKey{}, random_(),
                                            get_disk(index), brain, ledger_options);
}

void TestCluster::kill_brain(std::uint32_t index) {
  brains_.at(index)->node.reset();
  get_memory_disk(index).lose_power();
}

void TestCluster::erase_disk(std::uint32_t index) {
  brains_.at(index)->disk_replacement_time = now_;
  get_memory_disk(index).restore_image({});
  std::filesystem::remove_all(get_data_directory(index));
}

void TestCluster::corrupt_disk(std::uint32_t index) {
  brains_.at(index)->disk_replacement_time = now_;
  get_memory_disk(index).corrupt_stores();
  if (options_.disk_kind == DiskKind::kRocksdb) {
    std::ofstream(get_data_directory(index) / "site-1" / "CURRENT") << "garbage";
  }
}

std::function<void()> TestCluster::save_disk(std::uint32_t index) {
  const auto copy = std::make_shared<TemporaryDirectory>();
  constexpr auto kRecursive = std::filesystem::copy_options::recursive;
  std::filesystem::create_directories(get_data_directory(index));
  std::filesystem::copy(get_data_directory(index), copy->get_path(), kRecursive);
  return [this, index, copy, image = get_memory_disk(index).copy_durable_image()] {
    erase_disk(index);
    get_memory_disk(index).restore_image(image);
    std::filesystem::copy(copy->get_path(), get_data_directory(index), kRecursive);
  };
}

void TestCluster::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

bool TestCluster::run_next_step(BrainTime end_time) {
  BrainTime time = events_.empty() ? BrainTime::max() : events_.begin()->first;
  LedgerNode* due_node = nullptr;
  for (const auto& brain : brains_) {
    if (brain->node && brain->node->get_next_deadline() < time) {
      due_node = brain->node.get();
      time = due_node->get_next_deadline();
    }
  }
  now_ = std::clamp(time, now_, end_time);
  if (time > end_time) {
    return false;
  }
  if (due_node != nullptr) {
    due_node->handle_timeout(now_);
  } else {
    events_.extract(events_.begin()).mapped()();
  }
  return true;
}

void TestCluster::run_for(Duration duration) {
  const BrainTime end_time = now_ + duration;
  while (run_next_step(end_time)) {
  }
}

bool TestCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const BrainTime end_time = now_ + timeout;
  while (!predicate() && run_next_step(end_time)) {
  }
  return predicate();
}

void TestCluster::submit_request(std::uint32_t index, proto::LedgerRequest request,
                                 Duration timeout,
                                 std::function<void(proto::LedgerResponse)> callback) {
  request.set_site_id(kSiteId.value);
  get_node(index).submit_request(
      now_, std::move(request), timeout,
      [callback = std::move(callback)](BrainTime /*now*/, proto::LedgerResponse response) {
        callback(std::move(response));
      });
}

proto::LedgerResponse TestCluster::call_ledger(std::uint32_t index, proto::LedgerRequest request,
                                               Duration timeout) {
  std::optional<proto::LedgerResponse> result;
  submit_request(index, std::move(request), timeout,
                 [&](proto::LedgerResponse response) { result = std::move(response); });
  CHECK(run_until([&] { return result.has_value(); }, timeout));
  return *result;
}

bool TestCluster::is_running(std::uint32_t index) const {
  return index < brains_.size() && brains_[index]->node != nullptr;
}

LedgerNode& TestCluster::get_node(std::uint32_t index) { return *brains_.at(index)->node; }

Disk& TestCluster::get_disk(std::uint32_t index) {
  if (options_.disk_kind == DiskKind::kMemory) {
    return get_memory_disk(index);
  }
  return brains_.at(index)->rocksdb_disk;
}

sim::MemoryDisk& TestCluster::get_memory_disk(std::uint32_t index) {
  return brains_.at(index)->memory_disk;
}

std::filesystem::path TestCluster::get_data_directory(std::uint32_t index) const {
  return directory_.get_path() / std::to_string(index);
}

ReplicaStatus TestCluster::get_status(std::uint32_t index) const {
  const LedgerStatus status =
      is_running(index) ? brains_[index]->node->get_status() : LedgerStatus{};
  return status.replicas.empty() ? ReplicaStatus{} : status.replicas.front();
}

std::optional<std::uint32_t> TestCluster::find_leader() const {
  std::optional<std::uint32_t> leader_index;
  for (std::uint32_t index = 0; index < brains_.size(); ++index) {
    const ReplicaStatus status = get_status(index);
    if (status.role == ReplicaRole::kLeader &&
        (!leader_index || status.term > get_status(*leader_index).term)) {
      leader_index = index;
    }
  }
  return leader_index;
}

bool TestCluster::is_converged() const {
  const std::optional<std::uint32_t> leader_index = find_leader();
  if (!leader_index) {
    return false;
  }
  const ReplicaStatus leader = get_status(*leader_index);
  return std::ranges::all_of(leader.members, [&](BrainId member_id) {
    return !is_running(member_id.value) ||
           (brains_[member_id.value]->node->get_status().is_ready &&
            get_status(member_id.value).applied_index == leader.last_index);
  });
}

proto::LedgerRequest make_submit_request(const std::string& task_id) {
  proto::LedgerRequest request;
  proto::Task& task = *request.mutable_submit_tasks()->add_tasks();
  task.set_id(task_id);
  task.set_payload("{\"item\":\"" + task_id + "\"}");
  return request;
}

proto::LedgerRequest make_get_request(const std::string& task_id) {
  proto::LedgerRequest request;
  request.mutable_get_task()->set_id(task_id);
  return request;
}

void submit_tasks(TestCluster& cluster, std::uint32_t index, const std::string& prefix, int count) {
  for (int number = 0; number < count; ++number) {
    const auto response =
        cluster.call_ledger(index, make_submit_request(prefix + std::to_string(number)));
    ASSERT_EQ(response.status(), proto::LedgerResponse::STATUS_OK) << response.error_message();
  }
}

void expect_tasks(TestCluster& cluster, std::uint32_t index, const std::string& prefix, int count) {
  for (int number = 0; number < count; ++number) {
    const std::string task_id = prefix + std::to_string(number);
    const auto response = cluster.call_ledger(index, make_get_request(task_id));
    ASSERT_EQ(response.task().payload(), "{\"item\":\"" + task_id + "\"}")
        << response.error_message();
  }
}

}  // namespace fleetbrain
