// The frame of a short row in a dense column: two words, and then the contents, padded to a word.
//
// Its one checksum covers all of it. That is the sum of a hash of the frame and a key, modulo a prime, and
// the key is the position plus a hash of the column. So a frame never passes at another place or lap, and a
// restore that knows neither can still tell that two frames were written side by side.
#pragma once

#include <cstring>

#include "catalogue/frame_header.hpp"

namespace fablock::detail {

class ShortFrame {
 public:
  static constexpr unsigned kNameBits = 42;

  struct Fields {
    Epoch epoch = 0;
    std::uint64_t name = 0;
    bool stamped = false;
  };

  // The units of the short frame that starts with this word, if it is one, and otherwise 0. It is not
  // verified.
  static std::uint64_t claimed_units(std::span<const std::byte> from) {
    std::uint64_t word = 0;
    std::memcpy(&word, from.data(), sizeof word);
    const auto head = unpack<Head>({word});
    const std::uint64_t units = kDense.units_in(kShortHeaderBytes) + head.words;
    return head.is_short && units <= kDense.start_units() ? units : 0;
  }

  // Empty unless `from` has all of the frame that its first word claims. It is not verified.
  static std::optional<ShortFrame> at_start_of(std::span<const std::byte> from) {
    const std::uint64_t bytes = kDense.bytes(claimed_units(from));
    if (bytes == 0 || bytes > from.size()) return std::nullopt;
    return ShortFrame(from.first(bytes));
  }

  // The same, if it is intact and belongs at that position.
  static std::optional<ShortFrame> intact(const FrameHome& home, std::uint64_t at,
                                          std::span<const std::byte> from) {
    const std::optional<ShortFrame> frame = home.framing.dense ? at_start_of(from) : std::nullopt;
    return frame && frame->lies_at(home, at) ? frame : std::nullopt;
  }

  // Fills in `frame`, which is as long as the contents need.
  static void encode(const FrameHome& home, std::uint64_t at, const Fields& fields,
                     std::span<const std::byte> contents, std::span<std::byte> frame) {
    const std::size_t padding = frame.size() - kShortHeaderBytes - contents.size();
    if (padding != 0) {
      std::ranges::fill(frame.last<kWordBytes>(), std::byte{0});
      frame.back() = static_cast<std::byte>(padding);
    }
    std::ranges::copy(contents, frame.begin() + kShortHeaderBytes);
    seal(home, at, fields, padding != 0, frame);
  }

  // Makes `frame` one that has no row.
  static void encode_withdrawn(const FrameHome& home, std::uint64_t at, Epoch epoch,
                               std::span<std::byte> frame) {
    std::ranges::fill(frame, std::byte{0});
    seal(home, at, {.epoch = epoch}, /*padded=*/true, frame);
  }

  // The key for which its checksum is right, and the key that the next frame then has.
  std::uint64_t key() const { return (head_.checksum + kPrime - hash_of(head_, bytes_) % kPrime) % kPrime; }
  std::uint64_t next_key() const { return (key() + units()) % kPrime; }

  std::uint64_t units() const { return kDense.units_in(bytes_.size()); }
  Fields fields() const {
    return {head_.epoch, head_.name_low | head_.name_high << kLowNameBits, head_.stamped};
  }
  bool withdrawn() const { return head_.padded && padding() == 0; }
  // Only for a frame that has been verified.
  std::span<const std::byte> contents() const {
    return bytes_.subspan(kShortHeaderBytes, room() - padding());
  }

 private:
  static constexpr RowFraming kDense{.dense = true};
  static constexpr std::size_t kWordBytes = kDense.bytes(1);
  static constexpr unsigned kChecksumBits = 30, kLowNameBits = 26;
  static constexpr std::uint64_t kPrime = (1 << kChecksumBits) - 35;

  struct Head {
    std::uint32_t checksum = 0;
    bool padded = false;  // The last byte counts the padding. A count of 0 withdraws the row.
    bool stamped = false;
    std::uint32_t words = 0;  // Of the contents and the padding.
    std::uint64_t name_low = 0;
    bool is_short = true;  // No long frame has this bit.
    Epoch epoch = 0;
    std::uint64_t name_high = 0;

    static void fields(auto& self, auto&& field) {
      field(self.checksum, kChecksumBits);
      field(self.padded, 1);
      field(self.stamped, 1);
      field(self.words, 5);
      field(self.name_low, kLowNameBits);
      field(self.is_short, 1);
      field(self.epoch, kEpochBits);
      field(self.name_high, kNameBits - kLowNameBits);
    }
  };

  explicit ShortFrame(std::span<const std::byte> bytes) : bytes_(bytes) {
    Bits bits{};
    std::memcpy(bits.data(), bytes.data(), kShortHeaderBytes);
    head_ = unpack<Head>(bits);
  }

  bool lies_at(const FrameHome& home, std::uint64_t at) const {
    return head_.checksum == (hash_of(head_, bytes_) + key_of(home, at)) % kPrime && padding() <= room();
  }
  std::size_t room() const { return bytes_.size() - kShortHeaderBytes; }
  std::size_t padding() const { return head_.padded ? std::to_integer<std::size_t>(bytes_.back()) : 0; }

  // The two flags share the first four bytes with the checksum, so they go in the seed. The shifts keep the
  // sum of a hash and a key from wrapping.
  static std::uint64_t hash_of(const Head& head, std::span<const std::byte> frame) {
    return hash(frame.subspan(sizeof head.checksum), (head.padded ? 1 : 0) + (head.stamped ? 2 : 0)) >> 2;
  }
  static std::uint64_t key_of(const FrameHome& home, std::uint64_t at) {
    constexpr std::uint64_t kOdd = 0x9E3779B97F4A7C15;
    return (((home.salt + home.generation) * kOdd + home.index) * kOdd >> 2) + at;
  }

  static void seal(const FrameHome& home, std::uint64_t at, const Fields& fields, bool padded,
                   std::span<std::byte> frame) {
    Head head{.padded = padded,
              .stamped = fields.stamped,
              .words = static_cast<std::uint32_t>(kDense.units_in(frame.size() - kShortHeaderBytes)),
              .name_low = fields.name,
              .epoch = fields.epoch,
              .name_high = fields.name >> kLowNameBits};
    std::memcpy(frame.data(), pack(head).data(), kShortHeaderBytes);
    head.checksum = (hash_of(head, frame) + key_of(home, at)) % kPrime;
    std::memcpy(frame.data(), pack(head).data(), kWordBytes);
  }

  std::span<const std::byte> bytes_;
  Head head_;
};

}  // namespace fablock::detail
