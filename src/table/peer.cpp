#include "table/peer.hpp"

#include "fabric/access.hpp"
#include "membership/heartbeat.hpp"
#include "membership/join.hpp"
#include "membership/patience.hpp"
#include "reclaim/sweeper.hpp"
#include "region/header.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kRetryAfter{10};
constexpr std::chrono::milliseconds kRetryAfterRefusal{500};

bool may_pass(Errc code) {
  return code == Errc::no_seat || code == Errc::unavailable || code == Errc::timeout || code == Errc::revoked;
}

// The region has room for only so much of a name, so a long one ends in a hash of all of it.
std::string host_label(const std::string& host) {
  if (host.size() <= Occupant::kMaxHostLength) return host;
  return text(host.substr(0, Occupant::kMaxHostLength - 9), '~', std::hex,
              std::hash<std::string>{}(host) >> 32);
}

}  // namespace

Peer::Peer(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
           const OpenOptions& options)
    : platform_(platform),
      maker_(platform),
      pool_(std::move(pool)),
      protocol_(protocol),
      layout_(read_layout(*pool_->observe(), pool_->spec())),
      host_(host_label(options.host.empty() ? platform.host_name() : options.host)),
      rejoin_(options.rejoin),
      join_by_(Deadline(options.join_timeout).from(platform.now() + 2 * layout_.geometry().dead_after)) {
  if (layout_.geometry().spare_lines != protocol.spare_lines(layout_.seats())) {
    fail(Errc::bad_region, "the region was formatted for another lock protocol");
  }
}

std::shared_ptr<Peer> Peer::join(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
                                 const OpenOptions& options) {
  std::shared_ptr<Peer> peer = Maker(platform).own(new Peer(platform, std::move(pool), protocol, options));
  peer->keeper_ = platform.start_thread("fablock-beat", [self = peer.get()] { self->keep(); });
  Result<std::shared_ptr<Tenure>> first = attempt([&] { return peer->tenure(peer->join_by_); });
  while (first.is(Errc::revoked) && options.rejoin)
    first = attempt([&] { return peer->tenure(peer->join_by_); });
  first.value();
  return peer;
}

Peer::~Peer() {
  leaving_ = true;
  wake_keeper_.raise();
  keeper_.reset();
}

Identity Peer::identity() {
  if (forked()) return identity_;
  const std::lock_guard lock(mutex_);
  return identity_;
}

std::shared_ptr<Tenure> Peer::tenure(Time deadline) {
  for (;;) {
    const std::uint32_t ticket = tenure_changed_.ticket();
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(untold_, std::nullopt)) {
        fail(Errc::revoked, "this peer was revoked and has lost its locks",
             rejoin_ ? "; it carries on as a new life" : "");
      }
      if (tenure_) return tenure_;
      if (failure_) throw Error(*failure_);
    }
    if (platform_.expired(deadline)) {
      fail(Errc::timeout,
           "the deadline passed while this peer was joining, which waits for every other peer to answer or "
           "be revoked");
    }
    tenure_changed_.wait(ticket, deadline);
  }
}

void Peer::report(const Tenure& tenure, const Error& error) {
  if (error.code() != Errc::revoked) return;
  {
    const std::lock_guard lock(mutex_);
    if (tenure_.get() == &tenure) tenure_.reset();
    if (untold_ && untold_->seat == tenure.member->seat && untold_->life == tenure.member->life)
      untold_.reset();
  }
  wake_keeper_.raise();
}

std::shared_ptr<OpenDomain> Peer::open(const DomainEntry& entry) {
  std::shared_ptr<OpenDomain> known;  // Outlives the mutex, since a life's fabric may go with it.
  const std::lock_guard lock(mutex_);
  known = domains_[entry.index].lock();
  if (known && known->entry().generation == entry.generation) return known;
  auto fresh = maker_.own(new OpenDomain(shared_from_this(), entry));
  domains_[entry.index] = fresh;
  return fresh;
}

void Peer::keep() {
  while (!leaving_) {
    const Result<> life = attempt([&] { live_one_life(); });
    if (life || (life.is(Errc::revoked) && rejoin_)) continue;
    // The first join fails where a rejoin would wait, since its caller is there to be told.
    const bool rejoining = rejoin_ && identity().life != 0;
    if (!rejoining || !wait_out(life.error())) return tell_callers(life.error());
  }
}

// Pauses before another try. False if no try can succeed.
bool Peer::wait_out(const Error& error) {
  // Calls fail while a word server refuses, but its right disk may come back.
  const bool refused = error.code() == Errc::refused && rejoin_;
  if (!refused && !may_pass(error.code())) return false;
  tell_callers(refused ? std::optional(error) : std::nullopt);
  pause(refused ? kRetryAfterRefusal : kRetryAfter);
  return true;
}

void Peer::live_one_life() {
  const Identity last = identity();
  const Seat first = last.life != 0 ? last.seat : static_cast<Seat>(platform_.random() % layout_.seats());
  const auto tenure = std::make_shared<Tenure>(
      take_seat({platform_, *pool_, layout_, host_}, first, [&] { return !leaving_; }), protocol_);
  const Result<> served = attempt([&] { serve(tenure); });
  if (!served) platform_.mark("peer.life_ended", tenure->member->seat);
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(tenure_, nullptr)) untold_ = identity_;
  }
  tenure->locks.shut();
  retire(*tenure->member, served && leaving_ ? Cause::left : Cause::link_lost);
  served.value();
}

// Returns when the peer leaves, and throws when the life ends any other way.
void Peer::serve(const std::shared_ptr<Tenure>& tenure) {
  Member& member = *tenure->member;
  member.fabric.expedite();
  Heartbeat heartbeat(member, wake_keeper_);
  std::optional<Admission> admission;
  std::optional<Sweeper> sweeper;
  for (;;) {
    const std::uint32_t ticket = wake_keeper_.ticket();
    if (leaving_) break;
    const Duration interval = beat_interval(layout_, *pool_);
    Time next_beat = platform_.now() + interval;
    if (heartbeat.beat() && !sweeper) {
      if (!admission) admission.emplace(member);
      if (admission->complete()) {
        sweeper.emplace(tenure->locks);
        offer_to_callers(tenure);
      } else {
        // At the others' own pace it would just miss somebody's second beat, and wait for a third.
        next_beat = platform_.now() + interval + interval / 8;
      }
    }
    wake_keeper_.wait(ticket, next_beat);
  }
  sweeper.reset();
  member.require_alive();
  const ScopedDeadline bounded(member.fabric, platform_.now() + patience::kDeparture);
  // A grant of this life's to one that has been swept already needs another sweep, so it leaves as if it
  // died.
  heartbeat.read_roster();
  LockTable& locks = tenure->locks;
  if (locks.handed_to_the_dead().empty() && !locks.owes_releases()) announce_departure(member);
}

void Peer::offer_to_callers(const std::shared_ptr<Tenure>& tenure) {
  {
    const std::lock_guard lock(mutex_);
    tenure_ = tenure;
    failure_.reset();
    identity_ = {tenure->member->seat, tenure->member->life};
  }
  tenure_changed_.raise();
}

// Others would revoke a silent life anyway, so a peer that is leaving does not insist.
void Peer::retire(const Member& member, Cause cause) {
  const auto revoked = [&] {
    pool_->revoke(member.seat, {member.life, member.seat, cause});
    return leaving_ || pool_->revoked_through(member.seat) >= member.life;
  };
  for (;;) {
    const Result<bool> done = attempt(revoked);
    if (leaving_ || (done ? *done : !wait_out(done.error()))) return;
    if (done) pause(beat_interval(layout_, *pool_));
  }
}

void Peer::tell_callers(std::optional<Error> failure) {
  {
    const std::lock_guard lock(mutex_);
    failure_ = std::move(failure);
  }
  tenure_changed_.raise();
}

void Peer::pause(Duration length) {
  const std::uint32_t ticket = wake_keeper_.ticket();
  if (!leaving_) wake_keeper_.wait(ticket, platform_.now() + length);
}

}  // namespace fablock::detail
