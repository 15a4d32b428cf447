// A disk in memory that is as unkind as Disk allows, for tests and the simulator. One thread uses it.
// Copying one takes a snapshot, and assigning that back gives an old disk.
#pragma once

#include <map>
#include <random>
#include <set>

#include "server/core/environment.hpp"

namespace fablock::detail::server {

class MemoryDisk : public Disk {
 public:
  static constexpr std::size_t kSectorBytes = 512;
  static constexpr std::uint64_t kUnlimited = ~std::uint64_t{0};

  explicit MemoryDisk(std::uint64_t seed = 1) : chance_(seed) {}

  void read(std::uint64_t offset, std::span<std::byte> into) override;
  bool reads_may_wait() const override { return cached_.has_value(); }
  void read_ahead(std::span<const std::uint64_t> pages) override {
    cached_->insert(pages.begin(), pages.end());
  }
  void write(std::uint64_t offset, View bytes) override;
  void write_through(std::uint64_t offset, View bytes) override;
  void discard(std::uint64_t offset, std::uint64_t size) override;
  void sync() override;
  std::uint64_t next_data(std::uint64_t offset) override;
  std::uint64_t data_bytes(std::uint64_t begin, std::uint64_t end) override;
  DiskUse use() override;

  // Each sector that is not synced is kept or lost at random. The disk works again.
  void lose_power();
  // After that many more writes, discards and syncs, one is torn and fails, and so does each until repair().
  // That also stands for a crash in the middle of a job.
  void fail_after(std::uint64_t changes, Errc code = Errc::system);
  void repair() { changes_left_ = kUnlimited; }
  bool failing() const { return changes_left_ == 0; }
  // A write that would store more than this fails with Errc::no_space.
  void set_capacity(std::uint64_t bytes) { capacity_ = bytes; }
  // From now on it has a cache, which starts empty, and it counts the reads that miss it.
  void empty_cache() { cached_.emplace(), misses_ = 0; }
  std::uint64_t misses() const { return misses_; }

  std::uint64_t stored_bytes() const { return sectors_.size() * kSectorBytes; }
  std::uint64_t changes() const { return changes_; }

 private:
  using Sector = std::array<std::byte, kSectorBytes>;

  // What a power loss may bring back.
  struct Before {
    std::optional<Sector> sector;
    bool forgotten = false;  // Its write-back failed, so no sync will try it again.
  };
  using Sectors = std::map<std::uint64_t, Sector>;

  bool fails_now();
  [[noreturn]] void fail_change();
  void remember(std::uint64_t number);
  void put(std::uint64_t offset, View bytes, bool torn);

  Sectors sectors_;
  std::map<std::uint64_t, Before> unsynced_;
  std::optional<std::set<std::uint64_t>> cached_;
  std::uint64_t misses_ = 0;
  std::mt19937_64 chance_;
  std::uint64_t changes_ = 0;
  std::uint64_t changes_left_ = kUnlimited;
  std::uint64_t capacity_ = kUnlimited;
  Errc failure_ = Errc::system;
};

}  // namespace fablock::detail::server
