#include "config/certificate.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <set>

#include "protocol/keys.h"
#include "support/common/bytes.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr long kSecondsPerDay = 86'400;

template <typename T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

std::string format_alternative_names(std::span<const std::string> hosts) {
  std::set<std::string> names = {fmt::format("DNS:{}", kCertificateHostName), "DNS:localhost",
                                 "IP:127.0.0.1"};
  for (const std::string& text : hosts) {
    const std::string host(trim_text(text, "[]"));
    in6_addr address{};
    const bool is_address = inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                            inet_pton(AF_INET6, host.c_str(), &address) == 1;
    names.insert((is_address ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

bool add_extension(X509* certificate, int identifier, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool fill_certificate(X509* certificate, EVP_PKEY* key, std::span<const std::string> hosts) {
  X509_NAME* name = X509_get_subject_name(certificate);
  const std::uint64_t serial_number = SecureRandom(generate_secret_key()).draw_integer() | 1;
  // Validity starts a day early, for clients whose clocks are behind.
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
         X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(certificate), 3650 * kSecondsPerDay) != nullptr &&
         X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, get_bytes(kCertificateHostName), -1,
                                    -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_ext_key_usage, "serverAuth") &&
         add_extension(certificate, NID_subject_key_identifier, "hash") &&
         // All generated certificates have one name. This tells a verifier which is the issuer.
         add_extension(certificate, NID_authority_key_identifier, "keyid:always") &&
         add_extension(certificate, NID_subject_alt_name, format_alternative_names(hosts)) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::string get_buffer_text(BIO* buffer) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer, &data);
  return {data, static_cast<std::size_t>(size)};
}

}  // namespace

Result<PemCertificate> create_certificate(std::span<const std::string> hosts) {
  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const OpenSslPointer<X509> certificate(X509_new(), X509_free);
  const OpenSslPointer<BIO> certificate_buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  const OpenSslPointer<BIO> key_buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!key || !certificate || !certificate_buffer || !key_buffer ||
      !fill_certificate(certificate.get(), key.get(), hosts) ||
      PEM_write_bio_X509(certificate_buffer.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_buffer.get(), key.get(), nullptr, nullptr, 0, nullptr,
                               nullptr) != 1) {
    return Error{fmt::format("cannot create the TLS certificate: {}",
                             ERR_error_string(ERR_get_error(), nullptr))};
  }
  return PemCertificate{get_buffer_text(certificate_buffer.get()),
                        get_buffer_text(key_buffer.get())};
}

Result<std::chrono::sys_seconds> read_certificate_expiry(const std::filesystem::path& path) {
  const OpenSslPointer<BIO> file(BIO_new_file(path.c_str(), "r"), BIO_free_all);
  std::set<std::time_t> expiry_times;
  while (file) {
    const OpenSslPointer<X509> certificate(PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr),
                                           X509_free);
    std::tm fields{};
    if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &fields) != 1) {
      break;
    }
    expiry_times.insert(timegm(&fields));
  }
  ERR_clear_error();  // The end of the file is queued as an error.
  if (expiry_times.empty()) {
    return Error{"cannot read a certificate from " + path.string()};
  }
  return std::chrono::sys_seconds(std::chrono::seconds(*expiry_times.begin()));
}

}  // namespace fleetbrain
