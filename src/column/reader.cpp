// Reading a column with no seat.
#include "catalogue/latest_entry.hpp"
#include "column/scan.hpp"
#include "fabric/locate.hpp"
#include "migrate/preview.hpp"
#include "platform/fail.hpp"
#include "platform/fork.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"

namespace fablock {

using namespace detail;

class detail::SeatlessColumn {
 public:
  SeatlessColumn(std::shared_ptr<Pool> pool, std::string_view name)
      : pool_(std::move(pool)),
        fabric_(observe_as_current(system_platform(), *pool_)),
        layout_(read_layout(*fabric_, pool_->spec())) {
    const std::optional<DomainEntry> entry = find_domain(*fabric_, layout_, name);
    if (!entry) fail(Errc::not_found, "there is no domain named '", name, "'");
    require_no_dataset(*entry);
    entry_.emplace(*entry);
  }

  template <class Read>
  auto call(Read&& read) const {
    return maker_.call([&] {
      auto result = attempt([&] {
        return entry_->use(*fabric_, layout_, [&](const DomainEntry& entry) {
          return read(Ring{*fabric_, layout_, entry});
        });
      });
      if (!result.is(Errc::unavailable)) require_not_replaced();
      return std::move(result).value();
    });
  }

 private:
  // A file that has been replaced stays mapped, and would show its last rows for ever.
  void require_not_replaced() const {
    if (pool_->revoked_through(0) == kRetiredLife) {
      fail(Errc::bad_region, "the region was formatted again; open it anew");
    }
  }

  Maker maker_{system_platform()};
  std::shared_ptr<Pool> pool_;
  std::unique_ptr<Fabric> fabric_;
  Layout layout_;
  mutable std::optional<LatestEntry> entry_;
};

Result<ColumnReader> ColumnReader::open(const std::string& region, std::string_view name,
                                        const OpenOptions& options) {
  return attempt([&] {
    return ColumnReader(Maker(system_platform()).own(new SeatlessColumn(open_pool(region, options), name)));
  });
}

Result<Bounds> ColumnReader::bounds() const { return column_->call(bounds_unlocked); }

Result<Rows> ColumnReader::read(const Range& range) const {
  return column_->call([&](const Ring& ring) { return read_unlocked(ring, range); });
}

}  // namespace fablock
