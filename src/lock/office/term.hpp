// An office's own lock. A term is one hold of it. spec/term.pml is the model.
//
//   take    raise my seat's flag;  read every flag;  give way to that of any life which is not revoked
//           if the last term was not closed, redo its journal;  write the term line
//   close   write the term line as closed;  lower the flag
//
// Invariants:
//   T1  At most one unrevoked life has a term. Its flag is raised from before its last read of the flags
//   until
//       all else that it wrote has landed.
//   T2  A closed term has left nothing to redo, and nothing of it can still land. Torn or damaged is open.
//   T3  No term begins while one of the other back end, with any of the same columns, is open.
//   T4  Only a peer, or a life of this office's own seat, takes it. Another office's seat has no flag here.
//   T5  Except on `direct`, a peer takes it only as a repair life, unless it has none left. Such a life
//   shares
//       its peer's flag, so while one may have left a write on its way, the peer raises no flag.
//
// It is not fair, and nobody waits in it. No sweep frees it: a revoked life's flag simply does not count.
#pragma once

#include <functional>

#include "lock/office/candidate.hpp"
#include "lock/office/term_lines.hpp"

namespace fablock::detail {

struct RepairLife;

struct TermOptions {
  Rank rank = Rank::passer_by;
  // It has landed in the term line when try_take() returns, so read the senders' revocations after that.
  bool takes_fenced_rows = false;
  // For a steward with a life of its own whose last one was revoked while it ran. It asks for more patience.
  bool was_taken_for_dead = false;
  std::shared_ptr<RepairLife> repair_life{};  // If there is one, it holds the term in its peer's place.
};

// Not thread-safe.
class Term {
 public:
  // Null if another life or thread has the office, or is trying for it: try again after a random pause. It
  // takes four round trips and the redo, obeys the thread's deadline, and needs no other stripe.
  // In the office's own seat it also keeps a heartbeat going until the term ends.
  static std::unique_ptr<Term> try_take(Candidate& candidate, const OfficeMap& map,
                                        const TermOptions& options = {});
  // For a peer, where the office has no seat. If it gets the office, it calls `work`. It takes the office as
  // a repair life, so that if it is paused there, the next waiter can revoke that life and spare the peer.
  static void stand_in(Candidate& peer, const OfficeMap& map, const std::function<void(Term&)>& work);

  Term(const Term&) = delete;
  // Without close(), it frees the office but leaves the term open, so the next holder does the redo.
  // Either way, whatever was written on a side stream must have landed.
  ~Term();

  // Says that every pass of this term is whole, and frees the office. It returns once that has landed.
  void close();
  // Writes the term line again if it is damaged.
  void mend_line();

  const OfficeMap& map() const { return map_; }
  const Layout& layout() const { return map_.layout(); }
  Platform& platform() const { return candidate_.platform_; }
  Pool& pool() const { return candidate_.pool_; }
  Fabric& fabric() const;
  SeatedLife holder() const;
  bool has_own_life() const { return holder().seat >= map_.seats(); }
  std::uint64_t id() const { return line_.id; }
  const TermLine& line() const { return line_; }
  // The term before. If it is open, it was cut short.
  const TermLine& previous() const { return previous_; }
  // How many seats its holder knows to be open. Any thread may ask.
  std::uint32_t open_seats() const { return open_seats_; }
  void note_open_seats(std::uint32_t seats) { open_seats_ = std::max(seats, open_seats()); }

 private:
  friend class Candidacy;

  Term(Candidate& candidate, const OfficeMap& map, std::shared_ptr<RepairLife> repair_life)
      : candidate_(candidate), map_(map), repair_life_(std::move(repair_life)) {}

  // The offices whose terms must be closed before that one's begins (T3).
  static std::vector<OfficeMap> open_on_other_back_end(Fabric& fabric, const OfficeMap& map);
  static bool close_other_back_ends(Candidate& candidate, const OfficeMap& map, const TermOptions& options);
  static std::unique_ptr<Term> take_alone(Candidate& candidate, const OfficeMap& map,
                                          const TermOptions& options);
  bool win(const TermOptions& options);
  bool confirm(std::span<const Seat> damaged);
  void begin(const TermOptions& options);
  void leave();

  Candidate& candidate_;
  const OfficeMap map_;
  const std::shared_ptr<RepairLife> repair_life_;
  TermLine line_, previous_;
  std::atomic<std::uint32_t> open_seats_{layout().first_open_seats()};
  bool entered_ = true, raised_ = false;
  bool all_landed_ = true;  // False from the raising of the flag until its lowering is confirmed.
  std::unique_ptr<Activity> heartbeat_;
};

}  // namespace fablock::detail
