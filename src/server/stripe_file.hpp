// One stripe's share of a region's file. After the region, each stripe has an area of its own:
//
//   two copies of the Ledger, the position, the Log's checkpoint, the Log's two halves
//
// So a copy of the one file is a whole backup, and servers on one machine can share a file.
#pragma once

#include <mutex>

#include "fabric/file/label.hpp"
#include "fabric/word/wire.hpp"

namespace fablock::detail::word {

class StripeFile {
 public:
  static constexpr std::uint64_t kLedgerBytes = 32 << 10;
  static constexpr std::uint64_t kMaxLogHalfBytes = 32 << 20;

  // Fails if another server has the stripe, or if peers have the file mapped. `moved` vouches for a copy.
  StripeFile(const std::string& path, std::uint32_t stripe, bool moved = false);

  const Medium& medium() const { return medium_; }
  const Label& label() const { return label_; }
  const PoolSpec& spec() const { return label_.spec; }
  std::uint32_t stripe() const { return stripe_; }

  std::uint64_t ledger_at(unsigned copy) const { return ledger_of(stripe_, copy); }
  std::uint64_t ledger_of(std::uint32_t stripe, unsigned copy) const {
    return area(stripe) + copy * kLedgerBytes;
  }
  std::uint64_t position_at() const { return ledger_at(2); }
  std::uint64_t checkpoint_at() const { return ledger_at(3); }
  std::uint64_t log_at(unsigned half) const { return ledger_at(4) + half * kMaxLogHalfBytes; }
  std::uint64_t end() const { return area(spec().stripes); }

  void read(std::uint64_t offset, std::span<std::byte> into) const;
  void write(std::uint64_t offset, View bytes) const;
  // Returns once these bytes are on disk, without waiting for the rest of the file.
  void write_through(std::uint64_t offset, View bytes) const;
  // Once it has failed it always does, since the kernel may have dropped the pages that it could not write.
  void sync() const;

 private:
  std::uint64_t area(std::uint32_t stripe) const;
  void write(std::uint64_t offset, View bytes, int flags) const;
  void adopt(bool moved) const;

  const Medium medium_;
  const Label label_;
  const std::uint32_t stripe_;
  // The kernel reports a failed write-back once to each open file, so write_through() must not share this
  // one.
  const Medium synced_;
  mutable std::mutex syncing_;
  mutable int sync_error_ = 0;
};

}  // namespace fablock::detail::word
