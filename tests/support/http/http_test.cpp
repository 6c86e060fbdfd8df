#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <sstream>
#include <thread>

#include "config/secrets.h"
#include "fixtures/temporary_directory.h"
#include "support/http/http_client.h"
#include "support/http/http_server.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr Duration kTimeout = 60s;

// With `cipher`, the key is encrypted under a passphrase.
bool write_ed25519_key(const std::filesystem::path& path, const EVP_CIPHER* cipher) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  std::string passphrase = "passphrase";
  return PEM_write_bio_PrivateKey(file.get(), key.get(), cipher, nullptr, 0, nullptr,
                                  passphrase.data()) == 1;
}

// Echoes the request's target and body, except for the targets "/host", "/closed" and "/large".
void echo_request(BrainTime now, const HttpRequest& request, const HttpCallback& reply) {
  if (request.target == "/host") {
    reply(now, {.body = std::string(find_header(request.headers, "Host").value_or(""))});
  } else if (request.target == "/closed") {
    reply(now, {.body = request.is_client_closed() ? "closed" : "open"});
  } else if (request.target == "/large") {
    reply(now, {.body = std::string(4 * kMaxHttpBodyBytes, 'x')});
  } else {
    reply(now, {.body = request.target + request.body});
  }
}

std::optional<HttpResponse> refuse_invalid_token(const HttpRequest& request) {
  return find_header(request.headers, "Authorization") == "invalid"
             ? std::optional(make_problem_response(401, ""))
             : std::nullopt;
}

std::string make_upload_header(const std::string& token, std::size_t body_size) {
  return "POST / HTTP/1.1\r\nExpect: 100-continue\r\nAuthorization: " + token +
         "\r\nContent-Length: " + std::to_string(body_size) + "\r\n\r\n";
}

class HttpTest : public testing::Test {
 protected:
  void start_server(const HttpServerSettings& settings = {}) {
    server.update_settings(settings);
    ASSERT_TRUE(server.start_listening(make_ipv4_endpoint(INADDR_LOOPBACK, 0)));
    endpoint = server.get_endpoint();
    thread = std::jthread([this] { loop.run(); });
  }
  void TearDown() override { loop.stop(); }

  TcpSocket send_bytes(std::string_view bytes) {
    TcpSocket socket(client_loop);
    socket.connect(to_tcp_endpoint(endpoint));
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  // Returns the first status. The connection stays in `open_sockets`, with the rest unread.
  int start_request(std::string_view bytes) {
    std::string text;
    asio::read_until(open_sockets.emplace_back(send_bytes(bytes)), asio::dynamic_buffer(text),
                     '\n');
    return std::stoi(text.substr(text.find(' ')));
  }

  static std::string read_until_closed(TcpSocket socket) {
    std::string text;
    ErrorCode ignored_error;
    asio::read(socket, asio::dynamic_buffer(text), ignored_error);
    return text;
  }

  EventLoop loop;
  EventLoop client_loop;
  HttpServer server{loop, {}, echo_request, refuse_invalid_token};
  std::vector<TcpSocket> open_sockets;
  Endpoint endpoint;
  std::jthread thread;
};

// The server's thread starts after the requests have waited, as in a process that was paused.
TEST_F(HttpTest, RefusesAWriteThatHasWaitedSinceItsClientClosed) {
  server.update_settings({.max_write_age = kTimeout});
  ASSERT_TRUE(server.start_listening(make_ipv4_endpoint(INADDR_LOOPBACK, 0)));
  endpoint = server.get_endpoint();
  TcpSocket closed_write = send_bytes("POST /a HTTP/1.0\r\n\r\n");
  TcpSocket closed_read = send_bytes("GET /closed HTTP/1.0\r\n\r\n");
  TcpSocket open_write = send_bytes("POST /closed HTTP/1.0\r\n\r\n");
  closed_write.shutdown(TcpSocket::shutdown_send);
  closed_read.shutdown(TcpSocket::shutdown_send);
  std::this_thread::sleep_for(2 * HttpServerSettings().max_closed_write_age);
  thread = std::jthread([this] { loop.run(); });
  EXPECT_THAT(read_until_closed(std::move(closed_write)), StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(read_until_closed(std::move(closed_read)), EndsWith("closed"));
  EXPECT_THAT(read_until_closed(std::move(open_write)), EndsWith("open"));
}

TEST_F(HttpTest, RefusesAWriteThatHasWaitedOnAnOpenConnection) {
  server.update_settings({.max_write_age = 20ms, .max_closed_write_age = kTimeout});
  ASSERT_TRUE(server.start_listening(make_ipv4_endpoint(INADDR_LOOPBACK, 0)));
  endpoint = server.get_endpoint();
  TcpSocket socket = send_bytes("POST /a HTTP/1.0\r\n\r\n");
  std::this_thread::sleep_for(100ms);
  thread = std::jthread([this] { loop.run(); });
  EXPECT_THAT(read_until_closed(std::move(socket)), StartsWith("HTTP/1.1 429"));
}

TEST_F(HttpTest, ClientWaitsForABodyThatKeepsArriving) {
  constexpr std::size_t kBodyBytes = 30;
  asio::ip::tcp::acceptor acceptor(loop, to_tcp_endpoint(make_ipv4_endpoint(INADDR_LOOPBACK, 0)));
  const std::jthread sender([&] {
    auto socket = acceptor.accept();
    std::string text;
    ErrorCode error;
    asio::read_until(socket, asio::dynamic_buffer(text), "\r\n\r\n", error);
    text = "HTTP/1.1 200 OK\r\nContent-Length: " + std::to_string(kBodyBytes) + "\r\n\r\nx";
    for (std::size_t index = 0; index < kBodyBytes; ++index) {
      asio::write(socket, asio::buffer(text), error);
      text = "x";
      std::this_thread::sleep_for(100ms);
    }
  });
  HttpClient client(
      make_origin(make_ipv4_endpoint(INADDR_LOOPBACK, acceptor.local_endpoint().port())), {});
  const auto response = client.send_request({"GET", "/"}, 2s);
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->body.size(), kBodyBytes);
}

TEST_F(HttpTest, ServesBodiesUpToTheLimitOnOneConnection) {
  start_server({.max_connections = 1});
  HttpClient client(make_origin(endpoint), {});
  for (const std::size_t size : {std::size_t{0}, kMaxHttpBodyBytes, std::size_t{10}}) {
    const std::string body(size, 'x');
    const auto response = client.send_request({"POST", "/a", {}, body}, kTimeout);
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_TRUE(response->body == "/a" + body);
  }
  const std::string oversized_body(kMaxHttpBodyBytes + 1, 'x');
  EXPECT_EQ(client.send_request({"POST", "/a", {}, oversized_body}, kTimeout)->status, 413);
}

TEST_F(HttpTest, RepliesToPipelinedAndChunkedRequestsInOrder) {
  start_server();
  const std::string text = read_until_closed(send_bytes(
      "GET /first HTTP/1.1\r\n\r\nHEAD /hidden HTTP/1.1\r\n\r\nPOST /last HTTP/1.1\r\n"
      "Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"));
  EXPECT_THAT(text, HasSubstr("/firstHTTP/1.1 200"));
  EXPECT_THAT(text, testing::Not(HasSubstr("/hidden")));
  EXPECT_THAT(text, EndsWith("/lastabc"));
}

TEST_F(HttpTest, HeaderLimitAppliesToTheSumOfAllFields) {
  start_server();
  for (const std::size_t header_bytes : {16'384, 16'385, 18'000, 60'000}) {
    std::string request = "GET / HTTP/1.1\r\nConnection: close\r\nName: ";
    while (request.size() + 1000 < header_bytes) {
      request += std::string(500, 'x') + "\r\nName: ";
    }
    request.resize(header_bytes - 4, 'x');
    EXPECT_THAT(read_until_closed(send_bytes(request + "\r\n\r\n")),
                StartsWith(header_bytes <= 16'384 ? "HTTP/1.1 200" : "HTTP/1.1 431"));
  }
}

TEST_F(HttpTest, RefusesMalformedAndOversizedRequests) {
  start_server();
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::pair<std::string, std::string> cases[] = {
      {"not http\r\n\r\n", "HTTP/1.1 400"},
      {"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", "HTTP/1.1 400"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\nConnection: close\r\n\r\n", "HTTP/1.1 400"},
      {"GET / HTTP/1.1\r\nName: " + std::string(20'000, 'x') + "\r\n\r\n", "HTTP/1.1 431"},
      {"POST / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", "HTTP/1.1 413"},
      {chunked + "fffffff\r\n", "HTTP/1.1 413"},
      {chunked + "1;" + std::string(100'000, 'x'), "HTTP/1.1 431"},
  };
  for (const auto& [request, expected_prefix] : cases) {
    EXPECT_THAT(read_until_closed(send_bytes(request)), StartsWith(expected_prefix));
  }
}

TEST_F(HttpTest, RefusesAnOversizedTrailerThatArrivesInOneRead) {
  start_server();
  // The body opens the TCP window. Its sizes put the trailer at different offsets of a read.
  for (std::size_t body_size = 512 << 10; body_size < 640 << 10; body_size += 4 << 10) {
    std::ostringstream request;
    request << "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
            << std::hex << body_size << "\r\n"
            << std::string(body_size, 'x') << "\r\n0\r\nName: " << std::string(66'000, 'x')
            << "\r\n\r\n";
    EXPECT_THAT(read_until_closed(send_bytes(request.str())), StartsWith("HTTP/1.1 431"));
  }
}

TEST_F(HttpTest, LimitsTheMemoryOfLargeBodiesWithoutBlockingSmallOnes) {
  start_server({.request_timeout = kTimeout});
  for (int index = 0; index <= 16; ++index) {
    ASSERT_EQ(start_request(make_upload_header("invalid", kMaxHttpBodyBytes)), 401);
    ASSERT_EQ(start_request(make_upload_header("a", kMaxHttpBodyBytes)), index < 16 ? 100 : 429);
  }
  for (int index = 0; index <= 8; ++index) {
    ASSERT_EQ(start_request(make_upload_header("b", kMaxHttpBodyBytes)), index < 8 ? 100 : 429);
  }
  HttpClient client(make_origin(endpoint), {});
  EXPECT_EQ(client.send_request({"POST", "/a", {}, "small"}, kTimeout)->status, 200);
}

TEST_F(HttpTest, ChargesAChunkedBodyToTheBudgetOnlyOnceItIsLarge) {
  start_server({.request_timeout = kTimeout});
  const std::string header =
      "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n";
  const std::string large_header =
      "POST / HTTP/1.1\r\nContent-Length: " + std::to_string(kMaxHttpBodyBytes) + "\r\n";
  std::vector<TcpSocket> sockets;
  for (int index = 0; index < 36; ++index) {
    // The last 16 requests take the whole budget.
    sockets.push_back(
        send_bytes((index < 20 ? header : large_header) + "Expect: 100-continue\r\n\r\n"));
    std::string text;
    asio::read_until(sockets.back(), asio::dynamic_buffer(text), '\n');
    ASSERT_THAT(text, StartsWith("HTTP/1.1 100")) << index;
  }
  EXPECT_THAT(read_until_closed(send_bytes(header + "\r\n2\r\nab\r\n0\r\n\r\n")), EndsWith("/ab"));
  EXPECT_THAT(read_until_closed(send_bytes(header + "\r\n8000\r\n" + std::string(0x8000, 'x'))),
              StartsWith("HTTP/1.1 429"));
}

TEST_F(HttpTest, LimitsTheMemoryOfUnreadResponsesForEachClientAndInTotal) {
  start_server({.request_timeout = kTimeout});
  const std::pair<std::string, int> requests[] = {
      {"a", 200}, {"a", 200}, {"a", 429}, {"b", 200}, {"c", 429}};
  for (const auto& [token, expected_status] : requests) {
    ASSERT_EQ(start_request("GET /large HTTP/1.1\r\nAuthorization: " + token +
                            "\r\nConnection: close\r\n\r\n"),
              expected_status);
  }
  EXPECT_EQ(start_request("POST /large HTTP/1.1\r\n\r\n"), 503);
  EXPECT_EQ(start_request("GET /small HTTP/1.1\r\n\r\n"), 200);
  read_until_closed(std::move(open_sockets.front()));
  EXPECT_EQ(start_request("GET /large HTTP/1.1\r\nAuthorization: a\r\n\r\n"), 200);
}

TEST_F(HttpTest, NewConnectionEvictsASilentOneBeforeAnAuthenticatedOne) {
  start_server({.max_connections = 16, .request_timeout = 24h});
  ASSERT_EQ(start_request("GET /first HTTP/1.1\r\n\r\n"), 200);
  for (int index = 0; index < 100; ++index) {
    open_sockets.push_back(send_bytes(""));
  }
  EXPECT_EQ(start_request("GET / HTTP/1.1\r\nAuthorization: invalid\r\n\r\n"), 200);
  EXPECT_EQ(read_until_closed(std::move(open_sockets[1])), "");
  asio::write(open_sockets[0],
              asio::buffer(std::string("GET /last HTTP/1.1\r\nConnection: close\r\n\r\n")));
  EXPECT_THAT(read_until_closed(std::move(open_sockets[0])), EndsWith("/last"));
}

TEST_F(HttpTest, RequestsInProgressLeaveAConnectionForHealthChecks) {
  start_server({.max_connections = 16, .request_timeout = kTimeout});
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(start_request(make_upload_header(std::to_string(index), 1)), index < 15 ? 100 : 429);
  }
  EXPECT_EQ(start_request("GET / HTTP/1.1\r\nAuthorization: invalid\r\n\r\n"), 200);
}

TEST_F(HttpTest, OneTokenLeavesRequestSlotsForOthers) {
  start_server({.max_connections = 16, .request_timeout = kTimeout});
  for (int index = 0; index < 20; ++index) {
    ASSERT_THAT(read_until_closed(
                    send_bytes("GET / HTTP/1.1\r\nAuthorization: a\r\nConnection: close\r\n\r\n")),
                StartsWith("HTTP/1.1 200"));
  }
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(start_request(make_upload_header("a", 1)), index < 12 ? 100 : 429);
  }
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(start_request(make_upload_header("b", 1)), 100);
  }
}

TEST_F(HttpTest, RefusesAConnectionIfAllOthersAreBusy) {
  start_server({.max_connections = 1, .request_timeout = 24h});
  ASSERT_EQ(start_request(make_upload_header("a", 1)), 100);
  EXPECT_EQ(read_until_closed(send_bytes("")), "");
}

TEST_F(HttpTest, ClosesSilentAndUnfinishedConnections) {
  start_server({.request_timeout = 100ms, .idle_timeout = 24h});
  for (const char* bytes : {"", "GET / HT", "POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nab"}) {
    EXPECT_EQ(read_until_closed(send_bytes(bytes)), "");
  }
}

TEST_F(HttpTest, RequiresTlsOffLoopback) {
  EXPECT_THAT(server.start_listening(make_ipv4_endpoint(INADDR_ANY, 0)).error().message,
              HasSubstr("needs a TLS certificate"));
  EXPECT_THAT(parse_origins("http://192.0.2.1:7402").error().message, HasSubstr("needs https"));
}

TEST_F(HttpTest, ClientVerifiesTheCertificate) {
  const TemporaryDirectory directory;
  const auto own = directory.get_path() / "own";
  const auto other = directory.get_path() / "other";
  ASSERT_TRUE(create_secrets(own));
  ASSERT_TRUE(create_secrets(other));
  EXPECT_FALSE(server.load_certificate(own / kCertificateFileName, other / kPrivateKeyFileName));
  ASSERT_TRUE(server.load_certificate(own / kCertificateFileName, own / kPrivateKeyFileName));
  start_server();

  const auto send_request = [&](const HttpOrigin& origin, const std::filesystem::path& ca_path) {
    return HttpClient(origin, ca_path).send_request({"GET", "/a"}, kTimeout);
  };
  const HttpOrigin origin{endpoint, "127.0.0.1", /*uses_tls=*/true};
  EXPECT_EQ(send_request(origin, own / kCertificateFileName)->body, "/a");
  EXPECT_TRUE(send_request({endpoint, "added-later", true}, own / kCertificateFileName));
  EXPECT_FALSE(send_request(origin, other / kCertificateFileName));
  EXPECT_FALSE(send_request(origin, {}));
  EXPECT_FALSE(send_request(make_origin(endpoint), {}));
}

TEST_F(HttpTest, ClientSendsTheHostOfTheUrl) {
  start_server();
  for (const auto& [host, expected_header] :
       {std::pair("brain.example", "brain.example"), std::pair("::1", "[::1]")}) {
    const auto response = HttpClient({endpoint, host}, {}).send_request({"GET", "/host"}, kTimeout);
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_EQ(response->body, expected_header + (":" + std::to_string(endpoint.port)));
  }
}

TEST_F(HttpTest, ClientNamesTheOriginAndTheCauseOfAFailure) {
  // Nothing runs the server's loop, so a connection is established but gets no response.
  ASSERT_TRUE(server.start_listening(make_ipv4_endpoint(INADDR_LOOPBACK, 0)));
  const TemporaryDirectory directory;
  ASSERT_TRUE(create_secrets(directory.get_path() / "secrets"));
  const auto ca_path = directory.get_path() / "secrets" / kCertificateFileName;
  const struct {
    bool uses_tls;
    std::filesystem::path ca_path;
    Duration timeout;
    std::string expected_cause;
  } cases[] = {
      {false, {}, 10ms, "Connection timed out"},
      {true, ca_path, 24h, "Connection timed out"},  // The handshake has a timeout of its own.
      {true, directory.get_path() / "missing", 24h, ""},
  };
  for (const auto& [uses_tls, path, timeout, expected_cause] : cases) {
    const HttpOrigin origin{server.get_endpoint(), "127.0.0.1", uses_tls};
    const auto response = HttpClient(origin, path).send_request({"GET", "/a"}, timeout);
    ASSERT_FALSE(response);
    EXPECT_THAT(response.error().message,
                StartsWith(format_origin(origin) + ": " + expected_cause));
  }
}

TEST_F(HttpTest, RefusesAKeyOfAnotherTypeThanTheCertificate) {
  const TemporaryDirectory directory;
  const auto secrets = directory.get_path() / "secrets";
  ASSERT_TRUE(create_secrets(secrets));
  ASSERT_TRUE(write_ed25519_key(secrets / kPrivateKeyFileName, /*cipher=*/nullptr));
  const Result<> result =
      server.load_certificate(secrets / kCertificateFileName, secrets / kPrivateKeyFileName);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("does not belong to"));
}

TEST_F(HttpTest, RefusesAnEncryptedKeyWithoutAskingForItsPassphrase) {
  const TemporaryDirectory directory;
  const auto secrets = directory.get_path() / "secrets";
  ASSERT_TRUE(create_secrets(secrets));
  ASSERT_TRUE(write_ed25519_key(secrets / kPrivateKeyFileName, EVP_aes_128_cbc()));
  const Result<> result =
      server.load_certificate(secrets / kCertificateFileName, secrets / kPrivateKeyFileName);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("has a passphrase"));
}

TEST_F(HttpTest, EndsATlsConnectionWithCloseNotify) {
  const TemporaryDirectory directory;
  const auto secrets = directory.get_path() / "secrets";
  ASSERT_TRUE(create_secrets(secrets));
  ASSERT_TRUE(
      server.load_certificate(secrets / kCertificateFileName, secrets / kPrivateKeyFileName));
  start_server();
  asio::ssl::context context(asio::ssl::context::tls_client);
  asio::ssl::stream<TcpSocket> stream(send_bytes(""), context);
  stream.handshake(asio::ssl::stream_base::client);
  asio::write(stream, asio::buffer(std::string("GET /a HTTP/1.1\r\nConnection: close\r\n\r\n")));
  std::string text;
  ErrorCode error;
  asio::read(stream, asio::dynamic_buffer(text), error);
  EXPECT_THAT(text, EndsWith("/a"));
  EXPECT_EQ(error, asio::error::eof);  // Without the alert it is stream_truncated.
}

}  // namespace
}  // namespace fleetbrain
