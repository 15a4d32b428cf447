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

  // A client offers its own key, and a server takes any of its keys.
  Tls(Side side, Secret secret);
  Tls(const Tls&) = delete;
  ~Tls();

  // Whether the other end has shown that it has the key.
  bool ready() const { return ready_; }
  // A server has none until the client has named one that it knows.
  const std::optional<Key>& key() const { return choice_.key; }
  // Takes bytes from the wire, and appends what they carried to `plain`. It fails with Errc::refused during
  // the handshake, and with Errc::unavailable after it, or if a client that was refused now has another key.
  void decrypt(View sealed, Bytes& plain);
  // Appends to `sealed` what the handshake has to say, and then `plain`, which must be empty until ready().
  void encrypt(View plain, Bytes& sealed);

  // OpenSSL reads and writes the caller's own buffers through this, which spares each byte a copy.
  struct Wire {
    View arrived;
    Bytes* leaving;
  };

  // For OpenSSL's calls back.
  struct Choice {
    Secret secret;
    std::optional<Key> key{};
    std::string identity{};  // A client's.
  };

 private:
  [[noreturn]] void fail_for_key();
  void shake_hands();

  Choice choice_;
  Bytes unasked_;  // What OpenSSL has written outside encrypt().
  Wire wire_{{}, &unasked_};
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  bool ready_ = false;
};

}  // namespace fablock::detail::word
