// The textbook locks as their authors give them.
#include "bench/rivals/bakery.hpp"
#include "bench/rivals/makers.hpp"
#include "bench/rivals/recorded.hpp"
#include "bench/rivals/tournament.hpp"

namespace fablock::bench {

using namespace detail;

namespace {

// Hesselink, Buhr and Dice: Lamport's fast lock beside a tournament, and a lock for two between their
// winners.
class Triangle : public Exclusion {
 public:
  explicit Triangle(const Flags& flags)
      : flags_(flags), tournament_(flags), base_(Tournament::lines(flags.member().layout.seats())) {}
  static std::uint32_t lines(std::uint32_t seats) { return Tournament::lines(seats) + kFirstIntent + seats; }

  bool enter(Pace& pace) override {
    fast_ = try_fast(pace);
    at_top_ = fast_ || tournament_.enter(pace);
    return at_top_ && top().enter(flags_, pace);
  }

  void leave() override {
    if (at_top_) top().leave(flags_);
    if (!fast_) return tournament_.leave();
    flags_.write(base_ + kY, 0);
    flags_.write(intent(flags_.member().seat), 0);
  }

 private:
  static constexpr std::uint32_t kX = PetersonNode::kLines;
  static constexpr std::uint32_t kY = kX + 1;
  static constexpr std::uint32_t kFirstIntent = kY + 1;

  PetersonNode top() const { return {base_, fast_ ? 1U : 0U}; }
  std::size_t intent(Seat seat) const { return base_ + kFirstIntent + seat; }
  // A dead peer's Y may hide a live winner's, so it keeps the fast path shut.
  std::uint64_t y() const { return flags_.read_raw(base_ + kY); }

  bool try_fast(Pace& pace) {
    Member& member = flags_.member();
    const std::uint64_t me = std::uint64_t{member.life} * kMaxPeers + member.seat;
    if (y() != 0) return false;
    flags_.write(intent(member.seat), 1);
    flags_.write(base_ + kX, me);
    const bool open = y() == 0;
    if (open) {
      flags_.write(base_ + kY, me);
      if (flags_.read_raw(base_ + kX) == me) return true;
    }
    flags_.write(intent(member.seat), 0);
    if (!open) return false;

    member.keep_roster_recent();
    const std::vector<Seat> seats = member.roster.present_seats();
    for (const Seat seat : seats) flags_.request(intent(seat));
    flags_.fence();
    for (const Seat seat : seats) {
      for (bool busy = flags_.load(intent(seat)) != 0; busy; busy = flags_.read(intent(seat)) != 0) {
        if (y() != me || !pace.pause()) return false;
      }
    }
    return y() == me;
  }

  Flags flags_;
  Tournament tournament_;
  std::size_t base_;
  bool fast_ = false;
  bool at_top_ = false;
};

}  // namespace

std::unique_ptr<Protocol> make_bakery(const RivalSetting& /*setting*/) {
  return std::make_unique<Recorded<Bakery>>();
}

std::unique_ptr<Protocol> make_tournament(const RivalSetting& /*setting*/) {
  return std::make_unique<Recorded<Tournament>>();
}

std::unique_ptr<Protocol> make_triangle(const RivalSetting& /*setting*/) {
  return std::make_unique<Recorded<Triangle>>();
}

}  // namespace fablock::bench
