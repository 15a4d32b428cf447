#include "fabric/file/visits.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

std::atomic<std::uint64_t>& count_in(const Mapping& mapping) {
  mapping.reserve(kVisitsOffset, sizeof(std::uint64_t), Intent::write);
  return *reinterpret_cast<std::atomic<std::uint64_t>*>(mapping.data() + kVisitsOffset);
}

}  // namespace

Visits::Visits(const Medium& medium, const Mapping& mapping, std::uint64_t pool_id)
    : medium_(medium), mark_(medium, pool_id), count_(count_in(mapping)) {}

Mark Visits::require_latest() const {
  const Mark mark = mark_.read().value_or(Mark{});
  if (count() < mark.count) {
    fail(Errc::bad_region, medium_.path(), " is an older copy of the region that ", mark_.path(),
         " remembers, and lacks later writes: put the right file back, or run `fablock restore` on this one");
  }
  return mark;
}

// A write that was held up may lower the mark, so each writer goes on until its count is the latest.
void Visits::add() const {
  Mark mark = require_latest();
  ++count_;
  do {
    mark.count = count();
  } while (mark_.write(mark, MarkFile::Sync::no) && mark.count < count());
}

std::uint64_t Visits::epoch_floor() const { return sound_mark().epoch_floor; }

void Visits::make_latest(std::uint64_t epoch_floor) const {
  const Mark old = sound_mark();
  count_ = std::max(count(), old.count) + 1;
  mark_.write({count(), std::max(epoch_floor, old.epoch_floor)}, MarkFile::Sync::yes);
}

Mark Visits::sound_mark() const {
  const auto mark = attempt([&] { return mark_.read().value_or(Mark{}); });
  return mark.is(Errc::bad_region) ? Mark{} : mark.value();
}

}  // namespace fablock::detail
