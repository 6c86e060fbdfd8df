#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "protocol/keys.h"

namespace fleetbrain {

// AES-256-GCM decryption under one key, for a program that has a faster library than libsodium.
class AesDecryptor {
 public:
  virtual ~AesDecryptor() = default;
  // Writes ciphertext.size() bytes to `plaintext`. Returns whether `tag` is authentic.
  virtual bool decrypt_bytes(std::string_view initialization_vector,
                             std::string_view associated_data, std::string_view ciphertext,
                             std::string_view tag, char* plaintext) = 0;
};

// A result of nullptr selects libsodium.
using AesDecryptorFactory = std::unique_ptr<AesDecryptor> (*)(const SecretKey& key);

// Applies to the later subkeys of every PacketCipher of the process. Thread-safe.
void set_aes_decryptor_factory(AesDecryptorFactory factory);

}  // namespace fleetbrain
