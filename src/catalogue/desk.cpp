#include "catalogue/desk.hpp"

#include "catalogue/offer_space.hpp"
#include "fabric/access.hpp"
#include "fabric/order.hpp"
#include "platform/interruption.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// A runner usually arrives within 10 round trips, and an owner answers within 5.
constexpr int kPatienceInRoundTrips = 32;
constexpr Duration kLeastPatience = 100ms;
// How long a request that has been taken is waited for past its deadline.
constexpr int kGraceInRoundTrips = 10;
constexpr Duration kLongestGrace = 200ms;
constexpr int kReadsForAWrite = 16;
constexpr Duration kLongestNap = 20ms;

}  // namespace

// One call's requests, one after another, until it has its answers or leaves.
class Desk::Wait {
 public:
  Wait(Desk& desk, std::span<Creation* const> creations, Time deadline)
      : desk_(desk), creations_(creations), deadline_(std::min(deadline, kFarOff)) {}

  bool run() {
    for (;;) {
      post_request();
      const Ending ending = follow_request();
      if (ending != Ending::ask_again) return ending == Ending::answered;
      if (platform_.expired(deadline_)) return false;
    }
  }

 private:
  enum class Ending { answered, take_the_lock, ask_again };

  // Each creation counts as begun from here on, until it is known that nothing has come of the request.
  void post_request() {
    ticket_ = platform_.random() | 1;
    fabric_.catch_up(kDeskDoor);
    const DeskRequest request{ticket_, desk_.member_.life, static_cast<std::uint32_t>(creations_.size())};
    const auto post_item = [&](std::uint32_t number) {
      const DeskItem item = lines_.encode_item(request, number, *creations_[number]);
      fabric_.store(lines_.item(seat_, number), std::as_bytes(std::span(item)));
      fabric_.flush(lines_.item(seat_, number), sizeof item);
    };
    fabric_.reserve(lines_.request(seat_), DeskLines::kFrontBytes);
    fabric_.reserve(lines_.answer(seat_, 0), request.names * kLineBytes);
    for (std::uint32_t i = 1; i < request.names; ++i) post_item(i);
    fabric_.fence();
    for (std::size_t i = 0; i < creations_.size(); ++i)
      had_begun_[i] = std::exchange(creations_[i]->begun, true);
    post_item(0);
    fabric_.fence();
    platform_.mark("desk.asked", seat_);
  }

  Ending follow_request() {
    const Time began = platform_.now();
    round_trip_ = Duration::max();
    poll();
    for (renew_patience(); !answered(); poll()) {
      if (std::exchange(known_runner_, runner_) != runner_ && !taken_) renew_patience();
      const bool late = platform_.expired(deadline_);
      const bool impatient = platform_.now() >= patient_since_ + patience();
      if (impatient && !late) platform_.mark("desk.out_of_patience", seat_);
      if (taken_ && late) return await_late_answers();
      if (taken_ && impatient) return Ending::ask_again;  // Its taker may have died.
      if (!taken_ && (late || impatient || (door_is_open_ && desk_.try_door()))) {
        if (!late) desk_.set_out();
        if (withdraw()) return Ending::take_the_lock;
        return late ? await_late_answers() : Ending::take_the_lock;
      }
      platform_.sleep_until(
          std::min(deadline_, platform_.now() + std::min((platform_.now() - began) / 16, kLongestNap)));
    }
    return accept_answers();
  }

  void renew_patience() {
    patient_since_ = platform_.now();
    known_runner_ = runner_;
  }

  // Waiters lose theirs at different times, so that the first one's setting out renews the others'.
  Duration patience() const {
    const Duration least = std::max(kPatienceInRoundTrips * round_trip_, kLeastPatience);
    return least + least * static_cast<int>(ticket_ >> 56) / 256;
  }

  // The door comes first, since an owner marks the requests before it opens that.
  void poll() {
    const Time began = platform_.now();
    for (const Address line : {kDeskDoor, kDeskRunner}) request_line(fabric_, line);
    fabric_.fence();
    request_line(fabric_, lines_.mark(seat_));
    fabric_.invalidate(lines_.answer(seat_, 0), answers_.size() * kLineBytes);
    fabric_.fence();
    door_is_open_ = load_word(fabric_, kDeskDoor) == 0;
    runner_ = load_word(fabric_, kDeskRunner);
    taken_ = load_word(fabric_, lines_.mark(seat_)) == ticket_;
    fabric_.load(lines_.answer(seat_, 0), std::as_writable_bytes(std::span(answers_)));
    // The first poll waits for a write, as a hold does. The later ones show if that was only a stall.
    round_trip_ = std::min(
        round_trip_, (platform_.now() - began) * (round_trip_ == Duration::max() ? 1 : kReadsForAWrite));
  }

  bool answered() const {
    DomainEntry unused;
    for (std::uint32_t i = 0; i < answers_.size(); ++i) {
      if (!lines_.decode_answer(ticket_, i, answers_[i], unused)) return false;
    }
    return true;
  }

  // False if an owner has taken the request (D1).
  bool withdraw() {
    write_line(fabric_, lines_.request(seat_), {});              // [desk-withdraws]
    taken_ = read_word(fabric_, lines_.mark(seat_)) == ticket_;  // [desk-reads-mark]
    platform_.mark(taken_ ? "desk.taken_already" : "desk.withdrawn", seat_);
    for (std::size_t i = 0; i < creations_.size() && !taken_; ++i) creations_[i]->begun = had_begun_[i];
    return !taken_;
  }

  Ending await_late_answers() {
    const Time until = platform_.now() + std::min(kGraceInRoundTrips * round_trip_, kLongestGrace);
    for (poll(); !answered(); poll()) {
      if (platform_.now() >= until)
        fail(Errc::timeout, "the catalogue's owner has not answered by the deadline");
    }
    return accept_answers();
  }

  Ending accept_answers() {
    Ending ending = Ending::answered;
    std::vector<Creation> settled;
    for (std::uint32_t i = 0; i < creations_.size(); ++i) {
      Creation& answer = settled.emplace_back(*creations_[i]);
      const DeskVerdict verdict = lines_.decode_answer(ticket_, i, answers_[i], answer.entry).value();
      answer.got_limits = verdict == DeskVerdict::made_with_limits;
      if (verdict == DeskVerdict::again || verdict == DeskVerdict::refused)
        creations_[i]->begun = had_begun_[i];
      if (verdict == DeskVerdict::again || verdict == DeskVerdict::in_doubt) ending = Ending::ask_again;
      if (verdict == DeskVerdict::refused && ending == Ending::answered) ending = Ending::take_the_lock;
    }
    if (ending != Ending::answered) return ending;
    platform_.mark("desk.answered", seat_);
    for (std::size_t i = 0; i < settled.size(); ++i) *creations_[i] = std::move(settled[i]);
    return ending;
  }

  Desk& desk_;
  const std::span<Creation* const> creations_;
  const Time deadline_;
  Platform& platform_ = desk_.member_.platform;
  Fabric& fabric_ = desk_.member_.fabric;
  const Seat seat_ = desk_.member_.seat;
  const DeskLines& lines_ = *desk_.lines();
  std::vector<bool> had_begun_ = std::vector<bool>(creations_.size());  // Before the present request.
  DeskTicket ticket_ = 0;
  Duration round_trip_{};
  Time patient_since_{};
  std::uint64_t known_runner_ = 0;

  // As the last poll found them.
  bool door_is_open_ = false;
  bool taken_ = false;
  std::uint64_t runner_ = 0;
  std::vector<Line> answers_ = std::vector<Line>(creations_.size());
};

bool Desk::look(Time deadline) {
  Fabric& fabric = member_.fabric;
  if (!member_.pool.costs().network || !DeskLines::fit(member_.layout)) return false;
  if (member_.platform.expired(std::min(deadline, kFarOff))) return false;
  const ScopedDeadline bounded(fabric, deadline);
  bool was_open = false;
  unordered_if_it_fails(fabric, [&] {
    if (!lines_) request_reserved(fabric, member_.layout, 0);
    was_open = try_door();
    if (was_open) set_out();
    if (lines_) return;
    const Result<Extent> reserved = attempt([&] { return load_reserved(fabric, member_.layout, 0); });
    if (!reserved.is(Errc::corrupt) && reserved->size != 0) lines_.emplace(member_.layout, *reserved);
  });
  return !was_open && lines_;
}

bool Desk::wait_for(std::span<Creation* const> creations, Time deadline) {
  if (creations.size() > lines()->capacity()) return false;
  const ScopedDeadline bounded(member_.fabric, deadline);
  // The desk lies among the data, where a full disk refuses what it would still take in the table.
  const Result<bool> answered = attempt([&] {
    bool done = false;
    unordered_if_it_fails(member_.fabric, [&] { done = Wait(*this, creations, deadline).run(); });
    return done;
  });
  return !answered.is(Errc::no_space) && answered.value();
}

// A server runs the read and the write together, so one creator finds the door open.
bool Desk::try_door() {
  const LateLine door = member_.fabric.read_later(kDeskDoor);
  running_as_ = 1;
  write_word(member_.fabric, kDeskDoor, 1);
  if (door().front() != 0) running_as_ = 0;
  return running_as_ != 0;
}

void Desk::set_out() {
  running_as_ = member_.platform.random() | 1;
  write_word(member_.fabric, kDeskRunner, running_as_);
}

// An older runner leaves the door shut, so that a queue of runners can only get shorter.
void Desk::arrive(std::uint64_t newest_runner) {
  if (running_as_ != 0 && std::exchange(running_as_, 0) == newest_runner)
    write_word(member_.fabric, kDeskDoor, 0);
}

// Nothing rests on this write, so the thread's next accesses do not wait for it.
void Desk::give_up_running() {
  if (std::exchange(running_as_, 0) == 0) return;
  std::ignore = attempt_in_memory([&] {
    Fabric& fabric = member_.fabric;
    const Stripes followed = fabric.followed();
    fabric.follow(0);
    write_word(fabric, kDeskDoor, 0);
    fabric.dispatch();
    fabric.follow(followed);
  });
}

}  // namespace fablock::detail
