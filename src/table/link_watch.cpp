#include "table/link_watch.hpp"

#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kWhileCutOff{50};
constexpr std::chrono::milliseconds kBetweenLooksAtStripes{250};

}  // namespace

LinkWatch::LinkWatch(Tenure& tenure)
    : tenure_(tenure),
      member_(*tenure.member),
      patience_(std::max<Duration>(member_.lease, patience::kRelease)),
      task_(member_.platform.start_task([this] { run(); })) {}

LinkWatch::~LinkWatch() {
  stopping_ = true;
  stop_.raise();
}

void LinkWatch::run() {
  for (std::uint32_t ticket = stop_.ticket(); !stopping_; ticket = stop_.ticket()) stop_.wait(ticket, look());
}

Time LinkWatch::look() {
  const Time now = member_.platform.now();
  const Time lapse = beats_lapse_at(now);
  if (look_at_stripes() || now >= lapse) {
    tenure_.losses.give({Errc::unavailable, text("this peer is cut off, and may have lost its locks: ",
                                                 member_.fabric.trouble())});
    return now + kWhileCutOff;
  }
  tenure_.losses.retract();
  const Time due = in_doubt_since_ == kNever ? lapse - patience::kBeat : lapse;
  return member_.layout.geometry().stripes > 1 ? std::min(due, now + kBetweenLooksAtStripes) : due;
}

// It must have seen the doubt begin, so that a process which was only paused has the time for a beat.
Time LinkWatch::beats_lapse_at(Time now) {
  const Time lapse = member_.last_beat_began() + patience_;
  if (std::exchange(lapse_, lapse) != lapse) in_doubt_since_ = kNever;
  if (now < lapse - patience::kBeat) return lapse;
  in_doubt_since_ = std::min(in_doubt_since_, now);
  return in_doubt_since_ + patience::kBeat;
}

bool LinkWatch::look_at_stripes() {
  std::vector<std::uint8_t> lost;  // Those of the highest stake.
  Stake most = Stake::none;
  bool in_doubt = false;
  for (std::uint32_t stripe = 1; stripe < member_.layout.geometry().stripes; ++stripe) {
    if (!member_.pool.silent_for(stripe, patience::kLostStripe)) continue;
    const Stake stake = tenure_.locks.stake_in(stripe);
    if (stake > most) lost.clear();
    most = std::max(most, stake);
    if (stake == most) lost.push_back(static_cast<std::uint8_t>(stripe));
    in_doubt |= stake == Stake::hold && member_.pool.silent_for(stripe, patience_);
  }
  // A claim that a call may have left is worth this life's other locks only to a peer that meets it.
  const bool needed =
      most > Stake::call || (most == Stake::call && member_.holds_begun == member_.holds_ended);
  // A beat names only one, and that peer may be waiting on any. By chance, since it may look in any rhythm.
  member_.lost_stripe =
      lost.empty() ? LostStripe{} : LostStripe{lost[member_.platform.random() % lost.size()], needed};
  return in_doubt;
}

}  // namespace fablock::detail
