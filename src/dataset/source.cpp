#include "dataset/source.hpp"

#include "column/unlocked.hpp"

namespace fablock::detail {
namespace {

void require_existence(const Ring& log) {
  if (!log.exists()) fail(Errc::deleted, "the dataset '", log.entry.name, "' has been deleted");
}

}  // namespace

std::shared_ptr<DatasetSource> DatasetSource::of(const Domain& domain, Time deadline) {
  const auto through_lives = [domain](Time until, const Reading& reading) {
    for (;;) {
      const Result<> read = with_seat(*Access::open(domain), until, reading);
      if (!read.is(Errc::revoked) || !read.error().transient()) return read.value();
    }
  };
  auto source =
      std::make_shared<DatasetSource>(Access::open(domain)->peer().platform(), through_lives, deadline);
  source->seated = domain;
  return source;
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
  adopt(read_shape(deadline), nullptr);
}

std::shared_ptr<const StoredShape> DatasetSource::read_shape(Time deadline) const {
  std::shared_ptr<const StoredShape> stored;
  path_(deadline, [&](const Ring& log) {
    const Result<> read = attempt([&] {
      if (!log.entry.dataset) fail(Errc::invalid_argument, "domain '", log.entry.name, "' is not a dataset");
      if (tail_of(log.read_cargo()) == log.entry.origin)
        fail(Errc::not_found, "the dataset '", log.entry.name, "' has no schema yet");
      stored = StoredShape::read(log);
    });
    if (!read.is(Errc::revoked) && !read.is(Errc::timeout)) require_existence(log);
    read.value();
  });
  return stored;
}

// Another thread may have adopted a later one meanwhile. But a restore can also take columns away.
void DatasetSource::adopt(std::shared_ptr<const StoredShape> stored, const StoredShape* in_place_of) {
  const std::scoped_lock lock(mutex_);
  if (shapes_.empty() || shapes_.back().get() == in_place_of)
    stored_ = &shapes_.emplace_back(std::move(stored));
}

std::shared_ptr<const StoredShape> DatasetSource::owner_of(const Shape& shape) const {
  const std::scoped_lock lock(mutex_);
  return *std::find_if(shapes_.rbegin(), shapes_.rend(),
                       [&](const auto& stored) { return &stored->shape == &shape; });
}

// The tag is read last, so the shape had every column of the rows that were seen.
void DatasetSource::with_store(Time deadline, const std::function<void(const Store&)>& reading) {
  for (bool is_current = false; !is_current;) {
    const StoredShape& known = *stored();
    path_(deadline, [&](const Ring& log) {
      const Result<> read = attempt([&] { reading(Store(log, known)); });
      if (read.is(Errc::revoked) || read.is(Errc::timeout)) read.value();
      request_heads(log);
      require_existence(log);
      is_current = load_shape_tag(log).value_or(known.tag()) == known.tag();
      if (is_current) read.value();
    });
    if (!is_current) adopt(read_shape(deadline), &known);
  }
}

}  // namespace fablock::detail
