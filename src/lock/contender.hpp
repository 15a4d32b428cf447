// One call for a domain: it tries to enter, and otherwise announces itself, waits and repairs.
#pragma once

#include "lock/habits.hpp"
#include "lock/pace.hpp"
#include "lock/protocol.hpp"
#include "lock/splitter.hpp"
#include "lock/successor.hpp"

namespace fablock::detail {

// What was read just after the record that let a life in. A prompt release uses it, and saves a round trip.
struct Foresight {
  bool bell = false;
  Seat turns_end = 0;  // The slots from the cursor up to here.
};

// How long a visitor has seen one record. It outlasts the call, so that short visits repair too.
struct Stillness {
  Record record;
  Time since{};
};

// How best to read the record and enter a free domain depends on what accesses cost, and is left to a
// subclass. Peers that choose differently are safe together.
class Contender {
 public:
  // `last` is the record as this life last knew it.
  Contender(Board& board, Splitter& splitter, const Habits& habits, const Record& last, const Call& call)
      : board_(board),
        splitter_(splitter),
        habits_(habits),
        call_(call),
        request_(board.mine().request + 1),
        seen_(last) {}
  virtual ~Contender() = default;

  // The record under which this life is inside, or nothing at the deadline.
  std::optional<Record> run(Stillness& stillness);
  // All but the grant.
  Visit report() const;
  // After this the request is never granted, or if it is, never entered (I3).
  void withdraw();
  // Once run() has entered.
  virtual Foresight foresight() const { return {}; }
  std::optional<Heir> successor() const { return successor_.heir(); }

 protected:
  // The first try. True if it entered.
  virtual bool arrive() = 0;
  // Empty while the record is changing.
  virtual std::optional<Record> fetch() = 0;
  // Tries to enter on the free record just seen.
  virtual bool claims() = 0;
  // If nobody won the splitter, the last claimer asks why after this many accesses. That is before the others
  // do, so there is usually one repairer.
  virtual int claimers_patience() const = 0;

  // False if the record is in the middle of a write, or must be read again.
  bool look();
  // A record caught changing is most often just being freed.
  bool look_twice() { return look() || look(); }
  void see(const Record& record);
  bool wins() { return seen_.owned ? granted() : claims(); }
  bool granted() const { return seen_.owned && seen_.seat == board_.me() && seen_.request == request_; }
  Time now() const { return member_.platform.now(); }

  Board& board_;
  Member& member_ = board_.member();
  Splitter& splitter_;
  const Habits& habits_;
  const Call call_;
  Request request_;
  Record seen_;

 private:
  std::optional<Record> watch(Stillness& stillness);
  std::optional<Record> wait();
  std::optional<Record> go_away();
  void step_back();
  bool served_by_the_living();
  bool announce();
  bool say_outside(bool outside);
  void start_waiting();
  bool out_of_patience();
  bool stuck();
  bool repair(Pace* pace);
  bool repair_briefly();
  std::optional<Record> last_try();
  void require_room() const;

  Successor successor_{board_};
  std::optional<Record> whole_;  // The last record that this call saw whole.
  Epoch first_seen_ = 0;
  bool contended_ = false;
  Epoch rung_for_ = 0;
  Time asked_at_{};
  int early_questions_ = 0;
  Seat obstacle_ = kNoSeat;
};

}  // namespace fablock::detail
