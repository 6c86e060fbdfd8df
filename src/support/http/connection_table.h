#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace fleetbrain {

// The open connections of a server. At the limit, a new connection evicts one that has no
// authenticated request in progress, so inactive connections cannot lock a client out. Thread-safe;
// create it with std::make_shared.
class ConnectionTable : public std::enable_shared_from_this<ConnectionTable> {
  enum State : std::uint8_t { kUnauthenticated, kIdle, kBusy, kClosing, kStateCount };

  using BusyCounts = std::map<std::string, std::size_t>;  // By client key.

  struct Connection {
    int descriptor = -1;
    State state = kUnauthenticated;
    BusyCounts::iterator client{};  // Valid in kBusy.
  };
  using Position = std::list<Connection>::iterator;

 public:
  // One connection. Destroy it before closing the descriptor.
  class Entry {
   public:
    Entry(std::shared_ptr<ConnectionTable> table, Position position)
        : table_(std::move(table)), position_(position) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Protects the connection from eviction. Returns false if too few would remain evictable, or if
    // `client_key` holds 3/4 of the request slots that other clients do not hold.
    [[nodiscard]] bool try_mark_busy(const std::string& client_key);
    void mark_idle(bool is_authenticated);
    // Makes the pending and all later operations on the socket fail.
    void shut_down_socket();

   private:
    std::shared_ptr<ConnectionTable> table_;
    Position position_;
  };

  void set_max_count(std::size_t max_count);
  // Returns nullptr if the table is full and every connection is busy.
  std::unique_ptr<Entry> add_connection(int descriptor);

  [[nodiscard]] std::size_t get_open_count() const;
  // Connections that have been shut down and still hold a descriptor.
  [[nodiscard]] std::size_t get_closing_count() const;

 private:
  // These require `mutex_`.
  [[nodiscard]] std::size_t count_open_connections() const;
  [[nodiscard]] std::size_t get_reserved_count() const;
  void set_state(Position position, State state);

  mutable std::mutex mutex_;
  std::size_t max_count_ = 0;
  BusyCounts busy_counts_;
  std::array<std::list<Connection>, kStateCount> connections_;  // Least recently used first.
};

}  // namespace fleetbrain
