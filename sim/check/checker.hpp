// Judges a lock by what its callers are told, against the five promises. It believes nothing that the lock
// keeps, and asks only the control plane who is revoked.
//
//   World world;
//   Checker checker(world, {.peers = 2, .domains = 4});   // Formats the World.
//   ... any calls of the library, and any faults ...
//   EXPECT_EQ(checker.report(), "");
//
// It sees every grant, the catalogue's and those inside a column's append too. An office has no caller, and
// its rows count once the record shows them. So each epoch of a delegated record is judged as a grant.
// checker_readers.cpp judges shared holds.
#pragma once

#include <map>
#include <set>

#include "lock/office/map.hpp"
#include "sim/check/attendance.hpp"
#include "sim/check/grant_rules.hpp"

namespace fablock::sim {

using detail::DomainIndex;
using detail::Epoch;

// The most that a run came to.
struct Extremes {
  std::uint64_t bypasses = 0;  // Of one waiter, from its announcement.
  std::uint64_t bypasses_from_call = 0;
  std::uint64_t accesses_to_announce = 0;
  Duration reclaim{};  // From the revocation, or from the last disturbance if that is later.

  void merge(const Extremes& other);
};

class Checker {
 public:
  Checker(World& world, const FormatOptions& options,
          const detail::Protocol& lock = detail::default_protocol());
  Checker(const Checker&) = delete;
  ~Checker();  // Shuts the World down.

  // Keeps the first violation, with the timeline that led to it.
  void fail(std::string_view violation);
  bool failed() const { return !report_.empty(); }
  // Empty if no promise has been broken.
  const std::string& report() const { return report_; }

  // Says that faults go on until `time`. The deadline for reclaiming runs from then at the earliest.
  void disturbed_until(Time time) { calm_from_ = std::max(calm_from_, time); }
  // Lets time pass until no revoked life holds a domain, and fails if that misses the deadline. A live peer
  // must be there to do it.
  void await_reclaim();
  // Says that the test has wrecked this domain's lines, so that nothing more is expected of it.
  void expect_damage(DomainIndex index) { ledgers_.erase(index); }

  // Says that no look ends at its caller's deadline, so a peer that has been passed by four grants must
  // queue.
  void expect_patient_visitors() { patient_visitors_ = true; }

  // The process that has used locks as this life, if one has.
  const Process* process_of(Seat seat, Life life) const;
  // It is called whenever a holder may begin to change that domain.
  void on_writer(std::function<void(DomainIndex)> listener) { on_writer_ = std::move(listener); }
  // Whether a life with access holds any domain.
  bool anyone_inside() const;
  std::uint64_t grants() const { return grants_; }
  std::uint64_t dirty_grants() const { return dirty_grants_; }
  const Extremes& extremes() const { return extremes_; }

  struct Party {
    const Process* process;
    Seat seat;
    Life life;
  };
  // Every life that it has won. One that sends its rows to a steward may never open a lock.
  const std::vector<Party>& lives_of(const Process& process) { return lives_[&process]; }

  // The rest is for the lock that reports to it.
  void seated(const Party& party);
  void visited(const Party& party, DomainIndex index, detail::Manner manner, const detail::Visit& visit);
  void created(DomainIndex index, const detail::Record& record);
  void called(const Party& party, DomainIndex index, Time deadline);
  // Unless it `writes`, the grant is one that changes nothing, or that has yet to wait for readers.
  void returned(const Party& party, DomainIndex index, const std::optional<detail::Grant>& grant,
                bool writes);
  void shared(const Party& party, DomainIndex index, const detail::Grant& seen, Time asked_at);
  void became_reader(const Party& party, DomainIndex index);
  void stopped_reading(const Party& party, DomainIndex index);
  void outwaited_readers(const Party& party, DomainIndex index, detail::AfterReaders after);
  void committing(const Party& party, DomainIndex index, detail::Cargo cargo);
  void releasing(const Party& party, DomainIndex index, const detail::Grant& outcome);
  void released(const Party& party, DomainIndex index);
  void made_durable(const Party& party, DomainIndex index);

 private:
  struct Waiter {
    Party party;
    const Thread* thread;
    std::uint64_t accesses_at_call;
    Time deadline;
    Time announced_at = kNever;
    Time horizon{};           // Peers whose departure had rung before this do not count towards its N.
    std::uint64_t peers = 0;  // Its N, when that was last counted. It only grows.
    bool passed = false;
    std::uint64_t bypasses = 0;
    std::uint64_t bypasses_from_call = 0;
  };
  struct Section {
    Epoch epoch;
    bool dirty;
  };
  // An office that waits, with no repair since it began to. An append at its steward waits as it does.
  struct Lender {
    Time horizon;
    std::uint32_t stamp = 0;
    std::uint64_t bypasses = 0;
    std::uint64_t laps = 1;  // It is 2 unless the office has waited since its loan.
  };

  struct Ledger {
    Epoch epoch = 0;             // The highest used.
    Epoch released_epoch = 0;    // An owner may use up more than it was granted.
    std::optional<Party> owner;  // Of that epoch.
    bool inside = false;         // The owner has not begun to release.
    bool leaving = false;        // It has, and is not through. A release that times out is begun again.
    bool writes = false;         // It may have changed the domain.
    bool left_dirty = false;
    bool left_unfinished = false;        // By the last owner that wrote.
    bool office_takes_turn = false;      // That of the last grant, which no caller got.
    Epoch written_epoch = 0;             // That of the last owner that wrote.
    Epoch read_epoch = 0;                // The highest that a reader was given.
    Time readers_moved_at{};             // The last grant, or the last end of a live reader's hold.
    std::vector<Party> readers;          // Once for each hold.
    bool delegated = false;              // The office has it, and so there is no `owner`.
    std::vector<detail::Cargo> cargoes;  // The durable one, then those in doubt.
    std::vector<Section> history;        // In order of epoch.
    std::vector<Waiter> waiters;
    std::optional<Lender> lender;
    std::map<std::pair<Seat, Life>, Epoch>
        missed;  // Grants that have passed its looks, since it last got on.
  };

  bool revoked(const Party& party) const { return world_.revoked_through(party.seat) >= party.life; }
  bool shut_out(const Party& party, DomainIndex index) const {
    return world_.is_shut_out(party.seat, party.life, index);
  }
  bool speaks_for(const Ledger& ledger, const Party& party) const;
  void announced(DomainIndex index);
  void withdrew(DomainIndex index);
  // Null stands for the office.
  void count_bypasses(DomainIndex index, const Waiter* winner);
  void check_grant(const Party* party, DomainIndex index, const detail::Grant& grant);
  void check_overtaken_grant(const Party& party, DomainIndex index, const detail::Grant& grant, bool writes);
  void begin_writing(const Party* party, DomainIndex index, Epoch epoch);
  bool anyone_reading() const;
  void check_footprint(const Party& party, DomainIndex index);
  void note_revocation(Seat seat, const detail::Revocation& revocation);
  void note_landing(const Landing& landing);
  void note_offices_record(DomainIndex index);
  void watch_office(DomainIndex index);
  void note_offices_slot(DomainIndex index, const detail::OfficeMap& map);
  void note_waiting_office(DomainIndex index);
  void count_grant_past_lender(DomainIndex index);
  bool is_past_its_last_grant(DomainIndex index);
  void note_reclaim(DomainIndex index);
  std::optional<DomainIndex> abandoned_domain();
  detail::Record record(DomainIndex index);

  World& world_;
  const std::unique_ptr<detail::Protocol> reporting_lock_;
  std::string report_;
  Attendance attendance_{world_};
  std::map<DomainIndex, Ledger> ledgers_;
  std::map<Seat, Party> occupants_;                    // The latest life to open a lock in each seat.
  std::map<Address, DomainIndex> orphans_;             // By the address of the record.
  std::map<Address, DomainIndex> taken_by_an_office_;  // Ever, and likewise.
  std::map<Address, std::pair<DomainIndex, detail::OfficeMap>> office_slots_;  // Of those.
  std::set<Seat> lost_seats_;  // Their latest revocation was not a departure.
  std::map<const Process*, std::vector<Party>> lives_;
  std::function<void(DomainIndex)> on_writer_;
  bool patient_visitors_ = false;
  Time calm_from_{};
  bool any_life_ended_ = false;
  std::uint64_t grants_ = 0;
  std::uint64_t dirty_grants_ = 0;
  Extremes extremes_;
};

}  // namespace fablock::sim
