// A private copy of the parts of a domain that a peek's steps have asked for.
//
// The lock is held only to make the copy. So steps that are slow, or that die, keep no writer out. Nobody
// knows beforehand what they will read: a read that the copy lacks fails, and the next copy has it.
#pragma once

#include <map>

#include "catalogue/catalogue.hpp"
#include "fablock/raw.hpp"

namespace fablock::detail {

class Excerpt final : public Moment {
 public:
  // Copies every part that has been asked for so far.
  Result<> copy(Guard& guard, const Seen& seen);
  Result<Seen> read(std::span<const Read> reads) override;

  // The first failure since the copy. It is Errc::busy if a part was lacking.
  const Result<>& status() const { return status_; }
  const Seen& seen() const { return seen_; }
  // Whether the steps ask for more than is worth a copy.
  bool is_too_large() const { return parts_.size() > kMostParts; }

 private:
  static constexpr std::size_t kPartBytes = 1024;
  static constexpr std::size_t kMostParts = 256;

  // False if a part is lacking.
  bool fill(const Read& read);

  DomainEntry entry_;
  Seen seen_{};
  Result<> status_;
  std::map<std::uint64_t, std::vector<std::byte>> parts_;  // By offset. Those that are lacking are empty.
};

}  // namespace fablock::detail
