#include "server/peer/peer_query.h"

#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <memory>

#include "server/peer/peer_sender.h"

namespace fleetbrain {
namespace {

class PeerQuery : public std::enable_shared_from_this<PeerQuery> {
 public:
  using Status = PeerQueryResult::Status;

  PeerQuery(EventLoop& loop, BrainId sender_id, const ClusterSecrets& secrets, std::string request,
            std::function<void(PeerQueryResult)> callback)
      : socket_(loop),
        timer_(loop),
        sender_id_(sender_id),
        secrets_(secrets),
        request_(std::move(request)),
        callback_(std::move(callback)) {}

  void start_query(const Endpoint& endpoint, Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](ErrorCode) {
      self->finish_query(Status::kUnanswered, "timed out");
    });
    socket_.async_connect(to_tcp_endpoint(endpoint), bind_step(&PeerQuery::read_challenge));
  }

 private:
  using Step = void (PeerQuery::*)();

  struct Continuation {
    std::shared_ptr<PeerQuery> query;
    Step step;

    void operator()(ErrorCode error, std::size_t /*byte_count*/ = 0) const {
      // A receiver ends its reply by closing the connection.
      if (error && step != &PeerQuery::open_reply) {
        query->finish_query(Status::kUnanswered, error.message());
      } else {
        (*query.*step)();
      }
    }
  };

  Continuation bind_step(Step step) { return {shared_from_this(), step}; }

  void read_challenge() {
    ErrorCode ignored_error;
    local_endpoint_ = to_endpoint(*socket_.local_endpoint(ignored_error).data());
    buffer_.resize(kPeerHeaderBytes + kPeerChallengeBytes);
    boost::asio::async_read(socket_, boost::asio::buffer(buffer_),
                            bind_step(&PeerQuery::write_request));
  }

  void write_request() {
    const auto header = parse_peer_header(buffer_);
    if (!header || header->type != PeerFrameType::kChallenge) {
      return finish_query(Status::kUnanswered, "the address is not a brain's peer_address");
    }
    receiver_id_ = header->sender_id;
    PeerCipher cipher(secrets_.active.key, sender_id_, receiver_id_,
                      std::string_view(buffer_).substr(kPeerHeaderBytes));
    buffer_.clear();
    cipher.seal_frame(challenge_ + request_, buffer_, PeerFrameType::kQuery);
    boost::asio::async_write(socket_, boost::asio::buffer(buffer_),
                             bind_step(&PeerQuery::read_reply));
  }

  void read_reply() {
    buffer_.clear();
    boost::asio::async_read(socket_, boost::asio::dynamic_buffer(buffer_, kMaxPeerQueueBytes),
                            bind_step(&PeerQuery::open_reply));
  }

  void open_reply() {
    const auto header = parse_peer_header(buffer_);
    if (!header || buffer_.size() != kPeerHeaderBytes + header->body_size) {
      return finish_query(Status::kUnanswered,
                          "it closed the connection; only a brain of release 0.5.0 or "
                          "later accepts a joining one");
    }
    if (header->type == PeerFrameType::kRefusal) {
      return finish_query(Status::kRefused, "it does not accept this host's cluster.key");
    }
    std::string reply;
    for (const NumberedSecret& secret :
         {secrets_.active, secrets_.secondary.value_or(secrets_.active)}) {
      if (PeerCipher(secret.key, receiver_id_, sender_id_, challenge_).open_frame(buffer_, reply)) {
        return finish_query(Status::kAnswered, std::move(reply));
      }
    }
    finish_query(Status::kRefused, "this host's cluster.key lacks the secret that is now active");
  }

  void finish_query(Status status, std::string text) {
    close_socket(socket_);
    timer_.cancel();
    if (const auto callback = std::exchange(callback_, nullptr)) {
      callback({status, std::move(text), local_endpoint_});
    }
  }

  TcpSocket socket_;
  boost::asio::steady_timer timer_;
  BrainId sender_id_;
  BrainId receiver_id_;
  ClusterSecrets secrets_;
  std::string request_;
  std::function<void(PeerQueryResult)> callback_;
  std::string challenge_ = generate_peer_challenge();  // Binds the reply to this query.
  std::string buffer_;
  Endpoint local_endpoint_;
};

}  // namespace

void query_peer(EventLoop& loop, const Endpoint& endpoint, BrainId sender_id,
                const ClusterSecrets& secrets, std::string request, Duration timeout,
                std::function<void(PeerQueryResult result)> callback) {
  std::make_shared<PeerQuery>(loop, sender_id, secrets, std::move(request), std::move(callback))
      ->start_query(endpoint, timeout);
}

}  // namespace fleetbrain
