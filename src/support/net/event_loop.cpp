#include "support/net/event_loop.h"

#include <cstring>

#include "support/logging/log.h"

namespace fleetbrain {

namespace asio = boost::asio;

asio::ip::tcp::endpoint to_tcp_endpoint(const Endpoint& endpoint) {
  const SocketAddress address = to_socket_address(endpoint);
  asio::ip::tcp::endpoint result;
  std::memcpy(result.data(), address.get_pointer(), address.size);
  return result;
}

void close_socket(TcpSocket& socket) {
  ErrorCode ignored_error;
  socket.close(ignored_error);
}

LoopTimer::LoopTimer(EventLoop& loop, std::function<void(BrainTime now)> callback)
    : watcher_(loop, timer_.get_descriptor()), callback_(std::move(callback)) {}

LoopTimer::~LoopTimer() { watcher_.release(); }

void LoopTimer::schedule_by(BrainTime deadline) {
  set_deadline(std::min(deadline, timer_.get_deadline()));
}

void LoopTimer::set_deadline(BrainTime deadline) {
  if (deadline == timer_.get_deadline()) {
    return;
  }
  timer_.set_deadline(read_brain_clock(), deadline);
  if (std::exchange(is_waiting_, true)) {
    return;
  }
  watcher_.async_wait(asio::posix::descriptor_base::wait_read, [this](ErrorCode error) {
    if (!error) {
      const BrainTime now = read_brain_clock();
      is_waiting_ = false;
      timer_.set_deadline(now, BrainTime::max());
      callback_(now);
    }
  });
}

TcpListener::TcpListener(EventLoop& loop, std::function<void(TcpSocket socket)> handle_connection)
    : acceptor_(loop),
      retry_timer_(loop, [this](BrainTime) { accept_connection(); }),
      handle_connection_(std::move(handle_connection)) {}

Result<> TcpListener::start_listening(const Endpoint& endpoint) {
  try {
    acceptor_ = decltype(acceptor_)(acceptor_.get_executor(), to_tcp_endpoint(endpoint),
                                    /*reuse_addr=*/true);
  } catch (const boost::system::system_error& error) {
    return Error{"cannot listen on TCP " + format_endpoint(endpoint) + ": " +
                 error.code().message()};
  }
  accept_connection();
  return {};
}

Endpoint TcpListener::get_endpoint() const {
  return to_endpoint(*acceptor_.local_endpoint().data());
}

void TcpListener::pause_accepting(Duration duration) {
  is_paused_ = true;
  retry_timer_.schedule_by(read_brain_clock() + duration);
}

void TcpListener::accept_connection() {
  is_paused_ = false;
  acceptor_.async_accept([this](ErrorCode error, TcpSocket socket) {
    if (!error) {
      socket.set_option(asio::ip::tcp::no_delay(true), error);
      handle_connection_(std::move(socket));
      if (!is_paused_) {
        accept_connection();
      }
    } else if (error != asio::error::operation_aborted) {
      // Without a delay, a lack of file descriptors would make this a busy loop.
      log_event(LogLevel::kWarning, "accept_failed", {{"error", error.message()}});
      pause_accepting(100ms);
    }
  });
}

}  // namespace fleetbrain
