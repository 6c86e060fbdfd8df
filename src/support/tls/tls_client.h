#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <string>
#include <string_view>

namespace fleetbrain {

// The name or address in "HOST:PORT" or "[HOST]:PORT".
std::string get_host(std::string_view address);

// Trusts the certificates in `ca_path`, or the system's authorities if it is empty. The caller must
// verify the host name. Throws boost::system::system_error if the file cannot be loaded.
boost::asio::ssl::context make_tls_client_context(const std::filesystem::path& ca_path);

// Sends `host` in the handshake, which a proxy needs to select a certificate. RFC 6066 allows only
// names there, so an IP address is not sent.
void set_tls_server_name(SSL* connection, const std::string& host);

}  // namespace fleetbrain
