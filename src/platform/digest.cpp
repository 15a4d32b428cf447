#include "platform/digest.hpp"

// The newer calls set OpenSSL up, which takes locks that a forked child may find held.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>
#include <bit>

namespace fablock::detail {

std::uint64_t digest(std::span<const std::byte> bytes) {
  SHA256_CTX context;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> whole{};
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(whole.data(), &context);
  return std::bit_cast<std::array<std::uint64_t, 4>>(whole).front();
}

}  // namespace fablock::detail
