// Builds messages and takes them apart.
#pragma once

#include <bit>
#include <cstring>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "platform/fail.hpp"

namespace fablock::detail::word {

static_assert(std::endian::native == std::endian::little, "messages are copied as they lie in memory");

using Bytes = std::vector<std::byte>;
using View = std::span<const std::byte>;

inline constexpr std::size_t kMaxVarintBytes = 10;

template <class T>
concept Plain = std::has_unique_object_representations_v<T> && std::is_trivially_copyable_v<T>;

// Makes room at the end of a message.
inline std::byte* extend(Bytes& message, std::size_t size) {
  message.resize(message.size() + size);
  return message.data() + (message.size() - size);
}

inline void put_bytes(Bytes& message, View bytes) {
  message.insert(message.end(), bytes.begin(), bytes.end());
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

// Seven bits a byte, the lowest first.
inline void put_varint(Bytes& message, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) message.push_back(static_cast<std::byte>(value | 0x80));
  message.push_back(static_cast<std::byte>(value));
}

inline void put_text(Bytes& message, std::string_view text) {
  put_varint(message, text.size());
  put_bytes(message, std::as_bytes(std::span(text)));
}

// Text from another machine may end up on a terminal.
std::string printable(View text);

// Fails with Errc::refused if the message is malformed.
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

  template <Plain T>
  T take() {
    T value;
    std::memcpy(&value, take_bytes(sizeof value).data(), sizeof value);
    return value;
  }

  std::uint64_t take_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = take<std::uint8_t>();
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    malformed("a number is too long");
  }

  std::string take_text() { return printable(take_bytes(take_varint())); }

  // These fields must be all that is left.
  template <Plain... Fields>
  std::tuple<Fields...> take_last() {
    std::tuple<Fields...> fields{take<Fields>()...};
    if (!rest_.empty()) malformed("a message is too long");
    return fields;
  }

  [[noreturn]] static void malformed(const char* how);

 private:
  View rest_;
};

}  // namespace fablock::detail::word
