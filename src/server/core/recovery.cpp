#include "server/core/recovery.hpp"

#include "server/core/checkpoint.hpp"
#include "server/core/stripe_marks.hpp"

namespace fablock::detail::server {
namespace {

using Kind = Fault::Kind;

void note(Recovery& found, const Fault& fault) {
  if (!found.fault) found.fault = fault;
  found.losses.push_back(fault.cause());
}

void note_damage(Recovery& found, const Fault& fault) {
  note(found, fault);
  found.damage.push_back(fault.cause());
}

// These leave the file as good as it was, if the operator says that it is the latest.
bool moving_explains(Kind fault) { return fault == Kind::copied || fault == Kind::unmarked; }

void read_ledger(Recovery& found, TwinRecord& record, const StoreOptions& options) {
  const std::optional<Ledger> stored = load_ledger(record);
  if (!stored) return note_damage(found, {Kind::damaged, "both copies of its ledger are lost"});
  const Ledger& ledger = found.ledger = *stored;
  if (ledger.version != 2 && ledger.version != Ledger::kVersion) {
    fail(Errc::bad_region, "the server's area has version ", ledger.version,
         ", which this build cannot read");
  }
  const auto earlier = static_cast<Kind>(ledger.fault);
  if (earlier == Kind::damaged || earlier == Kind::empty) {
    note_damage(found, {earlier});
  } else if (ledger.fault != 0 && !moving_explains(earlier)) {
    note(found, {earlier});
  }
  if (ledger.unsynced_on != 0 && ledger.unsynced_on != options.boot) note(found, {Kind::lost_power});
  if (options.moved) return;
  if (earlier == Kind::copied || ledger.home != options.home) note(found, {Kind::copied});
  if (earlier == Kind::unmarked) note(found, {earlier});
}

void read_carries(Recovery& found, Disk& disk, const Area& area) {
  Ledger& ledger = found.ledger;
  if (ledger.position.index == 0) ledger.carried_pages = Carry::find(CarryOf::pages, disk, area);
  found.carried_pages = Carry(CarryOf::pages, disk, area, ledger.carried_pages);
  if (found.carried_pages.damaged())
    note_damage(found, {Kind::damaged, "some writes that its last checkpoint carried are lost"});
  found.carried_directories = Carry(CarryOf::directories, disk, area, ledger.carried_directories);
  if (!found.carried_directories.damaged()) return;
  note_damage(found, {Kind::damaged, "some checksums that its last checkpoint carried are lost"});
  // The older ones may say that a page is a hole, so a restore must take the file's word.
  ledger.root = kUnsummed;  // rule: dropping checksums that are behind
  ledger.carried_directories = {};
  found.carried_directories = Carry(CarryOf::directories);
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
    note_damage(found, {Kind::damaged, text("its log has lost entry ", next, ", and has ",
                                            found.stranded.size(), " later ones")});
  }
}

// For a ledger of version 2, which did not say. Every client that writes leaves a stream or a revocation, and
// the revocations may also be those of peers that had the file mapped.
bool was_used(const Recovery& found) {
  const auto is_revoked = [](const word::Ended& ended) { return ended.life != 0; };
  return found.ledger.position != kFirstPosition &&
         (!found.state.streams.empty() || std::ranges::any_of(found.state.access.ended, is_revoked));
}

Claim claim_of(const Recovery& found, const StoreOptions& options) {
  const Ledger& ledger = found.ledger;
  return {{ledger.restore, found.log_end()},
          options.moved ? 0 : ledger.marked_at,
          (found.unapplied.empty() ? ledger.position : found.unapplied.back().position).index,
          ledger.named_stints(),
          options.marks->floors()};
}

std::optional<Fault> fault_by_marks(const Recovery& found, const StoreOptions& options) {
  const std::optional<Doubt> doubt = options.marks->testimony().doubt(claim_of(found, options));
  if (!doubt) return std::nullopt;
  switch (doubt->kind) {
    case Doubt::Kind::outranked:
      return Fault{Kind::old_disk, text("the mark ", doubt->mark, " remembers later state")};
    case Doubt::Kind::parted:
      return Fault{Kind::old_disk, text("the mark ", doubt->mark, " remembers another copy's later state")};
    case Doubt::Kind::repeating:
      return Fault{Kind::old_disk,
                   text("it was restored elsewhere, to epochs that the mark ", doubt->mark, " remembers")};
    case Doubt::Kind::condemned:
      return Fault{Kind::old_disk,
                   text("the mark ", doubt->mark, " says that a client has seen later state")};
    case Doubt::Kind::damaged:
      return Fault{Kind::damaged, text("so is the mark ", doubt->mark, ", which would show an old disk")};
    default:
      return Fault{Kind::unmarked, doubt->mark};
  }
}

}  // namespace

State blank_state(const Label& label) { return {.access = {std::vector<word::Ended>(label.spec.seats)}}; }

std::optional<Ledger> load_ledger(TwinRecord& record) {
  std::optional<Bytes> stored = record.load();
  if (!stored) return std::nullopt;
  stored->resize(sizeof(Ledger));
  return word::Reader(*stored).take<Ledger>();
}

Recovery recover(Disk& disk, const Area& area, TwinRecord& ledger, const StoreOptions& options) {
  Recovery found;
  read_ledger(found, ledger, options);

  const std::optional<Bytes> state = read_state(disk, area, found.ledger);
  found.state = state ? State::load(*state, found.ledger.position.index) : blank_state(options.label);
  if (!state) note_damage(found, {Kind::damaged, "its list of revocations is lost"});

  read_carries(found, disk, area);
  LogContents log = read_log(disk, area, found.ledger.log_first, found.ledger.log_shape());
  sort_entries(found, log);
  found.flushes = std::move(log.flushes);
  found.unused_block = log.unused;

  if (std::exchange(found.ledger.version, Ledger::kVersion) == 2) found.ledger.used = was_used(found) ? 1 : 0;
  found.written = found.ledger.used != 0 || std::ranges::any_of(found.unapplied, &Entry::has_commands) ||
                  std::ranges::any_of(found.stranded, &Entry::has_commands);

  if (options.marks == nullptr) return found;
  // No client writes before every stripe has a server, so this one's was started on another file.
  const Fault stand_in{Kind::old_disk,
                       "other stripes have been written in its file, and this one never was served"};
  const bool is_stand_in = found.ledger.never_served() && options.marks->file_had_writes();
  if (is_stand_in) found.damage.push_back(stand_in.cause());
  if (found.fault && !moving_explains(found.fault->kind)) return found;
  if (const std::optional<Fault> fault = is_stand_in ? stand_in : fault_by_marks(found, options)) {
    // What --moved cannot help comes first.
    if (!moving_explains(fault->kind)) found.fault.reset();
    note(found, *fault);
  }
  // A restore must name this loss. But --moved may still serve the copy, beside its original.
  if (found.fault && found.fault->kind == Kind::copied) {
    if (const std::optional<std::string> mark = options.marks->mark_of_later_copy(claim_of(found, options)))
      found.damage.push_back(text("its file is a copy, and the mark ", *mark, " remembers later state"));
  }
  return found;
}

}  // namespace fablock::detail::server
