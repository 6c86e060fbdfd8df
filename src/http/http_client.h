#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "api/http.h"
#include "common/endpoint.h"
#include "fleetbrain/result.h"

namespace fleetbrain {

struct HttpOrigin {
  Endpoint endpoint;
  std::string host;  // The name or address that the certificate must match.
  bool uses_tls = false;
};

// Parses "http://host:port" or "https://host:port". Refuses plain HTTP off loopback, which would
// expose the token.
Result<HttpOrigin> parse_origin(std::string_view url);
// Plain HTTP for a loopback address, and HTTPS for any other.
HttpOrigin make_origin(const Endpoint& endpoint);
std::string format_origin(const HttpOrigin& origin);

// Percent-encodes a path segment or a query value.
std::string encode_url_component(std::string_view text);

// A blocking HTTP/1.1 client that keeps one connection open. Not thread-safe.
class HttpClient {
 public:
  // `ca_path` holds the trusted certificates, which may also name kCertificateHostName in place of
  // the host. If it is empty, the system's authorities are trusted.
  HttpClient(HttpOrigin origin, std::filesystem::path ca_path);
  ~HttpClient();

  // After an Error the request may or may not have arrived, and the next call reconnects.
  Result<HttpResponse> send_request(const HttpRequest& request, Duration timeout);

 private:
  class Connection;

  HttpOrigin origin_;
  std::filesystem::path ca_path_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace fleetbrain
