// The disk under a Rig's region. A loss of power may leave each page as it was at any time since its last
// sync.
#pragma once

#include <mutex>
#include <random>

#include "catalogue/offices.hpp"
#include "table/assemble.hpp"
#include "tests/restore/rig.hpp"
#include "tests/restore/watched_pool.hpp"

namespace fablock::test {

class UnsyncedDisk {
 public:
  // It begins with all that the region has. Only the pages of that domain ever go back.
  UnsyncedDisk(const Rig& rig, const std::string& domain) : rig_(rig) {
    const detail::DomainEntry entry = rig.entry(domain);
    for (const detail::Address line :
         {rig.layout.domain(entry.index).record(), head_line(rig.layout, entry.index)})
      pages_[line / Rig::kPage * Rig::kPage];
    const inspect::Region region(rig.path());
    for (const detail::Extent part : {entry.extent, annex_extent(*region.fabric, rig.layout, entry.index)}) {
      for (detail::Address at = part.address; at < part.address + part.size; at += detail::kLineBytes)
        pages_[at / Rig::kPage * Rig::kPage];
    }
    note_pages();
  }

  // Here any page may go back.
  explicit UnsyncedDisk(const Rig& rig) : rig_(rig) {
    for (detail::Address at = 0; at < rig.layout.stripe_bytes(); at += Rig::kPage) pages_[at];
    note_pages();
  }

  // A table whose syncs reach this disk.
  Table open() {
    const auto watched = std::make_shared<Watched>(detail::open_pool(rig_.path(), {}), *this);
    return open_table(detail::system_platform(), {watched, &watched->pool}, detail::default_protocol(), {});
  }

  // The kernel may write any page as it is now, and the power may go.
  void note_pages() {
    const std::scoped_lock lock(mutex_);
    const Page all = rig_.copy_stripe().second;
    for (auto& [address, versions] : pages_) {
      const auto page = all.begin() + static_cast<std::ptrdiff_t>(address);
      versions.push_back(std::make_shared<Page>(page, page + Rig::kPage));
    }
    moments_.push_back(pages_);
  }
  // It is called at the start of each sync, and may throw.
  std::function<void()> before_sync = [] {};
  // The kernel has written every page.
  void write_back() { sync({0, rig_.layout.stripe_bytes()}); }

  // For once the tables are closed. Each call of `judge` finds the region as some loss of power has left it.
  void lose_power(int times, const std::function<void()>& judge) const {
    const Rig::Copy last = rig_.copy_stripe();
    std::mt19937 chance(times);
    for (int time = 0; time < times && !testing::Test::HasFailure(); ++time) {
      Rig::Copy mixture = last;
      for (const auto& [address, versions] : moments_[time * moments_.size() / times]) {
        const std::array<std::size_t, 3> choices{0, versions.size() - 1, chance() % versions.size()};
        std::ranges::copy(*versions[choices[chance() % choices.size()]], &mixture.second[address]);
      }
      rig_.put_back(mixture);
      SCOPED_TRACE(time);
      judge();
    }
  }

 private:
  using Page = std::vector<std::byte>;
  using Pages = std::map<detail::Address, std::vector<std::shared_ptr<const Page>>>;

  struct Watched {
    Watched(std::shared_ptr<detail::Pool> opened, UnsyncedDisk& disk)
        : inner(std::move(opened)), pool(*inner, [&disk](detail::AddressRange range) { disk.sync(range); }) {}

    std::shared_ptr<detail::Pool> inner;
    struct OnDisk final : WatchedPool {
      using WatchedPool::WatchedPool;
      detail::StartName start_name() const override { return 1; }
    } pool;
  };

  void sync(detail::AddressRange range) {
    const std::scoped_lock lock(mutex_);
    note_pages();
    before_sync();
    for (auto& [address, versions] : pages_) {
      if (address < range.end && range.begin < address + Rig::kPage) versions = {versions.back()};
    }
  }

  const Rig& rig_;
  std::recursive_mutex mutex_;  // One of the library's threads may sync.
  Pages pages_;
  std::vector<Pages> moments_;
};

}  // namespace fablock::test
