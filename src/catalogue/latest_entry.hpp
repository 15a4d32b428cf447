// A domain's entry as a process last saw it. Growth moves the extent, so a reader with no lock must look at
// the catalogue after it has read, and may then have to read again.
#pragma once

#include <mutex>

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// Thread-safe.
class LatestEntry {
 public:
  explicit LatestEntry(const DomainEntry& entry) : entry_(std::make_shared<DomainEntry>(entry)) {}

  std::shared_ptr<const DomainEntry> get() const {
    const std::lock_guard lock(mutex_);
    return entry_;
  }

  // A domain only grows, so an older sight changes nothing.
  void note(const Extent& extent) {
    const std::lock_guard lock(mutex_);
    if (extent.size <= entry_->extent.size) return;
    auto grown = std::make_shared<DomainEntry>(*entry_);
    grown->extent = extent;
    entry_ = std::move(grown);
  }

  // Gives `read(entry)`, which must fail with Errc::deleted unless still_exists() holds after its reads. It
  // is called again if the domain has only grown.
  template <class Read>
  auto use(Fabric& fabric, const Layout& layout, Read&& read) {
    for (;;) {
      const std::shared_ptr<const DomainEntry> entry = get();
      auto result = attempt([&] { return read(*entry); });
      const std::optional<Extent> now =
          result.is(Errc::deleted) ? current_extent(fabric, layout, *entry) : std::nullopt;
      if (!now || now == entry->extent) return std::move(result).value();
      note(*now);
    }
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const DomainEntry> entry_;
};

}  // namespace fablock::detail
