#include "server/gcrypt_decryptor.h"

#include <gcrypt.h>

namespace fleetbrain {
namespace {

class GcryptDecryptor final : public AesDecryptor {
 public:
  explicit GcryptDecryptor(gcry_cipher_hd_t handle) : handle_(handle, &gcry_cipher_close) {}

  bool decrypt_bytes(std::string_view initialization_vector, std::string_view associated_data,
                     std::string_view ciphertext, std::string_view tag, char* plaintext) override {
    gcry_cipher_hd_t handle = handle_.get();
    return gcry_cipher_setiv(handle, initialization_vector.data(), initialization_vector.size()) ==
               0 &&
           gcry_cipher_authenticate(handle, associated_data.data(), associated_data.size()) == 0 &&
           gcry_cipher_decrypt(handle, plaintext, ciphertext.size(), ciphertext.data(),
                               ciphertext.size()) == 0 &&
           gcry_cipher_checktag(handle, tag.data(), tag.size()) == 0;
  }

 private:
  std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)> handle_;
};

bool initialize_gcrypt() {
  return gcry_check_version(nullptr) != nullptr && gcry_control(GCRYCTL_DISABLE_SECMEM, 0) == 0 &&
         gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
}

}  // namespace

std::unique_ptr<AesDecryptor> create_gcrypt_decryptor(const SecretKey& key) {
  static const bool is_initialized = initialize_gcrypt();
  gcry_cipher_hd_t handle = nullptr;
  if (!is_initialized ||
      gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM, 0) != 0) {
    return nullptr;
  }
  auto decryptor = std::make_unique<GcryptDecryptor>(handle);
  return gcry_cipher_setkey(handle, key.data(), key.size()) == 0 ? std::move(decryptor) : nullptr;
}

}  // namespace fleetbrain
