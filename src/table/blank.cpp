#include "table/blank.hpp"

#include <algorithm>

#include "catalogue/erase.hpp"

namespace fablock::detail {
namespace {

// Clearing ahead by a share of what is in use lets a run of small writes move the count only now and then.
constexpr std::uint64_t kShareAhead = 8;
constexpr std::uint64_t kMostBytesAhead = 256 << 10;

constexpr std::array<std::byte, 16 << 10> kZeros{};

std::uint64_t round_down(std::uint64_t offset) { return offset / kLineBytes * kLineBytes; }
std::uint64_t round_up(std::uint64_t offset) { return round_down(offset + kLineBytes - 1); }

}  // namespace

void Blank::request() const { request_line(member_.fabric, delivery_line(member_.layout, entry_.index)); }

void Blank::load(Epoch next) {
  line_ = load_line(member_.fabric, delivery_line(member_.layout, entry_.index));
  fresh_in_ = next;
}

bool Blank::was_written(Epoch grant) {
  if (grant != fresh_in_) {
    request();
    member_.fabric.fence();
    load(grant);
  }
  return decode_blank_start(member_.layout, entry_, line_).value_or(0) != 0;
}

std::uint64_t Blank::in_use(std::uint64_t end) {
  if (start_ < end) {
    line_ = read_line(member_.fabric, delivery_line(member_.layout, entry_.index));
    start_ = decode_blank_start(member_.layout, entry_, line_).value_or(round_up(entry_.extent.size));
  }
  return std::min(start_, end);
}

std::uint64_t Blank::start_after(std::uint64_t end) const {
  return round_up(std::min(end + std::min(end / kShareAhead, kMostBytesAhead), entry_.extent.size));
}

std::uint64_t Blank::clear_around(std::uint64_t offset, std::uint64_t end) const {
  if (end <= start_) return start_;
  const std::uint64_t cleared = start_after(end);
  clear(start_, round_up(offset));
  clear(std::max(round_up(offset), round_down(end)), cleared);
  return cleared;
}

void Blank::clear_through(std::uint64_t end) {
  if (end <= start_) return;
  clear(start_, start_after(end));
  shrink_to(start_after(end));
}

void Blank::shrink_to(std::uint64_t start) {
  if (start <= start_) return;
  member_.fabric.fence();
  put_blank_start(member_.layout, entry_, start, line_);
  write_line(member_.fabric, delivery_line(member_.layout, entry_.index), line_);
  start_ = start;
}

std::optional<std::uint64_t> Blank::fix_start(const DomainEntry& grown) {
  line_ = read_line(member_.fabric, delivery_line(member_.layout, entry_.index));
  const std::optional<std::uint64_t> start = decode_blank_start(member_.layout, entry_, line_);
  put_blank_start(member_.layout, grown, start, line_);
  write_line(member_.fabric, delivery_line(member_.layout, entry_.index), line_);
  return start;
}

// The zeros go through the fabric, as any write does, so that a revocation stops them. A file's holes stay.
void Blank::clear(std::uint64_t from, std::uint64_t to) const {
  AddressRange left{entry_.extent.address + from, entry_.extent.address + to};
  while (left.begin < left.end) {
    const AddressRange written = next_written(member_.pool, member_.fabric, left);
    for (Address at = written.begin; at < written.end; at += kZeros.size()) {
      const auto zeros = std::span(kZeros).first(std::min(kZeros.size(), written.end - at));
      member_.fabric.store(at, zeros);
      member_.fabric.flush(at, zeros.size());
      member_.fabric.fence();
    }
    left.begin = written.end;
  }
}

}  // namespace fablock::detail
