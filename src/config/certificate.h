#pragma once

#include <chrono>
#include <filesystem>
#include <span>
#include <string>

#include "fleetbrain/result.h"
#include "support/tls/certificate_name.h"

namespace fleetbrain {

struct PemCertificate {
  std::string certificate;
  std::string private_key;
};

// Creates a P-256 key and a self-signed certificate, valid for ten years for kCertificateHostName,
// for localhost, and for each of `hosts`: a DNS name or an IP address.
Result<PemCertificate> create_certificate(std::span<const std::string> hosts);

// Returns the time at which the first of the certificates in the PEM file `path` expires.
Result<std::chrono::sys_seconds> read_certificate_expiry(const std::filesystem::path& path);

}  // namespace fleetbrain
