// Turns messages into a byte stream and back, through TLS if the two ends share a secret. It does no I/O, and
// serves clients, servers and mirrors alike. Not thread-safe.
#pragma once

#include "wire/messages.hpp"
#include "wire/tls.hpp"

namespace fablock::detail::word {

// What each of a connection's buffers may keep between bursts.
inline constexpr std::size_t kRestingBufferBytes = 64 << 10;

inline void shrink_after_burst(Bytes& buffer) {
  if (buffer.capacity() > std::max(kRestingBufferBytes, 4 * buffer.size())) buffer.shrink_to_fit();
}

class Framing {
 public:
  using Length = std::uint32_t;

  static constexpr std::size_t kGreetingBytes = 48;

  // `limit` is the longest message that it takes in, once the other end has sent a first short one.
  Framing(Side side, const Secret& secret, std::size_t limit = kMaxMessageBytes);

  void set_limit(std::size_t limit) { limit_ = limit; }

  bool shaking_hands() const { return tls_ && !tls_->ready(); }
  // As Tls::key(). There is none with no secret.
  std::optional<Key> key() const { return tls_ ? tls_->key() : std::nullopt; }

  // Queues one message, given in up to two parts. It need not wait for the handshake.
  void send(View head, View tail = {});
  // The same for several, which already lie end to end, each after its Length.
  void send_framed(View messages);
  // The bytes that are ready for the wire, and then how many of them it took. Ask after receive() too, even
  // one that failed: the handshake may have something to say. Valid until the next call of any kind.
  View output();
  void sent(std::size_t size);
  std::size_t unsent_bytes() const { return plain_.size() + output_.size() - sent_; }

  // These two fail, for good, if the stream is foreign, oversized or has another secret (Errc::refused), or
  // was altered on the way (Errc::unavailable). A message is valid until the next receive().
  void receive(View bytes);
  std::optional<View> take_message();
  std::size_t untaken_bytes() const { return input_.size() - taken_; }
  // Gives back what a burst has added to its buffers. No message stays valid.
  void shrink();

 private:
  // As long as version 2's, so that its programs can say what is wrong.
  struct Greeting {
    std::array<char, 8> magic{'f', 'a', 'b', 'w', 'o', 'r', 'd', '\n'};
    std::uint32_t version = kWireVersion;
    std::uint32_t sealed = 0;
    std::array<unsigned char, 32> zeros{};
  };
  static_assert(sizeof(Greeting) == kGreetingBytes);

  // Gives what follows the greeting.
  View take_greeting(View bytes);

  std::unique_ptr<Tls> tls_;
  std::size_t limit_;
  Bytes their_greeting_;
  bool heard_ = false;
  bool broken_ = false;
  Bytes plain_;  // Has yet to go through TLS.
  Bytes output_, input_;
  std::size_t sent_ = 0, taken_ = 0;
};

}  // namespace fablock::detail::word
