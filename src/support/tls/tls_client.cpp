#include "support/tls/tls_client.h"

#include <boost/asio/ip/address.hpp>

namespace fleetbrain {

namespace asio = boost::asio;

std::string get_host(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return std::string(host.starts_with('[') ? host.substr(1, host.size() - 2) : host);
}

asio::ssl::context make_tls_client_context(const std::filesystem::path& ca_path) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  ca_path.empty() ? context.set_default_verify_paths() : context.load_verify_file(ca_path);
  // Lets the file hold the server's own certificate, without its authority.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.native_handle()),
                              X509_V_FLAG_PARTIAL_CHAIN);
  context.set_verify_mode(asio::ssl::verify_peer);
  return context;
}

void set_tls_server_name(SSL* connection, const std::string& host) {
  boost::system::error_code address_error;
  asio::ip::make_address(host, address_error);
  if (address_error) {
    SSL_set_tlsext_host_name(connection, host.c_str());
  }
}

}  // namespace fleetbrain
