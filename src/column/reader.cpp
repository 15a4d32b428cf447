// Reading with no seat.
#include "column/scan.hpp"
#include "column/unlocked.hpp"
#include "fabric/locate.hpp"
#include "migrate/preview.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"

namespace fablock {

using namespace detail;

namespace {

DomainEntry find(Fabric& fabric, const Layout& layout, std::string_view name) {
  const std::optional<DomainEntry> entry = find_domain(fabric, layout, name);
  if (!entry) fail(Errc::not_found, "there is no domain named '", name, "'");
  return *entry;
}

}  // namespace

std::shared_ptr<SeatlessDomain> SeatlessDomain::open(const std::string& region, std::string_view name,
                                                     const OpenOptions& options) {
  return Maker(system_platform())
      .own(new SeatlessDomain(system_platform(), open_pool(region, options, Intent::read), name));
}

SeatlessDomain::SeatlessDomain(Platform& platform, std::shared_ptr<Pool> pool, std::string_view name)
    : platform_(platform),
      pool_(std::move(pool)),
      fabric_(observe_as_current(platform, *pool_)),
      layout_(read_layout(*fabric_, pool_->spec())),
      entry_(find(*fabric_, layout_, name)) {}

void detail::require_not_replaced(Pool& pool) {
  if (!pool.costs().network && pool.revoked_through(0) == kRetiredLife)
    fail(Errc::bad_region, "the region was formatted again; open it anew");
}

Result<ColumnReader> ColumnReader::open(const std::string& region, std::string_view name,
                                        const OpenOptions& options) {
  return attempt_call([&] {
    std::shared_ptr<SeatlessDomain> domain = SeatlessDomain::open(region, name, options);
    require_no_dataset(*domain->entry());
    return ColumnReader(std::move(domain));
  });
}

Result<Bounds> ColumnReader::bounds() const { return column_->call(column_bounds); }

Result<Rows> ColumnReader::read(const Range& range) const {
  return column_->call([&](const Ring& ring) { return read_column(ring, range); });
}

}  // namespace fablock
