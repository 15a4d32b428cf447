#include "capacity/delegated_columns.hpp"

#include "catalogue/column_lines.hpp"

namespace fablock::detail {
namespace {

// Slow memory may use up the patience before the request has been heard.
constexpr int kLeastReadings = 4;
constexpr std::chrono::microseconds kBetweenReadings{250};

}  // namespace

// One that is torn or damaged needs its lock, which brings the redo or the repair.
DelegatedColumns::Records DelegatedColumns::read_those_delegated(const Records& wanted) const {
  const Layout& layout = locks_.member().layout;
  for (const auto& [index, last] : wanted) request_line(source_, layout.domain(index).record());
  source_.fence();
  Records records;
  for (const auto& [index, last] : wanted) {
    Cell cell(layout.domain(index).record(), layout.salt());
    const Result<Record> record = attempt([&] { return unpack<Record>(cell.load(source_)); });
    if (!record.is(Errc::corrupt) && record->delegated() && !cell.torn())
      records.emplace_hint(records.end(), index, *record);
  }
  return records;
}

void DelegatedColumns::find_among(const Entries& entries) {
  Records all;
  dataset_heads_.clear();
  for (const DomainEntry* entry : entries) {
    all.try_emplace(entry->index);
    if (entry->dataset) dataset_heads_.emplace(entry->index, entry->extent.address + entry->ring_bytes());
  }
  found_ = read_those_delegated(all);
}

void DelegatedColumns::keep() {
  if (request_ || found_.empty()) return;
  Member& member = locks_.member();
  std::map<OfficeId, OfficeMap> offices;
  for (const auto& [index, record] : found_) {
    if (const auto office = office_of(locks_.office_spaces(), source_, member.pool.costs(), index))
      offices.try_emplace(office->id(), *office);
  }
  request_.emplace(member.platform, member.pool, member.fabric, std::move(offices));
}

DelegatedColumns::Instant DelegatedColumns::find_instant(Duration patience,
                                                         const std::function<void()>& meanwhile) {
  if (found_.empty()) return meanwhile(), Instant::found;
  keep();
  Platform& platform = locks_.member().platform;
  const Layout& layout = locks_.member().layout;
  for (const auto& [index, record] : found_) {
    source_.invalidate(head_line(layout, index), DomainLines::kColumnLines * kLineBytes);
    if (dataset_heads_.contains(index)) request_line(source_, dataset_heads_.at(index));
  }
  source_.fence();
  for (const auto& [index, record] : found_) {
    lines_[index] = {{},
                     load_line(source_, head_line(layout, index)),
                     load_line(source_, delivery_line(layout, index)),
                     dataset_heads_.contains(index) ? load_line(source_, dataset_heads_.at(index)) : Line{}};
  }

  request_.value().set_resting(true);
  const Time until = platform.now() + patience;
  Instant instant = Instant::none;
  Records now = read_those_delegated(found_);
  for (int readings = 1; instant == Instant::none && (readings < kLeastReadings || platform.now() < until);
       ++readings) {
    platform.sleep_until(platform.now() + kBetweenReadings);
    meanwhile();
    const Records before = std::exchange(now, read_those_delegated(found_));
    if (before == now) instant = Instant::found;
    if (now.size() != found_.size()) instant = Instant::let_go;
  }
  request_.value().set_resting(false);
  if (instant == Instant::found) found_ = std::move(now);
  return instant;
}

bool DelegatedColumns::copy(Copier& copier, const DomainEntry& entry) const {
  Copier::Lines then = lines_.at(entry.index);
  then.record = found_.at(entry.index);
  return copier.copy_as_it_was(entry.index, then);
}

}  // namespace fablock::detail
