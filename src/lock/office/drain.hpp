// When a life that has ended can have no more rows committed by a steward.
//
// Invariants:
//   D1  A steward reads the revocations after its term line has landed, and judges no parcel of a life that
//   it
//       has seen revoked.
//   D2  So a revoked life's parcels are *final* once it has been bid farewell, or once the term is seen to be
//       closed or to be of a kind that commits none of them. Their rows then show, or never will. The
//       steward's revocation is not enough, since its successor may redo a pass.
//   D3  A life opens a mailbox only when the parcels of the seat's earlier lives are final there.
//   D4  A life is swept, and `fablock revoke` returns, only when all of its parcels are final.
//   D5  A domain in which a life has died is repaired only when that life's fenced parcels are final.
//   D6  Another life's run may be bound to a life that has declared fenced rows, and then names it. A steward
//       commits none that names a life which it has seen revoked. So D4 and D5 count a declaration as an
//       opening in the first office of every stripe.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "lock/office/candidate.hpp"
#include "lock/office/map.hpp"
#include "membership/roster.hpp"

namespace fablock::detail {

enum class Parcels : std::uint8_t { all, fenced };

// Those after `swept` and up to `revoked`, whose revocation is known to be complete.
struct EndedLives {
  Seat seat = 0;
  Life swept = 0;
  Life revoked = 0;
};

// No call waits for another process, so each must be repeated until it says yes. Meanwhile it helps: it
// revokes a steward that does not answer, and closes a term that has no holder. The calls obey the thread's
// deadline. Thread-safe.
class OfficeDrain {
 public:
  // How often to ask.
  static constexpr std::chrono::milliseconds kInterval{5};

  // `candidate` is for offices that have no seats. Without one, the fabric may be an observer's.
  OfficeDrain(Platform& platform, Pool& pool, Fabric& fabric, OfficeSpaces& spaces,
              Candidate* candidate = nullptr);
  ~OfficeDrain();

  // Whether their parcels are final in that office.
  bool is_final_in(const OfficeMap& map, const EndedLives& lives);
  // The same for every office of the region, of either back end.
  bool is_final(const EndedLives& lives, Parcels parcels = Parcels::all);
  // For the repair of that domain. A sweep makes thousands at once, so this repeats a recent answer. Most
  // lives have declared no fenced rows, and the first repair to ask learns that with no round trip of its own
  // if it starts the read early.
  LateLine start_asking(DomainIndex index, const EndedLives& lives);
  bool are_fenced_rows_final(DomainIndex index, const EndedLives& lives, const LateLine& early);
  // The same for every ended life on the roster.
  bool are_fenced_rows_final(DomainIndex index, const Roster& roster);
  // Whether either has put a repair off since about that time.
  bool has_put_off_since(Time time) const { return put_off_at_.load() >= time; }
  // For whoever would mark them as swept, along with the later lives up to `leaving`, which must have closed
  // their mailboxes. If it says yes, it has wiped their rows out of the rings.
  bool finish(const EndedLives& lives, Life leaving);

 private:
  class Office;
  struct Mailbox;
  struct Answer {
    Life asked_through = 0;
    std::uint64_t final_through = 0;
    Time ask_again_at = Time::min();
    Life overdue_through = 0;  // The present steward has had its time to bid these lives farewell.
  };

  void hurry_if_leaving(const EndedLives& lives);
  bool is_overdue(const EndedLives& lives) const;
  bool recall_or_ask(Seat seat, std::uint64_t through, const std::function<bool()>& ask);
  std::optional<OfficeMap> first_office_beside(DomainIndex index);
  bool may_have_declared(DomainIndex index, const EndedLives& lives, const LateLine& early);
  std::vector<OfficeMap> every_office();
  std::vector<Mailbox> read_mailboxes(std::span<const OfficeMap> offices, Seat seat, bool with_declarations);
  bool press_all(std::span<const Mailbox> mailboxes, const EndedLives& lives, Parcels parcels,
                 bool with_declarations = true);
  void press(const OfficeMap& map, const EndedLives& lives, Parcels parcels);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  OfficeSpaces& spaces_;
  Candidate* const candidate_;
  const Time made_at_ = platform_.now();
  std::atomic<Time> put_off_at_{Time::min()};
  mutable std::mutex mutex_;  // For the two maps.
  std::map<OfficeId, std::unique_ptr<Office>> offices_;
  std::map<Seat, Answer> fenced_;  // That of kNoSeat is for all, and counts as Roster::lives_revoked().
};

}  // namespace fablock::detail
