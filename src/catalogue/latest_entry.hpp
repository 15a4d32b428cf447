// A domain's entry as a process last saw it. Growth moves the extent, so a reader with no lock must look at
// the catalogue after it has read, and may then have to read again.
#pragma once

#include <atomic>
#include <memory>

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// Thread-safe.
class LatestEntry {
 public:
  explicit LatestEntry(DomainEntry entry) : first_(std::move(entry)) {}
  ~LatestEntry() { delete later_.load(); }

  const DomainEntry& first() const { return first_; }
  // It lasts as long as this object, so that readers write nothing.
  const DomainEntry* get() const { return &entry_of(later_); }

  // A domain only grows, so an older sight changes nothing.
  void note(const Extent& extent) {
    for (Sight* last = later_; extent.size > entry_of(last).extent.size;) {
      auto sight = std::make_unique<Sight>(Sight{first_});
      sight->entry.extent = extent;
      if (later_.compare_exchange_strong(last, sight.get())) return sight.release()->before.reset(last);
    }
  }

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
  struct Sight {
    DomainEntry entry;
    std::unique_ptr<Sight> before{};
  };

  const DomainEntry& entry_of(const Sight* sight) const { return sight == nullptr ? first_ : sight->entry; }

  std::atomic<Sight*> later_{nullptr};
  const DomainEntry first_;
};

}  // namespace fablock::detail
