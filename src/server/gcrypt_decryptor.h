#pragma once

#include "protocol/aes_decryptor.h"

namespace fleetbrain {

// An AesDecryptorFactory. libgcrypt uses the vector AES instructions, and opens a packet in half of
// libsodium's time (journal/decisions/brain/packet_path.md).
std::unique_ptr<AesDecryptor> create_gcrypt_decryptor(const SecretKey& key);

}  // namespace fleetbrain
