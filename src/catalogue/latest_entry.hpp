// A domain's entry as a process last saw it. Growth moves the extent, so a reader with no lock must look at
// the catalogue after it has read, and may then have to read again.
#pragma once

#include <atomic>
#include <forward_list>
#include <mutex>

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// Thread-safe.
class LatestEntry {
 public:
  explicit LatestEntry(const DomainEntry& entry) : seen_{entry}, latest_(&seen_.front()) {}

  // It lasts as long as this object, so that readers write nothing.
  const DomainEntry* get() const { return latest_; }

  // A domain only grows, so an older sight changes nothing.
  void note(const Extent& extent) {
    const std::lock_guard lock(mutex_);
    if (extent.size <= get()->extent.size) return;
    seen_.emplace_front(*get()).extent = extent;
    latest_ = &seen_.front();
  }

  // For a process that has opened a later domain at that index.
  void note_gone() { gone_ = true; }
  bool is_gone() const { return gone_; }

  // Gives `read(entry)`, which must fail with Errc::deleted unless still_exists() holds after its reads. It
  // is called again if the domain has only grown.
  template <class Read>
  auto use(Fabric& fabric, const Layout& layout, Read&& read) {
    for (;;) {
      const DomainEntry* const entry = get();
      auto result = attempt([&] { return read(*entry); });
      const std::optional<Extent> now =
          result.is(Errc::deleted) ? current_extent(fabric, layout, *entry) : std::nullopt;
      if (!now || now == entry->extent) return std::move(result).value();
      note(*now);
    }
  }

 private:
  std::mutex mutex_;
  std::forward_list<DomainEntry> seen_;
  std::atomic<const DomainEntry*> latest_;
  std::atomic<bool> gone_{false};
};

}  // namespace fablock::detail
