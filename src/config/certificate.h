#pragma once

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

}  // namespace fleetbrain
