#include "server/core/recovery.hpp"

#include "server/core/checkpoint.hpp"

namespace fablock::detail::server {
namespace {

using Kind = Fault::Kind;

void note(Recovery& found, const Fault& fault) {
  if (!found.fault) found.fault = fault;
  found.losses.push_back(fault.cause());
}

void read_ledger(Recovery& found, TwinRecord& record, const StoreOptions& options) {
  const std::optional<Bytes> stored = record.load();
  if (!stored) return note(found, {Kind::damaged, "both copies of its ledger are lost"});
  const auto ledger = found.ledger = word::Reader(*stored).take<Ledger>();
  if (ledger.version != Ledger::kVersion) {
    fail(Errc::bad_region, "the server's area has version ", ledger.version,
         ", which this build cannot read");
  }
  const auto earlier = static_cast<Kind>(ledger.fault);
  if (ledger.fault != 0 && earlier != Kind::copied) note(found, {earlier});
  if (ledger.unsynced_on != 0 && ledger.unsynced_on != options.boot) note(found, {Kind::lost_power});
  if ((earlier == Kind::copied || ledger.home != options.home) && !options.moved) note(found, {Kind::copied});
}

void sort_entries(Recovery& found, const LogContents& log) {
  const Ledger& ledger = found.ledger;
  Index next = ledger.written + 1;
  for (Entry& entry : live_entries(log.flushes, ledger.written)) {
    const bool follows = entry.position.index == next && ledger.position.index != 0;
    (!follows                          ? found.stranded
     : next++ <= ledger.position.index ? found.unwritten
                                       : found.unapplied)
        .push_back(std::move(entry));
  }
  for (Entry& entry : live_entries(log.stranded, next - 1)) found.stranded.push_back(std::move(entry));
  if (ledger.position.index != 0 &&
      (log.damaged || !found.stranded.empty() || next <= ledger.position.index)) {
    note(found, {Kind::damaged,
                 text("its log has lost entry ", next, ", and has ", found.stranded.size(), " later ones")});
  }
}

}  // namespace

State blank_state(const Label& label) { return {.access = {std::vector<word::Ended>(label.spec.seats)}}; }

Recovery recover(Disk& disk, const Area& area, TwinRecord& ledger, const StoreOptions& options) {
  Recovery found;
  read_ledger(found, ledger, options);

  const std::optional<Bytes> state = read_state(disk, area, found.ledger);
  found.state = state ? State::load(*state) : blank_state(options.label);
  if (!state) note(found, {Kind::damaged, "its list of revocations is lost"});

  LogContents log = read_log(disk, area, found.ledger.log_first);
  sort_entries(found, log);
  found.flushes = std::move(log.flushes);
  found.unused_block = log.unused;
  return found;
}

}  // namespace fablock::detail::server
