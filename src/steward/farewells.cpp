#include "steward/farewells.hpp"

#include "lock/office/seal.hpp"
#include "lock/office/sender_lines.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kBetweenReads{20};

}  // namespace

// If a later read fails, a waiter revokes this steward in the end.
Farewells::Farewells(Term& term)
    : term_(term), revocations_(term.map().seats()), revoked_(term.map().seats()) {
  // Of every seat, since one may have been opened, used and revoked before the term line was written.
  read_revocations(term.map().seats());  // [first-read]
  thread_ = term.platform().start_thread("fablock-farewell", [this, running = stop_.ticket()] {
    for (;;) {
      stop_.wait(running, term_.platform().now() + kBetweenReads);
      if (stop_.ticket() != running) return;
      std::ignore = attempt([&] { read_revocations(term_.open_seats()); });
    }
  });
}

Farewells::~Farewells() { stop_.raise(); }

void Farewells::read_revocations(std::uint32_t seats) {
  term_.pool().read_revocations_on(term_.map().stripe(), 0, std::span(revocations_).first(seats));
  for (Seat seat = 0; seat < seats; ++seat) {
    const Life ended = last_ended(revocations_[seat].life);
    if (ended <= revoked_[seat]) continue;
    revoked_[seat] = ended;
    owed_ = true;
  }
}

void Farewells::add_to(AccessBatch& batch) {
  if (written_.size() < term_.open_seats()) {
    written_.resize(term_.open_seats());
    owed_ = true;
  }
  if (!owed_ || !owed_.exchange(false)) return;
  const OfficeMap& map = term_.map();
  batch.fence();
  for (Seat seat = 0; seat < written_.size(); ++seat) {
    const Life ended = revoked_[seat];
    if (std::exchange(written_[seat], ended) != ended)
      batch.write(map.farewell(seat), plain_bytes(encode_life_line(map, map.farewell(seat), ended)));
  }
}

}  // namespace fablock::detail
