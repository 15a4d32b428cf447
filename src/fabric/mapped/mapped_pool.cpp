#include "fabric/mapped/mapped_pool.hpp"

#include "fabric/mapped/hole_puncher.hpp"
#include "fabric/mapped/mapped_fabric.hpp"
#include "fabric/shim/cost.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// Revokers are heartbeat threads, which must not fall silent themselves.
constexpr std::chrono::milliseconds kPunchPatience{2};
constexpr std::chrono::milliseconds kVisitPatience{2};

void raise(std::atomic<Life>& highest, Life life) {
  for (Life seen = 0; seen < life && !highest.compare_exchange_weak(seen, life);) continue;
}

Life highest_sound_life(std::span<const SeatControl> seats) {
  Life highest = 0;
  for (const SeatControl& seat : seats) {
    for (const std::uint64_t word : {seat.requested.load(), seat.completed.load()}) {
      if (is_sound(word)) highest = std::max(highest, unpack_revocation(word).life);
    }
  }
  return highest;
}

// A damaged request has shut out every life of its seat. So it is replaced only by one that ends them all
// too, and that is above every revocation which has been reported. If the completion is damaged as well, the
// seat goes as far past the lives of all `seats` as a restore would take it.
void replace_damaged_request(SeatControl& control, Revocation revocation,
                             std::span<const SeatControl> seats) {
  std::uint64_t damaged = control.requested;
  const std::uint64_t completed = control.completed;
  if (is_sound(damaged) || revocation.life < control.last_attached) return;
  if (!is_sound(completed)) {
    const Life highest = highest_sound_life(seats);
    if (std::ranges::none_of(seats, [](const SeatControl& seat) { return is_sound(seat.completed); })) return;
    revocation.life = std::max(revocation.life, past_lost_lives(std::max(highest, revocation.life)).life);
  } else if (revocation.life < unpack_revocation(completed).life) {
    return;
  }
  control.requested.compare_exchange_strong(damaged, pack(revocation));
}

}  // namespace

Costs MappedPool::costs() const { return costs_of(latency_of(spec().profile)); }

SeatControl& MappedPool::control_of(Seat seat) const {
  return is_office_seat(seat) ? office_controls(file_)[seat - office_seat(0)] : control_.seats[seat];
}

std::unique_ptr<Fabric> MappedPool::attach(Seat seat, Life life) {
  spec().require_seats(seat);
  if (lacks(seat)) return nullptr;
  SeatControl& control = control_of(seat);
  const WriteGate gate(control_.processors, control.requested, seat, life);
  upgrade();
  file_.admit(life, file_.read(control.requested).life);
  const auto presence = std::make_shared<const Presence>(file_.medium(), seat);
  // This back end notes no node, and the file beneath an overlay has others.
  const bool shown = presence->shown() && !file_.medium().on_an_overlay();
  if (!shown) raise(control.last_unshown, life);
  raise(control.last_attached, life);
  file_.require_no_server();
  return make_mapped_fabric({file_, control, seat, life, gate, false, presence}, spec().profile);
}

std::unique_ptr<Fabric> MappedPool::observe() {
  return make_mapped_fabric({file_, control_.seats.back(), kNoSeat, 0, std::nullopt, true}, Profile::free);
}

std::unique_ptr<Fabric> MappedPool::administer() {
  upgrade();
  return make_mapped_fabric({file_, control_.seats.back(), kNoSeat, 0, std::nullopt}, Profile::free);
}

// A revoker that dies here leaves nothing held. The next one does all three steps again.
void MappedPool::revoke(Seat seat, Revocation revocation) {
  spec().require_seats(seat);
  if (lacks(seat)) return;
  upgrade();
  SeatControl& control = control_of(seat);
  replace_damaged_request(control, revocation,
                          is_office_seat(seat) ? office_controls(file_) : control_.seats);
  // A damaged completion was no higher than a request that is read later, and all those lives are drained
  // anew.
  std::uint64_t found = control.completed;
  const Revocation requested = file_.advance(control.requested, revocation);
  const Life completed = is_sound(found) ? unpack_revocation(found).life : 0;
  if (completed >= requested.life) return;
  const bool must_beat = this_thread_beats() && revocation.cause != Cause::left;
  const Time deadline = must_beat ? system_platform().now() + kVisitPatience : kNever;
  const auto saw_a_switch = [&](unsigned processor) {
    return visitor_.saw_a_switch(processor, writer_word(seat, requested.life), deadline);
  };
  if (!drain_writers(control_.processors, seat, completed, requested.life, saw_a_switch) &&
      !is_deserted(seat, completed))
    return;
  if (!try_for(kPunchPatience, [&] { return !may_be_punching(file_, seat); })) return;
  if (!is_sound(found)) control.completed.compare_exchange_strong(found, pack(requested));
  file_.advance(control.completed, requested);
}

void MappedPool::read_revocations(Seat first, std::span<Revocation> into) {
  spec().require_seats(first, into.size());
  if (lacks(first)) return std::fill(into.begin(), into.end(), Revocation{});
  Stopwatch stopwatch;
  stopwatch.start();
  for (Seat seat = first; Revocation & revocation : into) {
    const SeatControl& control = control_of(seat++);
    revocation = file_.read(control.completed);
    if (file_.read(control.requested).life < revocation.life) file_.fail_damaged();
  }
  stopwatch.spin_until(revocation_read_cost(spec().profile, into.size()));
}

std::string MappedPool::revocation_obstacle(Seat seat) {
  spec().require_seats(seat);
  if (lacks(seat)) return {};
  const Life requested = file_.read(control_of(seat).requested).life;
  if (file_.read(control_of(seat).completed).life >= requested) return {};
  if (may_be_punching(file_, seat)) return text("life ", requested, " is still giving back space");
  return text("life ", requested,
              " may be in the middle of a store: its revoker stopped, or is not allowed on ",
              "the processor that the life last ran on, which is busy");
}

void MappedPool::require_sound_revocations() {
  std::vector<Revocation> revocations(spec().seats);
  read_revocations(0, revocations);
  revocations.resize(kOfficeSeatsOfAStripe);
  for (std::uint32_t stripe = 0; stripe < spec().stripes; ++stripe)
    read_revocations(office_seat(stripe), revocations);
}

// Every seat goes on from the highest life of any, which covers one whose words are damaged.
void MappedPool::end_every_life() {
  upgrade();
  control_.vacate_processors();
  const std::array groups{control_.seats, office_controls(file_)};
  Life highest = 0;
  for (const std::span<SeatControl> seats : groups) highest = std::max(highest, highest_sound_life(seats));
  for (const std::span<SeatControl> seats : groups) {
    for (SeatControl& seat : seats) seat.completed = seat.requested = pack(past_lost_lives(highest));
  }
}

HazardCounts MappedPool::hazard_counts() const {
  HazardCounts counts{};
  for (const SeatControl& seat : control_.seats.first(spec().seats)) {
    for (std::size_t hazard = 0; hazard < counts.size(); ++hazard) counts[hazard] += seat.hazards[hazard];
  }
  return counts;
}

// Whether every process that attached a later life has let go of it. Those of labels 1 and 2 showed
// nothing.
bool MappedPool::is_deserted(Seat seat, Life completed) const {
  return read_label(file_.medium()).version >= 3 && !file_.medium().on_an_overlay() &&
         Presence::is_absent(file_.medium(), seat) && control_of(seat).last_unshown <= completed;
}

void MappedPool::upgrade() {
  file_.upgrade([&] { control_.add_checks(); });
}

}  // namespace fablock::detail
