// The promises of shared holds. A reader that enters through the queue has a grant, and is judged as any
// other holder is. Search's Witness judges the bytes that readers see.
#include "sim/check/party.hpp"

namespace fablock::sim {

// A reader may stall between its last access and its return. A writer may have the lock by then, but must
// still be waiting for it.
void Checker::shared(const Party& party, DomainIndex index, const detail::Grant& seen, Time asked_at) {
  if (!party.process->alive()) return;
  Ledger& ledger = ledgers_[index];
  if (world_.keeps_timeline())
    world_.note(fmt::format("{} READS domain {} after epoch {}", party, index, seen.epoch));
  ++grants_;
  ledger.readers.push_back(party);
  if (shut_out(party, index)) return;
  const auto expect = [&](bool kept, std::string_view what) {
    if (!kept) fail(fmt::format("{}: {} reads domain {} after epoch {}", what, party, index, seen.epoch));
  };
  const bool has_a_writer = ledger.inside && ledger.writes && !shut_out(*ledger.owner, index);
  expect(!has_a_writer && !ledger.delegated, "promise 1: a writer is inside");
  expect(seen.epoch >= ledger.written_epoch, "promise 2: a writer has had a later epoch");
  expect(seen.dirty || !ledger.left_unfinished,
         "promise 3: not told that the last writer left it unfinished");
  ledger.read_epoch = std::max(ledger.read_epoch, seen.epoch);
  for (const Waiter& waiter : ledger.waiters) {
    const bool waits = world_.now() < waiter.deadline && waiter.party.process->alive() &&
                       !shut_out(waiter.party, index) && waiter.announced_at < asked_at;
    expect(!waits, "promise 5: it has passed a waiter");
  }
}

// The office waits for a shared column through a sender, whose own wait is judged.
void Checker::became_reader(const Party& party, DomainIndex index) {
  Ledger& ledger = ledgers_[index];
  if (!party.process->alive()) return;
  if (world_.keeps_timeline()) world_.note(fmt::format("{} READS domain {}", party, index));
  ledger.readers.push_back(party);
  ledger.lender.reset();
}

void Checker::stopped_reading(const Party& party, DomainIndex index) {
  Ledger& ledger = ledgers_[index];
  const auto found = std::ranges::find_if(ledger.readers, std::bind_front(same_life, party));
  if (found == ledger.readers.end() || !party.process->alive()) return;
  if (world_.keeps_timeline()) world_.note(fmt::format("{} stops reading domain {}", party, index));
  ledger.readers.erase(found);
  ledger.readers_moved_at = world_.now();
}

void Checker::outwaited_readers(const Party& party, DomainIndex index, detail::AfterReaders after) {
  Ledger& ledger = ledgers_[index];
  if (!speaks_for(ledger, party) || after == detail::AfterReaders::gave_up || shut_out(party, index)) return;
  if (!ledger.readers.empty())
    extremes_.merge({.reclaim = world_.now() - std::max(calm_from_, ledger.readers_moved_at)});
  ledger.office_takes_turn = after == detail::AfterReaders::offices_turn;
  if (!ledger.office_takes_turn) begin_writing(&party, index, ledger.epoch);
}

// Null stands for the office.
void Checker::begin_writing(const Party* party, DomainIndex index, Epoch epoch) {
  Ledger& ledger = ledgers_[index];
  ledger.writes = true;
  if (party != nullptr && shut_out(*party, index)) return;
  const auto writer = [&] { return party != nullptr ? fmt::format("{}", *party) : "the office"; };
  for (const Party& reader : ledger.readers) {
    if (!shut_out(reader, index))
      fail(fmt::format("promise 1: {} may write domain {} while {} reads it", writer(), index, reader));
  }
  if (ledger.read_epoch != 0 && epoch <= ledger.read_epoch)
    fail(fmt::format("promise 2: {} writes domain {} at epoch {}, which a reader had", writer(), index,
                     epoch));
  ledger.readers.clear();
  ledger.written_epoch = epoch;
  ledger.left_unfinished = true;
  if (on_writer_) on_writer_(index);
}

bool Checker::anyone_reading() const {
  const auto is_live = [&](const Party& reader) { return !revoked(reader); };
  return std::ranges::any_of(
      ledgers_, [&](const auto& entry) { return std::ranges::any_of(entry.second.readers, is_live); });
}

}  // namespace fablock::sim
