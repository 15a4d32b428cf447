#include "raw/excerpt.hpp"

#include "column/owner.hpp"
#include "fabric/lines.hpp"
#include "raw/plain.hpp"

namespace fablock::detail {

Result<> Excerpt::copy(Guard& guard, const Seen& seen) {
  entry_ = holding_of(guard).entry();
  seen_ = seen;
  std::vector<Read> reads;
  for (auto& [offset, part] : parts_) {
    part.resize(std::min<std::uint64_t>(kPartBytes, entry_.extent.size - offset));
    reads.push_back({offset, part});
  }
  return status_ = read_held(guard, reads);
}

Result<Seen> Excerpt::read(std::span<const Read> reads) {
  if (!status_) return status_.error();
  status_ = attempt([&] {
    for (const Read& read : reads) require_inside(entry_, read.offset, read.into.size());
    if (std::ranges::count_if(reads, [&](const Read& read) { return !fill(read); }) != 0)
      fail(Errc::busy, "the steps need more of the domain, so they start again");
  });
  return status_ ? Result(seen_) : status_.error();
}

bool Excerpt::fill(const Read& read) {
  bool whole = true;
  const auto fill_piece = [&](std::uint64_t start, std::size_t within, std::span<std::byte> piece) {
    if (!is_too_large()) parts_.try_emplace(start);
    whole &= !is_too_large() && !parts_.at(start).empty();
    if (whole) std::ranges::copy(std::span(parts_.at(start)).subspan(within, piece.size()), piece.begin());
  };
  for_each_part<kPartBytes>(read.offset, read.into, fill_piece);
  return whole;
}

}  // namespace fablock::detail
