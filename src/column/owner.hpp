// A column while one of this peer's threads holds its lock.
#pragma once

#include "column/frame.hpp"
#include "column/retention_lines.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

class CallDoubt;

struct Erasure;
struct Redo;

// What a life remembers of a column from one call to the next.
struct ColumnMemory {
  // Where the head would be with no gap after it. It only grows, so a stale one only makes the column look
  // fuller.
  Position known_head = 0;
  std::uint64_t drafts = 0;  // Counts writes past the tail, so that a Draft knows when it was overwritten.
  Epoch drafted_in = 0;
  Position draft_end = 0;
  Extent redo_area{};  // Once it has been looked up.
  std::uint64_t redos = 0;
  Epoch wrote_in = 0;
  AddressRange
      written{};  // Covers the plain bytes that this grant has written since it last counted a rewrite.
  std::uint64_t rewrites = 0;
  bool expects_promises = false;  // The head line is known to say so.
  Epoch checked_tail_in = 0;      // The last grant that has been prepared for rows.
  std::uint64_t lives_ended = 0;  // In the whole table, when it last looked for an erasure that was left.
  bool left_an_erasure = false;   // It found one then, and had no time to finish it.
};

class Owner {
 public:
  using Eraser = std::function<void()>;  // Null if there is nothing to erase.

  explicit Owner(Holding& holding)
      : ring{holding.fabric(), holding.tenure().member->layout, holding.entry(),
             &holding.tenure().member->pool},
        memory(holding.attachment.get<ColumnMemory>()),
        holding_(holding) {
    if (holding.owners_lines.found_in != 0) take_in_owners_lines();
  }

  const Grant& grant() const { return holding_.hold().grant(); }
  Position tail() const { return tail_of(grant().cargo); }
  // The tail, unless this grant has written past it.
  Position end_of_draft() const {
    return memory.drafted_in == grant().epoch ? std::max(memory.draft_end, tail()) : tail();
  }
  // Once it is true, require_room() does not read the head again.
  bool has_found_full() const { return found_full_; }
  Bounds bounds() const { return {ring.read_head(), tail()}; }
  Cargo cargo_with(std::uint64_t value) const { return {value, grant().cargo.stamp}; }
  // Names the commit of rows that start at the tail.
  Token token() const;

  // Finishes what a crashed writer left. After a clean grant it touches nothing, unless a life has ended
  // since the last.
  void repair(Time deadline = kNever);
  // The same, before rows are stored. A column that has had none crosses to first_position().
  void prepare_for_rows(Time deadline = kNever);
  // Where a domain's first row goes: at its origin, or past the gap if a restore has found it with no rows.
  Position first_position() const;
  // The part of a repair that other columns depend on.
  void keep_promises(Time deadline);
  // With a fence between them, these come before a row that names a decider. See promise.hpp.
  void request_for_promise() const;
  void expect_promise();
  // Fails if Guard::write() has used the domain.
  void require_no_plain_data();
  // Fails also unless so many units fit at `at`. With a limit of bytes,
  // it drops the oldest rows if the ring has no room for both. drop_surplus() sees to the limit itself.
  void require_room(Position at, std::uint64_t units);
  // The same at the tail, for a call that may yet be refused for another reason. It drops no row, and
  // make_room() follows it.
  void require_room_to_be_had(std::uint64_t units);
  // Fails with Errc::no_space if the disk has no room for those positions past the tail.
  void reserve_disk(Position at, Position end);
  // Stores a frame of this grant past the tail, without flushing it. Returns its end.
  Position store(Position at, FrameHeader header, Bytes contents, Position link = 0);
  // The same for frames that have been encoded.
  void store_frames(Position at, Bytes frames);
  // Says that this grant will store rows up to there.
  void note_draft(Position end);
  // The same, for rows that start at the tail, and so take the place of any earlier draft.
  void begin_draft(Position end);
  // For rows that a full disk has refused. It ends the draft, and frees the whole pages that it may have
  // taken.
  void give_up_draft();

  // Before plain bytes are written at those offsets, and a fence. See encode_rewrites().
  void count_any_rewrite(AddressRange offsets);

  // Starts a write of the record. A `new_tail` of 0 leaves the tail as it is.
  void post_phase(Phase phase, Position new_tail = 0);
  // Makes a committed redo's writes and truncation. It can be cut short, and done again.
  Eraser apply(const Redo& redo);
  // Starts the write of the record that ends Phase::redo.
  void end_redo(const Redo& redo, Position new_tail);

  // The head that a truncation at that position leaves, unless it drops no row. It stops short of a restore's
  // gap, so that a reader who waits there is not told of a loss. Fails unless the position is valid.
  std::optional<Position> head_for(Position position);
  // Comes before a truncation is decided anywhere but in the head line (U3 in source_table.hpp).
  void prepare_to_drop(Position head);
  // Truncates at a position that has been checked. It also finishes an erasure that was cut short.
  void drop_and_erase(Position head);
  // Only that, for a column, as a chore: the release takes turns with the waiters until it is done.
  void resume_erasure();
  // Only moves the head, and gives the rest. That must wait until the record is out of Phase::redo.
  Eraser drop(Position head);

  // Its place, whether or not it is in use.
  Annex annex() const;
  // Puts it in use, as zeros, unless it is already. Fails with Errc::pool_full if it has no place.
  Annex make_annex();

  // The lines that its retention allows, or kNoLimit: as this life last knew, and as it is now.
  std::uint64_t kept_lines() { return holding_.kept_lines != 0 ? holding_.kept_lines : read_kept_lines(); }
  std::uint64_t read_kept_lines();
  // Whether a commit up to `end` may pass that limit. It makes no access once room has been required.
  bool may_pass_limit(Position end);
  // For once the rows from `first` on are committed. It drops the earlier rows that the limit has no room
  // for. That commit stands whatever happens here, so a failure only gives false. The next commit makes up
  // for it.
  bool drop_surplus(Position first);
  // The head that leaves room for so many more lines within that limit, or else the tail.
  Position head_within(const Bounds& now, std::uint64_t limit, std::uint64_t more_lines) const;

  const Ring ring;
  ColumnMemory& memory;

 private:
  void take_in_owners_lines();
  void abandon_store(const Error& error, Position at, Position end);
  // It fails if no drop could make room for them.
  Position end_of_rows(Position at, std::uint64_t units);
  // Reads the head, and moves it if retention must make room in the ring for rows up to `end`. Those up to
  // `at` are stored.
  void drop_for_room(Position at, Position end);
  void drop_at_once(Position head);
  // Before a grant's first row. See lost_commits.hpp, and leftover_rows.cpp.
  void check_past_tail();
  void erase_leftover_rows();
  void adopt_rows_of_the_dead();
  void adopt_erasure_of_the_dead();
  // Empty if there is nothing to erase.
  std::optional<Erasure> move_head(Position head);
  std::optional<Erasure> unfinished_erasure();
  // False if it is not done.
  bool erase_briefly(Erasure& erasure);
  void note_cut();
  Redo own_redo() const;
  void finish_redo(Time deadline);

  Holding& holding_;
  bool found_full_ = false;  // The rest of a batch need not read the head again.
};

struct RoomWanted {
  Holding* column;
  Position end;
};
// For rows that are committed together. Retention drops nothing unless the disks have room for them all.
void make_room(std::span<const RoomWanted> wanted);

// Whether the last dropped row is still there, and nothing else can settle its token. Format 1 left such
// rows. They wait for the next truncation.
bool settles_tokens(const Ring& ring, const Bounds& bounds);

// Fails with Errc::invalid_argument if no column can have a row of that size.
void require_row_size(std::size_t size);

// Fails with Errc::not_held if the guard is empty.
Holding& holding_of(const Guard& guard);

// Runs `body(owner)` on the guard's repaired column, as a public call.
template <class Body>
auto as_owner(Guard& guard, Body&& body, Time deadline = kNever)
    -> Result<std::invoke_result_t<Body, Owner&>> {
  const Result<Holding*> holding = attempt([&] { return &holding_of(guard); });
  if (!holding) return holding.error();
  return (*holding)->call([&] {
    Owner owner(**holding);
    owner.repair(deadline);
    return body(owner);
  });
}

using LockedWork = std::function<void(std::span<Guard>, Time)>;

// Locks the columns, runs `body(guards, deadline)` as a public call, and unlocks them.
Result<> with_all_locked(std::span<const Column> columns, Deadline deadline, const LockedWork& body);
// The same for a body that takes the catalogue's lock. It holds no lock while that one's server is silent.
Result<> with_all_locked_for_catalogue(std::span<const Column> columns, Deadline deadline,
                                       const CallDoubt& doubt, const LockedWork& body);
// The same for a body that changes nothing, and so is not bound to the process's guards.
Result<> read_all_locked(std::span<const Column> columns, Deadline deadline, const LockedWork& body);

}  // namespace fablock::detail
