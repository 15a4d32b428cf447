// The lines of the desk, at which peers leave the creations that they ask of the catalogue's next owner.
// desk.hpp has the protocol. All of them are on stripe 0, and may hold anything at first.
#pragma once

#include "catalogue/edits.hpp"

namespace fablock::detail {

// Not zero while some creator is on its way to the lock, and will serve the desk. It is only a hint.
inline constexpr Address kDeskDoor = Layout::catalogue(44);
// A random word of the last creator that set out so. It is only a hint too.
inline constexpr Address kDeskRunner = Layout::catalogue(45);

// Random, and never 0. Each line of one request, and of its answers, has a checksum that covers it.
using DeskTicket = std::uint64_t;

struct DeskRequest {
  DeskTicket ticket = 0;
  Life life = 0;
  std::uint32_t names = 0;
};

using DeskItem = std::array<Line, 2>;

enum class DeskVerdict : std::uint8_t {
  exists = 1,
  made_with_limits,
  again,     // Nothing was done, for a cause that is not this request's.
  in_doubt,  // The owner was cut short, and may have made it.
  refused,   // Its caller must take the lock itself, to hear why.
};

class DeskLines {
 public:
  // What an owner reads of each seat at first: its first item, and its mark.
  static constexpr std::size_t kFrontBytes = 3 * kLineBytes;

  // Whether a region of this shape has a desk, once it has set space aside.
  static bool fit(const Layout& layout);
  // `reserved` is what stripe 0 has set aside.
  DeskLines(const Layout& layout, const Extent& reserved);

  // The most names in one request.
  std::uint32_t capacity() const { return capacity_; }

  // The seat's life writes these. Each name has a line of terms, and then its own. The first line of all is
  // the request itself.
  Address request(Seat seat) const { return start_ + seat * kFrontBytes; }
  Address item(Seat seat, std::uint32_t number) const {
    return number == 0 ? request(seat) : answer(seat, capacity_) + (number - 1) * sizeof(DeskItem);
  }
  // The catalogue's owner writes these. The mark is a plain word: the ticket that was last taken.
  Address mark(Seat seat) const { return request(seat) + 2 * kLineBytes; }
  Address answer(Seat seat, std::uint32_t number) const {
    return request(layout_.seats()) + (Address{seat} * (3 * capacity_ - 2) + number) * kLineBytes;
  }

  // Each decoder gives nothing for a line that is torn, garbage, or of another ticket.
  std::optional<DeskRequest> decode_request(const Line& line) const;
  // It has the name, the size and the limits, and whether it is a dataset.
  DeskItem encode_item(const DeskRequest& request, std::uint32_t number, const Creation& creation) const;
  std::optional<Creation> decode_item(DeskTicket ticket, std::uint32_t number, const DeskItem& item) const;
  Line encode_answer(DeskTicket ticket, std::uint32_t number, DeskVerdict verdict,
                     const DomainEntry& entry) const;
  // If the verdict gives a domain, it fills in all of `entry` but the name.
  std::optional<DeskVerdict> decode_answer(DeskTicket ticket, std::uint32_t number, const Line& line,
                                           DomainEntry& entry) const;

 private:
  Line sealed(Line line, std::uint64_t seed) const;

  const Layout& layout_;
  Address start_ = 0;
  std::uint32_t capacity_ = 0;
};

}  // namespace fablock::detail
