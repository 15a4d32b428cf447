#include "membership/heartbeat.hpp"

#include "fablock/error.hpp"
#include "fabric/access.hpp"
#include "fabric/crowd.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

// Every peer reads every seat after a ring. So each waits this long for each seat and peer between two
// readings, and together they take ten cores at most, or one under strain.
constexpr Duration kPauseBetweenReadings{120};
// A word server sends 28 bytes for each, and this leaves the sweep two thirds of a link of 1 Gbit/s.
constexpr Duration kUrgentPauseOverANetwork{640};
constexpr int kLongerUnderStrain = 10;
// There one core of one server answers them all.
constexpr int kLongerOverANetwork = 30;
constexpr std::chrono::seconds kLongestBetweenReadings{4};
constexpr std::chrono::seconds kRestfulLease{2};
constexpr std::chrono::seconds kIdleAfter{1};
// A quiet peer waits this long for each peer. So the beats of a crowd cost the same whatever its size, until
// they are a second apart, and some peer soon hears of any ring.
constexpr std::chrono::milliseconds kQuietPauseForEachPeer{4};

}  // namespace

// Parked waiters must not go on counting on it.
Heartbeat::~Heartbeat() {
  member_.lookout.close();
  member_.roster.changed.raise();
}

bool Heartbeat::beat(std::chrono::milliseconds grace) try {
  member_.require_alive();
  Fabric& fabric = member_.fabric;
  const Time began = member_.platform.now();
  const ScopedDeadline bounded(fabric, began + patience::kBeat);
  // A peer that hears no answers cannot release its locks, so it must not seem alive either.
  if (fabric.heartbeat_unanswered()) fabric.complete();
  const bool crowd = member_.in_a_crowd();
  strain_grace_ = strain_.note(began, announced_, member_.lease, member_.peers());
  member_.pool.note_crowd(crowd_factor_of(member_.peers()));
  member_.pool.note_quiet(crowd && !must_be_prompt());
  if (crowd) strain_grace_ = std::max(strain_grace_, congestion_.note_beat(began, member_.peers()));
  grace = std::max(grace, strain_grace_);
  note_idleness(began);
  crowd ? advance_count_in_a_crowd(began) : advance_count(began);
  const LostStripe lost = member_.lost_stripe;
  post_beat(fabric, member_.layout, member_.seat,
            {.life = member_.life,
             .count = member_.beats,
             .lease = member_.lease,
             .grace = grace,
             .interval = announced_,
             .queue = member_.queued_threads.look(began),
             .lost_stripe = lost});
  fabric.fence();

  member_.request_roster_bell();
  member_.lookout.request(fabric);
  member_.hush.request();
  silence_watch_.look(strain_grace_, restful(), exit_watch_);
  const std::uint64_t bell = load_word(fabric, Layout::roster_bell());
  if (crowd) congestion_.note_answer(member_.platform.now());
  member_.last_beat_began_ = began;  // A read after the beat has been answered, so the beat has landed.
  if (!lost.needed) member_.last_sound_beat_began_ = began;
  if (member_.lookout.show(fabric)) member_.roster.changed.raise();
  member_.hush.show();
  answer(bell, began);

  member_.repair_lives.revoke_given_up();
  exit_watch_.look(silence_watch_.late_seats());
  return true;
} catch (const Error& error) {
  if (error.code() != Errc::timeout && error.code() != Errc::unavailable) throw;
  return false;
}

Duration Heartbeat::interval() const {
  if (own_interval() < announced_ && announced_ < kQuietInterval) return {};
  return std::min({until_count_, silence_watch_.next_look(), exit_watch_.next_look()});
}

// Most holds begin and end between two of these looks, and so cost no beat.
void Heartbeat::wait_until(std::uint32_t ticket, Time next_beat) const {
  Platform& platform = member_.platform;
  for (Time look = announced_ >= kQuietInterval ? counted_at_ : next_beat;;) {
    look = std::min(next_beat, std::max(look + prompt_interval(), platform.now()));
    wake_.wait(ticket, look);
    if (look == next_beat || wake_.ticket() != ticket || must_be_prompt()) return;
  }
}

// A keeper's beats renew its command's lease.
bool Heartbeat::is_quiet() const {
  return member_.in_a_crowd() && member_.holds_begun == member_.holds_ended && !member_.runs_a_job;
}

// A write that has no answer may be the withdrawal of a call that has given up.
bool Heartbeat::must_be_prompt() const {
  if (member_.engagements.any() || member_.repair_lives.in_doubt() || silence_watch_.judges_a_rival())
    return true;
  for (std::uint32_t stripe = 0; stripe < member_.layout.geometry().stripes; ++stripe) {
    if (member_.fabric.write_unanswered(stripe)) return true;
  }
  return !member_.in_a_crowd();
}

// The random part keeps apart the beats of peers that have started together.
void Heartbeat::advance_count_in_a_crowd(Time now) {
  const Duration unit = beat_interval(member_.lease);
  const auto units = (now - counted_at_) / unit;
  member_.beats += units;
  counted_at_ += units * unit;
  announced_ = own_interval();
  until_count_ = announced_;
  if (announced_ >= kQuietInterval) {
    const Duration longest = std::min<Duration>(member_.peers() * kQuietPauseForEachPeer, kQuietInterval);
    until_count_ = longest - Duration(member_.platform.random() % (longest / 8).count());
  }
  count_due_ = now + until_count_;
}

// The count is also the life's age. So a beat that comes early, for the sake of a look, leaves it alone, and
// does not put off the one that is due.
void Heartbeat::advance_count(Time now) {
  if (now + announced_ / 32 >= count_due_ || own_interval() < announced_) {
    member_.beats += std::exchange(announced_, own_interval()) / beat_interval(member_.lease);
    count_due_ = now + announced_;
    counted_at_ = now;
  }
  until_count_ = count_due_ - now;
}

// Where the region's own lease is that long, only a standby or a `fablock run` is.
bool Heartbeat::restful() const {
  const bool stands_by = member_.parked != 0 && member_.holds_begun == member_.holds_ended;
  return member_.lease >= kRestfulLease &&
         (member_.lease > member_.layout.geometry().dead_after || member_.runs_a_job || stands_by);
}

// Over a network a beat is dear. A peer that has held nothing lately makes every second one.
void Heartbeat::note_idleness(Time now) {
  const std::uint32_t begun = member_.holds_begun;
  if (std::exchange(holds_seen_, begun) != begun || member_.holds_ended != begun) last_busy_ = now;
  idle_ = member_.pool.costs().network && now - last_busy_ > kIdleAfter;
}

std::chrono::microseconds Heartbeat::own_interval() const {
  return is_quiet() ? kQuietInterval : prompt_interval();
}

// A peer that asked for seconds mostly sits idle. It is as prompt as the others only while a death is
// unswept, so that it is soon missed if it stops in a repair.
std::chrono::microseconds Heartbeat::prompt_interval() const {
  const bool sweeping = member_.roster.lives_swept() != member_.roster.lives_revoked();
  int slower = idle_ ? 2 : 1;
  if (restful()) slower = member_.pool.costs().network ? kSlowestBeatsOverANetwork : kSlowestBeatsOnMemory;
  if (sweeping) slower = 1;
  const Duration lease = std::max(member_.lease, strain_grace_), usual = beat_interval(lease);
  // All the peers of a crowd may hold locks at once.
  if (member_.in_a_crowd())
    slower =
        std::max(slower, std::min(crowd_factor_of(member_.peers()), static_cast<int>(lease / 2 / usual)));
  return std::chrono::ceil<std::chrono::microseconds>(usual * slower);
}

void Heartbeat::answer(std::uint64_t bell, Time asked_at) {
  if (has_rung(bell, bell_answered_)) {
    // Joiners never put off the news of a death. Only another death does.
    Time& not_before = is_routine(bell) ? next_reading_ : next_urgent_reading_;
    const bool network = member_.pool.costs().network;
    const std::uint32_t readings = member_.roster.live_count() * member_.roster.seats();
    // Over a network a crowd takes turns, or the server's link would be theirs for the whole of a reclaim.
    // The beats of its quiet peers are far enough apart.
    const Duration turn = network && next_reading_ != Time::min() && announced_ < kQuietInterval
                              ? readings * kUrgentPauseOverANetwork * member_.seat / member_.roster.seats()
                              : Duration{};
    ring_seen_at_ = std::min(ring_seen_at_, asked_at);
    if (asked_at < std::max(not_before, ring_seen_at_ + turn - beat_interval(Duration::max()))) return;
    ring_seen_at_ = kNever;
    secure_roster_bell(member_.fabric);
    member_.read_roster();
    member_.hush.expect();
    member_.bell_heard_ = bell_answered_ = bell;
    member_.revoked_when_heard_ = member_.roster.lives_revoked();
    const Duration pause = member_.roster.live_count() * member_.roster.seats() * kPauseBetweenReadings;
    not_before = asked_at + (network ? readings * kUrgentPauseOverANetwork : pause);
    const int longer =
        (strain_grace_ > Duration::zero() ? kLongerUnderStrain : 1) * (network ? kLongerOverANetwork : 1);
    next_reading_ = asked_at + std::min<Duration>(longer * pause, kLongestBetweenReadings);
  }
  member_.heard_at_ = asked_at;
  if (bell == 0) ring_roster_bell(member_.platform, member_.fabric);
}

}  // namespace fablock::detail
