// The messages between a word server and its clients. docs/wire-format.md gives them byte by byte.
#pragma once

#include <bit>
#include <cstring>
#include <tuple>
#include <vector>

#include "fabric/fabric.hpp"
#include "platform/fail.hpp"

namespace fablock::detail::word {

static_assert(std::endian::native == std::endian::little, "messages are copied as they lie in memory");

using Bytes = std::vector<std::byte>;
using View = std::span<const std::byte>;

inline constexpr std::uint32_t kWireVersion = 2;
inline constexpr std::uint32_t kMaxStripes = 64;
inline constexpr std::size_t kWordBytes = 8;
// The most that one run may read, and the most that its accesses may take up in a message.
inline constexpr std::size_t kMaxRunBytes = 64 * 1024;
inline constexpr std::size_t kMaxMessageBytes = kMaxRunBytes + 64;

// A request's first byte. Each request gets one reply, in order.
enum class Verb : std::uint8_t {
  attach = 1,
  run,
  revoke,
  read_revocations,
  witness,
  begin_restore,
  end_restore,
  keep_testimony,
  next_written
};

// A reply's first byte. The stripe's position follows, and then the answer, or a sentence that says why not.
enum class Status : std::uint8_t { ok, revoked, refused, no_space };

enum class Role : std::uint8_t { peer = 1, observer, administrator, control };

// What the stripes of one region have in common.
struct RegionId {
  std::uint64_t format = 0;   // Random. Zero from a client that has yet to learn it.
  std::uint64_t restore = 0;  // Greater after each restore, and zero before the first.

  bool operator==(const RegionId&) const = default;
};

// A moment in a stripe's history. A disk that does not reach it is older than what somebody has seen.
struct Mark {
  std::uint64_t start = 0;     // Counts the starts of the stripe's server. Zero means that nothing was seen.
  std::uint64_t start_id = 0;  // Random, which tells apart the histories of two copies of one disk.
  std::uint64_t position = 0;  // Grows with every change.

  bool before(const Mark& other) const {
    return std::tie(start, position) < std::tie(other.start, other.position);
  }
};

struct Attach {
  RegionId region;
  Mark seen;
  std::uint32_t stripe = 0;
  std::uint32_t stripes = 1;
  Seat seat = 0;
  Life life = 0;
  Role role = Role::control;
  std::uint8_t urgent = 0;     // Served ahead of data.
  std::uint8_t restoring = 0;  // Accepts a server that serves nobody else.
  std::array<std::uint8_t, 5> reserved{};
};

struct Welcome {
  RegionId region;
  Mark now;
  std::uint64_t stripe_bytes = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t first_served = 0;  // Seconds since 1970.
  std::uint32_t seats = 0;
  std::uint32_t profile = 0;
};

// A Revocation with no padding.
struct Ended {
  Life life = 0;
  std::uint16_t by = 0;
  std::uint16_t cause = 0;

  static Ended from(const Revocation& revocation);
  Revocation revocation() const;
};

enum class Operation : std::uint8_t { read = 1, write };

struct Access {
  Address address = 0;
  std::uint32_t size = 0;
  const std::byte* written = nullptr;  // Null for a read.
};
inline constexpr std::size_t kAccessHeadBytes = 1 + sizeof(Address) + sizeof(std::uint32_t);

template <class T>
concept Plain = std::has_unique_object_representations_v<T> && std::is_trivially_copyable_v<T>;

// Makes room at the end of a message.
inline std::byte* extend(Bytes& message, std::size_t size) {
  message.resize(message.size() + size);
  return message.data() + (message.size() - size);
}

inline void put_bytes(Bytes& message, View bytes) {
  if (!bytes.empty()) std::memcpy(extend(message, bytes.size()), bytes.data(), bytes.size());
}

template <Plain... Fields>
void put(Bytes& message, const Fields&... fields) {
  std::byte* next = extend(message, (sizeof fields + ...));
  ((std::memcpy(next, &fields, sizeof fields), next += sizeof fields), ...);
}

template <Plain... Fields>
Bytes message(const Fields&... fields) {
  Bytes bytes;
  put(bytes, fields...);
  return bytes;
}

inline void put_access(Bytes& run, const Access& access) {
  put(run, access.written != nullptr ? Operation::write : Operation::read, access.address, access.size);
  if (access.written != nullptr) put_bytes(run, {access.written, access.size});
}

// Takes a message apart. Fails with Errc::refused if it is malformed.
class Reader {
 public:
  explicit Reader(View message) : rest_(message) {}

  View rest() const { return rest_; }

  View take_bytes(std::size_t size) {
    if (size > rest_.size()) malformed("a message is cut short");
    const View taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  Access take_access() {
    const auto operation = take<Operation>();
    if (operation != Operation::read && operation != Operation::write) {
      malformed("an access is neither a read nor a write");
    }
    Access access{take<Address>(), take<std::uint32_t>()};
    if (access.size == 0) malformed("an access is empty");
    if (operation == Operation::write) access.written = take_bytes(access.size).data();
    return access;
  }

  template <Plain T>
  T take() {
    T value;
    std::memcpy(&value, take_bytes(sizeof value).data(), sizeof value);
    return value;
  }

  // These fields must be all that is left.
  template <Plain... Fields>
  std::tuple<Fields...> take_last() {
    std::tuple<Fields...> fields{take<Fields>()...};
    if (!rest_.empty()) malformed("a message is too long");
    return fields;
  }

 private:
  [[noreturn]] static void malformed(const char* how);

  View rest_;
};

// The reply that carries this error, and back.
Bytes refusal(const Error& error);
Error error_of(Status status, View reason);

}  // namespace fablock::detail::word
