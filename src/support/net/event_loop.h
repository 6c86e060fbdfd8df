#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "fleetbrain/result.h"
#include "support/common/endpoint.h"
#include "support/net/timer_descriptor.h"

// Asio building blocks. Every object belongs to the one thread that runs its EventLoop, and is
// destroyed only after that loop has stopped.
namespace fleetbrain {

using EventLoop = boost::asio::io_context;
using ErrorCode = boost::system::error_code;
using TcpSocket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, EventLoop::executor_type>;

boost::asio::ip::tcp::endpoint to_tcp_endpoint(const Endpoint& endpoint);
// Closes the socket, which cancels its pending operations.
void close_socket(TcpSocket& socket);

// A timer on the boot clock. Asio's timers are not used: they set absolute deadlines, which
// libfaketime shifts.
class LoopTimer {
 public:
  LoopTimer(EventLoop& loop, std::function<void(BrainTime now)> callback);
  ~LoopTimer();

  // Makes the callback run no later than `deadline`. Only the earliest deadline is kept, so the
  // callback schedules its remaining work again.
  void schedule_by(BrainTime deadline);
  // Replaces the deadline. That costs a system call, but saves the wake-up for an earlier one.
  void set_deadline(BrainTime deadline);

 private:
  TimerDescriptor timer_;
  boost::asio::posix::stream_descriptor watcher_;
  std::function<void(BrainTime now)> callback_;
  bool is_waiting_ = false;
};

// Accepts TCP connections, with TCP_NODELAY set.
class TcpListener {
 public:
  TcpListener(EventLoop& loop, std::function<void(TcpSocket socket)> handle_connection);

  Result<> start_listening(const Endpoint& endpoint);
  // The bound address, which has the actual port if port 0 was requested.
  [[nodiscard]] Endpoint get_endpoint() const;
  // For `handle_connection`: further connections wait in the kernel's backlog for `duration`.
  void pause_accepting(Duration duration);

 private:
  void accept_connection();

  boost::asio::basic_socket_acceptor<boost::asio::ip::tcp, EventLoop::executor_type> acceptor_;
  LoopTimer retry_timer_;
  bool is_paused_ = false;
  std::function<void(TcpSocket socket)> handle_connection_;
};

}  // namespace fleetbrain
