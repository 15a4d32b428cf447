#include "table/blank.hpp"

#include <algorithm>

#include "fabric/access.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kCountBits = 40;                         // A checksum fills the word.
constexpr std::uint64_t kCounted = std::uint64_t{1} << 63;  // A word of zeros is no count: nothing is blank.

// Clearing ahead by a share of what is in use lets a run of small writes move the count only now and then.
constexpr std::uint64_t kShareAhead = 8;
constexpr std::uint64_t kMostBytesAhead = 256 << 10;

constexpr std::array<std::byte, 16 << 10> kZeros{};

std::uint64_t round_down(std::uint64_t offset) { return offset / kLineBytes * kLineBytes; }
std::uint64_t round_up(std::uint64_t offset) { return round_down(offset + kLineBytes - 1); }

std::uint64_t encode(const Layout& layout, const DomainEntry& entry, std::uint64_t start) {
  const std::uint64_t count = (round_up(entry.extent.size) - start) / kLineBytes;
  return count | hash(std::span(&count, 1), layout.salt() + entry.index) << kCountBits | kCounted;
}

}  // namespace

void post_all_blank(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  Line line{};
  line[kBlankWord] = encode(layout, entry, 0);
  post_line(fabric, blank_line(layout, entry.index), line);
}

std::uint64_t decode_blank_start(const Layout& layout, const DomainEntry& entry, const Line& line) {
  const std::uint64_t word = line[kBlankWord];
  const std::uint64_t start = round_up(entry.extent.size) - (word & low_bits(kCountBits)) * kLineBytes;
  if (word != 0 && word != encode(layout, entry, start)) {
    fail(Errc::corrupt, "the count of unwritten lines of domain '", entry.name, "' is damaged");
  }
  return start;
}

void Blank::request() const { request_line(member_.fabric, blank_line(member_.layout, entry_.index)); }

void Blank::load(Epoch next) {
  line_ = load_line(member_.fabric, blank_line(member_.layout, entry_.index));
  fresh_in_ = next;
}

bool Blank::was_written(Epoch grant) {
  if (grant != fresh_in_) {
    request();
    member_.fabric.fence();
    load(grant);
  }
  return line_[kBlankWord] != 0 && decode_blank_start(member_.layout, entry_, line_) != 0;
}

std::uint64_t Blank::in_use(std::uint64_t end) {
  if (start_ < end) {
    line_ = read_line(member_.fabric, blank_line(member_.layout, entry_.index));
    start_ = decode_blank_start(member_.layout, entry_, line_);
  }
  return std::min(start_, end);
}

std::uint64_t Blank::clear_around(std::uint64_t offset, std::uint64_t end) const {
  const std::uint64_t ahead = std::min(end / kShareAhead, kMostBytesAhead);
  const std::uint64_t cleared = round_up(std::min(end + ahead, entry_.extent.size));
  clear(start_, round_up(offset));
  clear(std::max(round_up(offset), round_down(end)), cleared);
  return cleared;
}

void Blank::shrink_to(std::uint64_t start) {
  member_.fabric.fence();
  line_[kBlankWord] = encode(member_.layout, entry_, start);
  write_line(member_.fabric, blank_line(member_.layout, entry_.index), line_);
  start_ = start;
}

// The zeros go through the fabric, as any write does, so that a revocation stops them. A file's holes stay.
void Blank::clear(std::uint64_t from, std::uint64_t to) const {
  AddressRange left{entry_.extent.address + from, entry_.extent.address + to};
  while (left.begin < left.end) {
    const AddressRange written = next_written(left);
    for (Address at = written.begin; at < written.end; at += kZeros.size()) {
      const auto zeros = std::span(kZeros).first(std::min(kZeros.size(), written.end - at));
      member_.fabric.store(at, zeros);
      member_.fabric.flush(at, zeros.size());
      member_.fabric.fence();
    }
    left.begin = written.end;
  }
}

// The pool gives up on a silent word server, but a guard's write waits for as long as its life lasts.
AddressRange Blank::next_written(AddressRange within) const {
  for (;;) {
    const Result<AddressRange> found = attempt([&] { return member_.pool.next_written(within); });
    if (found) return *found;
    member_.fabric.complete();
    if (!found.is(Errc::unavailable)) return found.value();
  }
}

}  // namespace fablock::detail
