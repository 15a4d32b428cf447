// The messages of a trunk: one connection that carries many links' connections, which are called its lanes.
// docs/wire-format.md gives them byte by byte.
//
// The caller's first message is trunk_hello(). The answer is a reply with Status::ok, and every later message
// is a piece of one lane. Only requests need credit, since a caller gets no more answers than it asks for.
#pragma once

#include "wire/messages.hpp"

namespace fablock::detail::word {

using LaneNumber = std::uint64_t;  // The caller picks each, and never uses it twice.

// A caller may send a request while it has fewer bytes than this for which no credit has come.
inline constexpr std::size_t kLaneWindow = 1 << 20;
inline constexpr std::size_t kMaxLanes = 4096;
inline constexpr std::size_t kMaxPieceBytes = kMaxMessageBytes + kMaxVarintBytes;

inline Bytes trunk_hello() { return message(Verb{32}); }
inline bool is_trunk_hello(View first_message) { return std::ranges::equal(first_message, trunk_hello()); }

struct Piece {
  enum class Kind : std::uint8_t {
    // From the caller: the server's address if the trunk was not made to it (a text), and an attach.
    // From the other end: the server has taken the lane. A relay adds the server's user, if it knows that.
    open,
    message,  // A request or a reply.
    credit,   // The server has taken so many bytes of requests (4).
    close,    // Perhaps a sentence. The called end answers it with another.
  };

  LaneNumber lane = 0;
  Kind kind = Kind::message;
  View body{};

  static Piece from(View message) {
    Reader reader(message);
    const std::uint64_t head = reader.take_varint();
    return {head >> 2, static_cast<Kind>(head & 3), reader.rest()};
  }
  // Makes `buffer` what comes before the body.
  View head(Bytes& buffer) const {
    buffer.clear();
    put_varint(buffer, lane << 2 | static_cast<std::uint8_t>(kind));
    return buffer;
  }
};

}  // namespace fablock::detail::word
