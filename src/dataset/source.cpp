#include "dataset/source.hpp"

#include "column/unlocked.hpp"

namespace fablock::detail {

std::shared_ptr<DatasetSource> DatasetSource::of(const Domain& domain, Time deadline) {
  const auto through_lives = [domain](Time until, const Reading& reading) {
    for (;;) {
      const Result<> read = with_seat(*Access::open(domain), until, reading);
      if (!read.is(Errc::revoked) || !read.error().transient()) return read.value();
    }
  };
  return std::make_shared<DatasetSource>(Access::open(domain)->peer().platform(), through_lives, deadline);
}

std::shared_ptr<DatasetSource> DatasetSource::of(const std::string& region, std::string_view name,
                                                 const OpenOptions& options) {
  return of(SeatlessDomain::open(region, name, options), kNever);
}

std::shared_ptr<DatasetSource> DatasetSource::of(const std::shared_ptr<SeatlessDomain>& domain,
                                                 Time deadline) {
  const auto with_no_seat = [domain](Time until, const Reading& reading) {
    const auto in_time = [&](const Ring& log) {
      const ScopedDeadline bounded(log.fabric, until);
      reading(log);
    };
    domain->call(in_time).value();
  };
  return std::make_shared<DatasetSource>(domain->platform(), with_no_seat, deadline);
}

DatasetSource::DatasetSource(Platform& platform, Path path, Time deadline)
    : platform(platform), maker(platform), path_(std::move(path)) {
  with_log(deadline, [&](const Ring& log) {
    if (!log.entry.dataset) fail(Errc::invalid_argument, "domain '", log.entry.name, "' is not a dataset");
    if (tail_of(log.read_cargo()) == log.entry.origin)
      fail(Errc::not_found, "the dataset '", log.entry.name, "' has no schema yet");
    stored = StoredShape::read(log);
  });
}

void DatasetSource::with_log(Time deadline, const Reading& reading) const {
  path_(deadline, [&](const Ring& log) {
    const Result<> read = attempt([&] { reading(log); });
    if (!read.is(Errc::revoked) && !read.is(Errc::timeout) && !log.exists())
      fail(Errc::deleted, "the dataset '", log.entry.name, "' has been deleted");
    read.value();
  });
}

}  // namespace fablock::detail
