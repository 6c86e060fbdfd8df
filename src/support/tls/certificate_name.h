#pragma once

namespace fleetbrain {

// Every generated certificate is valid for this name, so a client can verify a host that was added
// after the certificate was made.
inline constexpr const char* kCertificateHostName = "fleetbrain.internal";

}  // namespace fleetbrain
