#include "dataset/source.hpp"

#include "column/scan.hpp"
#include "fabric/locate.hpp"
#include "migrate/preview.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

void read_latest(Fabric& fabric, const Layout& layout, LatestEntry& latest,
                 const std::function<void(const Ring&)>& reading) {
  latest.use(fabric, layout, [&](const DomainEntry& entry) {
    const Ring log{fabric, layout, entry};
    const Result<> read = attempt([&] { reading(log); });
    if (!read.is(Errc::revoked) && !read.is(Errc::timeout) && !log.exists())
      fail(Errc::deleted, "the dataset '", entry.name, "' has been deleted");
    read.value();
  });
}

class SeatedSource final : public DatasetSource {
 public:
  explicit SeatedSource(Domain domain)
      : DatasetSource(Access::open(domain)->peer().platform()), domain_(std::move(domain)) {}

 private:
  void with_log(Time deadline, const Reading& reading) override {
    OpenDomain& open = *Access::open(domain_);
    for (;;) {
      const Result<> read = attempt([&] {
        const std::shared_ptr<Tenure> tenure = open.peer().tenure(deadline);
        open.peer().during(*tenure, [&] {
          const Member& member = *tenure->member;
          const ScopedDeadline bounded(member.fabric, deadline);
          read_latest(member.fabric, member.layout, open.latest(), reading);
        });
      });
      if (!read.is(Errc::revoked) || !read.error().transient()) return read.value();
    }
  }

  Domain domain_;
};

class SeatlessSource final : public DatasetSource {
 public:
  SeatlessSource(std::shared_ptr<Pool> pool, std::string_view name)
      : DatasetSource(system_platform()),
        pool_(std::move(pool)),
        fabric_(observe_as_current(platform, *pool_)),
        layout_(read_layout(*fabric_, pool_->spec())) {
    const std::optional<DomainEntry> entry = find_domain(*fabric_, layout_, name);
    if (!entry) fail(Errc::not_found, "there is no dataset named '", name, "'");
    entry_.emplace(*entry);
  }

 private:
  void with_log(Time deadline, const Reading& reading) override {
    const ScopedDeadline bounded(*fabric_, deadline);
    const Result<> read = attempt([&] { read_latest(*fabric_, layout_, *entry_, reading); });
    if (!read.is(Errc::unavailable) && pool_->revoked_through(0) == kRetiredLife)
      fail(Errc::bad_region, "the region was formatted again; open it anew");
    read.value();
  }

  std::shared_ptr<Pool> pool_;
  std::unique_ptr<Fabric> fabric_;
  Layout layout_;
  std::optional<LatestEntry> entry_;
};

}  // namespace

void require_dataset(const DomainEntry& entry) {
  if (!entry.dataset) fail(Errc::invalid_argument, "domain '", entry.name, "' is not a dataset");
}

std::shared_ptr<DatasetSource> DatasetSource::of(const Domain& domain, Time deadline) {
  std::shared_ptr<DatasetSource> source = std::make_shared<SeatedSource>(domain);
  source->read_shape(deadline);
  return source;
}

std::shared_ptr<DatasetSource> DatasetSource::of(const std::string& region, std::string_view name,
                                                 const OpenOptions& options) {
  std::shared_ptr<DatasetSource> source =
      Maker(system_platform()).own(new SeatlessSource(open_pool(region, options), name));
  source->read_shape(kNever);
  return source;
}

void DatasetSource::read_shape(Time deadline) {
  with_log(deadline, [&](const Ring& log) {
    require_dataset(log.entry);
    if (tail_of(log.read_cargo()) == log.entry.origin)
      fail(Errc::not_found, "the dataset '", log.entry.name, "' has no schema yet");
    stored = StoredShape::read(log);
  });
}

}  // namespace fablock::detail
