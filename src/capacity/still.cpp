#include "capacity/still.hpp"

#include <cstring>

#include "fabric/lines.hpp"

namespace fablock::detail {
namespace {

constexpr int kMostTries = 64;
constexpr std::size_t kMostLines = 1024;  // Two reads of each fit in a run.

}  // namespace

bool Still::show(std::uint32_t stripe, std::span<const std::function<void()>> reads) {
  lines_.clear();
  for (int tries = 0; tries < kMostTries && lines_.size() <= kMostLines; ++tries) {
    if (!take()) continue;
    missed_ = false;
    for (const std::function<void()>& read : reads) {
      shown_ = stripe;
      const Result<> done = attempt(read);
      shown_.reset();
      if (!done.is(Errc::busy)) done.value();
    }
    if (!missed_) return true;
  }
  return false;
}

// Lines that are the same in two passes were so between the passes. Plain bytes can change back, which the
// table's lines show, so those are read first and last.
bool Still::take() {
  std::array<std::vector<Line>, 2> seen;
  std::array<std::vector<Copy>, 2> table, data;
  for (std::size_t pass = 0; pass < seen.size(); ++pass) {
    seen[pass].reserve(lines_.size());
    for (const auto& [address, line] : lines_) {
      (spec_.is_table(address) ? table : data)[pass].push_back(
          {address, std::as_writable_bytes(std::span(seen[pass].emplace_back()))});
    }
  }
  live_->read_in_order(std::array<Copies, 4>{table[0], data[0], data[1], table[1]});
  for (auto next = seen[0].begin(); auto& [address, line] : lines_) line = *next++;
  return seen[0] == seen[1];
}

void Still::invalidate(Address address, std::size_t size) {
  if (!shows(address)) live_->invalidate(address, size);
}

void Still::load(Address address, std::span<std::byte> into) {
  if (!shows(address)) return live_->load(address, into);
  const LineRange range(address, into.size());
  bool whole = true;
  for (Address at = range.first; at < range.end; at += kLineBytes) {
    const std::optional<Line>& line = lines_[at];
    whole &= line.has_value();
    if (!line) continue;
    const Address from = std::max(at, address);
    const Address to = std::min(at + kLineBytes, address + into.size());
    std::memcpy(into.data() + (from - address), std::as_bytes(std::span(*line)).data() + (from - at),
                to - from);
  }
  missed_ |= !whole;
  if (!whole) fail(Errc::busy, "the still lacks a line");
}

}  // namespace fablock::detail
