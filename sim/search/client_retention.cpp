// Columns with a policy, and a dataset that is always full.
#include <fmt/format.h>

#include "packed/upkeep.hpp"
#include "sim/search/stage.hpp"

namespace fablock::sim {
namespace {

constexpr std::string_view kName = "retained";

}  // namespace

void Client::set_limit(ColumnId number, Deadline deadline) {
  const Domain domain = open(Stage::column_name(number));
  Retention wanted;
  if (DropBook::limit_of(number) == DropBook::Limit::bytes)
    wanted.bytes = DropBook::kLeastBytes + world_.random(kDomainBytes);
  if (DropBook::limit_of(number) == DropBook::Limit::age)
    wanted.age = DropBook::kLeastAge * (1 + world_.random(2));
  if (changed(Column(domain).independent().keep(wanted, deadline), deadline, {Errc::timeout}) && wanted.bytes)
    stage_.rows.must_have_room(number);
}

void Client::change_limit() { set_limit(world_.random(stage_.setting.columns), pick_deadline()); }

void Client::set_all_limits() {
  for (ColumnId number = 0; number < stage_.setting.columns; ++number) set_limit(number, Deadline::never());
}

void Client::find_by_time() {
  const ColumnId number = pick_column();
  const Column column(open(Stage::column_name(number)));
  const Duration ago(world_.random(50'000'000) >> world_.random(8));
  const Time then = world_.now() - ago;
  const Result<Position> found = column.position_at(process_.platform().date() - ago);
  if (!succeeded(found, {Errc::invalid_argument}) || world_.options().wild_starts) return;
  // Its clocks count whole microseconds.
  const Position most = stage_.drops.tail_at(number, then + std::chrono::microseconds(2));
  if (const Result<Bounds> bounds = column.bounds();
      succeeded(bounds) && *found > std::max(most, bounds->head))
    stage_.checker.fail(fmt::format("position_at() gave {} for column {}, past {}", *found, number, most));
}

Dataset Client::open_retained() {
  for (const std::shared_ptr<Session> mine = session();;) {
    if (mine->dataset) return *mine->dataset;
    const Result<Dataset> opened = Dataset::open(mine->table, kName, sample_schema(), kMinDatasetBytes);
    const Retention wanted{.bytes = kMinDatasetBytes >> world_.random(2)};
    if (succeeded(opened) && succeeded(opened->independent().keep(wanted)))
      mine->dataset = opened->independent();
  }
}

void Client::overfill_dataset() {
  const Receipt receipt = sim::append_samples(open_retained(), world_.random(1000), 1 + world_.random(40));
  process_.stop_if_dead();
  if (receipt.error &&
      !std::string_view(receipt.error->what()).starts_with("there is no room for more rows while"))
    explain(*receipt.error, {Errc::timeout});
}

void Client::hold_snapshot() {
  const Table table = session()->table;
  const Dataset dataset = open_retained();
  const Identity life = table.identity();
  const Result<Snapshot> snapshot = dataset.snapshot({.hold = std::chrono::minutes(1)}, pick_deadline());
  if (!succeeded(snapshot, {Errc::timeout, Errc::busy})) return;
  for (std::uint64_t left = world_.random(8); left > 0; --left) overfill_dataset();
  const Result<NumberedSamples> samples = sim::read_samples(*snapshot);
  if (!succeeded(samples, {Errc::truncated}) && world_.revoked_through(life.seat) < life.life)
    stage_.checker.fail(fmt::format("a held snapshot lost rows: {}", samples.error().what()));
}

void Client::audit_retained() {
  open_retained();
  const detail::DomainEntry entry = detail::find_domain(world_.memory(), world_.layout(), kName).value();
  succeeded(detail::attempt([&] { detail::verify_dataset({world_.memory(), world_.layout(), entry}); }));
  // Every holder has released its snapshot, or died.
  for (int left = 32; left > 0; --left) {
    const Receipt receipt = sim::append_samples(open_retained(), 0, 40);
    if (receipt.error) explain(*receipt.error, {});
  }
}

}  // namespace fablock::sim
