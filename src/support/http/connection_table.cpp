#include "support/http/connection_table.h"

#include <sys/socket.h>

#include <algorithm>

namespace fleetbrain {

ConnectionTable::Entry::~Entry() {
  const std::scoped_lock lock(table_->mutex_);
  table_->connections_[position_->state].erase(position_);
}

bool ConnectionTable::Entry::try_mark_busy(const std::string& client_key) {
  constexpr std::size_t kMaxHeldSlotsPerFreeSlot = 3;
  const std::scoped_lock lock(table_->mutex_);
  const std::size_t used_count = table_->connections_[kBusy].size() + table_->get_reserved_count();
  const std::size_t free_count = table_->max_count_ - std::min(used_count, table_->max_count_);
  const auto client = table_->busy_counts_.find(client_key);
  const std::size_t held_count = client == table_->busy_counts_.end() ? 0 : client->second;
  if (position_->state == kClosing || held_count >= kMaxHeldSlotsPerFreeSlot * free_count) {
    return false;
  }
  table_->set_state(position_, kBusy);
  position_->client = table_->busy_counts_.try_emplace(client_key).first;
  ++position_->client->second;
  return true;
}

void ConnectionTable::Entry::mark_idle(bool is_authenticated) {
  const std::scoped_lock lock(table_->mutex_);
  table_->set_state(position_, is_authenticated ? kIdle : kUnauthenticated);
}

void ConnectionTable::Entry::shut_down_socket() {
  const std::scoped_lock lock(table_->mutex_);
  table_->set_state(position_, kClosing);
}

void ConnectionTable::set_max_count(std::size_t max_count) {
  const std::scoped_lock lock(mutex_);
  max_count_ = max_count;
}

std::unique_ptr<ConnectionTable::Entry> ConnectionTable::add_connection(int descriptor) {
  const std::scoped_lock lock(mutex_);
  std::list<Connection>& unauthenticated = connections_[kUnauthenticated];
  if (count_open_connections() >= max_count_) {
    std::list<Connection>& candidates =
        unauthenticated.size() > get_reserved_count() || connections_[kIdle].empty()
            ? unauthenticated
            : connections_[kIdle];
    if (candidates.empty()) {
      return nullptr;
    }
    set_state(candidates.begin(), kClosing);
  }
  return std::make_unique<Entry>(shared_from_this(),
                                 unauthenticated.insert(unauthenticated.end(), {descriptor}));
}

std::size_t ConnectionTable::get_open_count() const {
  const std::scoped_lock lock(mutex_);
  return count_open_connections();
}

std::size_t ConnectionTable::get_closing_count() const {
  const std::scoped_lock lock(mutex_);
  return connections_[kClosing].size();
}

std::size_t ConnectionTable::count_open_connections() const {
  return connections_[kUnauthenticated].size() + connections_[kIdle].size() +
         connections_[kBusy].size();
}

// For health checks, and for new connections whose first request has not arrived.
std::size_t ConnectionTable::get_reserved_count() const { return max_count_ / 16; }

void ConnectionTable::set_state(Position position, State state) {
  if (position->state == kClosing) {
    return;
  }
  if (position->state == kBusy && --position->client->second == 0) {
    busy_counts_.erase(position->client);
  }
  connections_[state].splice(connections_[state].end(), connections_[position->state], position);
  position->state = state;
  if (state == kClosing) {
    // Unlike close(), this is safe while another thread uses the descriptor.
    shutdown(position->descriptor, SHUT_RDWR);
  }
}

}  // namespace fleetbrain
