// TLS 1.3 with a pre-shared key and no certificates, from one buffer to another. It does no I/O.
#pragma once

#include <memory>

#include "wire/bytes.hpp"
#include "wire/secret.hpp"

struct ssl_st;

namespace fablock::detail::word {

enum class Side : std::uint8_t { client, server };

class Tls {
 public:
  static Key derive_key(std::string_view secret);

  Tls(Side side, const Key& key);
  Tls(const Tls&) = delete;
  ~Tls();

  // Whether the other end has shown that it has the key.
  bool ready() const { return ready_; }
  // Takes bytes from the wire, and appends what they carried to `plain`. It fails with Errc::refused during
  // the handshake, and with Errc::unavailable after it.
  void decrypt(View sealed, Bytes& plain);
  // Appends to `sealed` what the handshake has to say, and then `plain`, which must be empty until ready().
  void encrypt(View plain, Bytes& sealed);

  // OpenSSL reads and writes the caller's own buffers through this, which spares each byte a copy.
  struct Wire {
    View arrived;
    Bytes* leaving;
  };

 private:
  void shake_hands();

  Key key_;
  Bytes unasked_;  // What OpenSSL has written outside encrypt().
  Wire wire_{{}, &unasked_};
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  bool ready_ = false;
};

}  // namespace fablock::detail::word
