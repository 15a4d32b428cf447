#include "table/peer.hpp"

#include "fabric/access.hpp"
#include "fabric/order.hpp"
#include "fabric/remap.hpp"
#include "membership/join.hpp"
#include "membership/patience.hpp"
#include "migrate/migrate.hpp"
#include "platform/memory.hpp"
#include "reclaim/sweeper.hpp"
#include "region/header.hpp"
#include "table/fence.hpp"
#include "table/in_the_way.hpp"
#include "table/link_watch.hpp"
#include "table/open_domain.hpp"
#include "table/scribe.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kLeastTimeToJoin{250};
constexpr int kRoundTripsToJoin = 32;
constexpr std::chrono::milliseconds kLongestRoundTrip{500};  // A longer one was a stall.
constexpr std::chrono::milliseconds kFirstRetry{10}, kLongestRetry{160};
constexpr std::chrono::milliseconds kRetryAfterRefusal{500};
constexpr std::chrono::seconds kLongestLoan{2};

bool may_pass(Errc code) {
  return code == Errc::no_seat || code == Errc::unavailable || code == Errc::timeout || code == Errc::revoked;
}

std::chrono::milliseconds checked_lease(std::chrono::milliseconds lease) {
  if (lease < lease.zero() || lease > kLongestLease) {
    fail(Errc::invalid_argument, "the lease in milliseconds must be from 0 to ", kLongestLease.count(),
         ", not ", lease.count());
  }
  return lease;
}

// The caller's timeout is for waits, and so comes on top of what any join takes.
Time join_deadline(Platform& platform, const Pool& pool, const Layout& layout, Deadline timeout) {
  const Costs costs = pool.costs();
  const Duration travel =
      costs.network ? kRoundTripsToJoin * std::min<Duration>(costs.access, kLongestRoundTrip) : Duration{};
  return timeout.from(platform.now() + 2 * layout.geometry().dead_after +
                      std::max<Duration>(kLeastTimeToJoin, travel));
}

}  // namespace

Peer::Peer(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
           const OpenOptions& options, Settled settled)
    : chores(platform),
      timekeeping(platform, *this),
      platform_(platform),
      maker_(platform),
      present_pool_(std::move(pool)),
      pool_(present_pool_),
      options_(options),
      protocol_(protocol),
      settled_(std::move(settled)),
      lease_(checked_lease(options.lease)),
      host_(host_label(options.host.empty() ? platform.host_name() : options.host)),
      layout_(current_layout(options.join_timeout)),
      rejoin_(options.rejoin),
      join_by_(join_deadline(platform, *pool_, layout_, options.join_timeout)),
      process_guards_(ProcessGuards::of(platform, layout_.geometry().table_id)),
      between_tries_(kFirstRetry) {
  if (layout_.geometry().spare_lines != protocol.spare_lines(layout_.seats())) {
    fail(Errc::bad_region, "the region was formatted for another lock protocol");
  }
}

std::shared_ptr<Peer> Peer::join(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
                                 const OpenOptions& options, Settled settled, bool is_tool) {
  std::shared_ptr<Peer> peer =
      Maker(platform).own(new Peer(platform, std::move(pool), protocol, options, std::move(settled)));
  std::shared_ptr<Peer> handle(peer.get(), [peer](Peer* /*closed*/) mutable {
    const NoCancel no_cancel;
    if (!peer->forked() && peer->on_close) peer->on_close();
    if (!peer->forked()) peer->timekeeping.close();
    if (!peer->forked()) peer->chores.close();
    if (!peer->forked()) peer->take_last_look();
    peer.reset();
  });
  peer->handle_ = handle;
  peer->is_tool_ = is_tool;
  peer->keeper_ = platform.start_thread("fablock-beat", [self = peer.get()] { self->keep(); });
  Result<std::shared_ptr<Tenure>> first = attempt([&] { return peer->tenure(peer->join_by_); });
  while (first.is(Errc::revoked) && options.rejoin)
    first = attempt([&] { return peer->tenure(peer->join_by_); });
  if (first.is(Errc::timeout)) {
    peer->stop_keeper();
    if (peer->last_setback_) fail(Errc::timeout, first.error().what(), ": ", peer->last_setback_->what());
  }
  first.value();
  note_work_with_no_guard(*peer);
  return handle;
}

Layout Peer::current_layout(Deadline timeout) {
  const Time deadline = timeout.from(platform_.now());
  const auto read = [&] { return read_header(*pool_->observe(), pool_->spec()); };
  Result<Header> found = attempt(read);
  for (Backoff backoff(kFirstRetry); found.is(Errc::unavailable) && !platform_.expired(deadline);
       found = attempt(read))
    platform_.sleep_until(platform_.now() + backoff.next(platform_, kLongestRetry));
  const Header header = found.value();
  if (header.format != Format::current) {
    migrate(platform_, *pool_, {.process = platform_.process(), .host = host_}, lease_,
            join_deadline(platform_, *pool_, header.layout, timeout));
  }
  return header.layout;
}

Peer::~Peer() {
  outwait_borrowers();
  stop_keeper();
}

// Another peer may be committing in this one's life, for a guard that has just been unlocked.
void Peer::outwait_borrowers() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<LifeGuards> life = tenure_ ? tenure_->guards : nullptr;
  lock.unlock();
  if (!life || !life->is_lent()) return;
  const Time until = platform_.now() + kLongestLoan;
  while (life->is_lent() && platform_.now() < until)
    platform_.sleep_until(platform_.now() + kBetweenLooksAtAnUnlock);
}

void Peer::stop_keeper() {
  leaving_ = true;
  wake_keeper_.raise();
  keeper_.reset();
}

// On the closing thread, since this life must go on beating meanwhile.
void Peer::take_last_look() {
  if (const std::shared_ptr<Tenure> tenure = present_tenure()) look_at_peers_in_the_way(tenure->locks);
}

bool Peer::abandon() {
  abandoned_ = true;
  stop_keeper();
  const Result<Life> revoked = attempt([&] { return pool_->revoked_through(identity().seat); });
  return revoked && *revoked >= identity().life;
}

Identity Peer::identity() {
  if (forked()) return identity_;
  const std::lock_guard lock(mutex_);
  return identity_;
}

std::shared_ptr<Tenure> Peer::present_tenure() const {
  const std::lock_guard lock(mutex_);
  return tenure_;
}

std::shared_ptr<Tenure> Peer::await_tenure(Time deadline, bool tells) {
  for (;;) {
    const std::uint32_t ticket = tenure_changed_.ticket();
    {
      std::unique_lock lock(mutex_);
      // The keeper would find that out only at its next try.
      if (failure_ && failure_->code() == Errc::bad_region && rejoin_ && identity_.life != 0 && !leaving_ &&
          pool_->has_its_path_back()) {
        failure_.reset();
        wake_keeper_.raise();
      }
      if (std::exchange(untold_, std::nullopt) && tells) {
        constexpr std::string_view kLost = "this peer was revoked and has lost its locks";
        // A full disk only delays the next life.
        if (rejoin_ && failure_ && !failure_->transient() && failure_->code() != Errc::no_space)
          throw Error(Errc::revoked, text(kLost, ", and cannot rejoin: ", failure_->what()), false);
        throw Error(Errc::revoked, text(kLost, rejoin_ ? "; it rejoins as a new life if it can" : ""),
                    rejoin_);
      }
      if (std::shared_ptr<Tenure> present = tenure_) {
        const bool renewed = std::exchange(bound_to_ended_lives_, false);
        lock.unlock();
        if (renewed) unbind_ended_lives(*present);
        return present;
      }
      if (failure_) throw Error(*failure_);
    }
    if (platform_.expired(deadline)) fail(Errc::timeout, "the deadline passed while this peer was joining");
    tenure_changed_.wait(ticket, deadline);
  }
}

// What a call leaves on its way is ahead of the releases of its own locks. So once the caller has no other,
// and the life no guard, nothing that it does next needs to wait for that.
void Peer::end_order(bool independent) const {
  bool& loose_ends = has_loose_ends(platform_);
  if (!loose_ends || forked()) return;
  const std::shared_ptr<Tenure> present = present_tenure();
  const bool has_guards = !independent && present && present->guards->any_held();
  if (has_guards) present->guards->leftovers.note_writes(present->member->fabric);
  if (has_guards || LockTable::thread_holds_any(platform_)) return;
  loose_ends = false;
  if (present) present->member->fabric.follow(0);
}

// Or each domain that is not used again would keep a whole life. It takes a caller's thread, since the last
// owner of this peer may go with them.
void Peer::unbind_ended_lives(const Tenure& present) {
  tenure_copies_.drop_all_but(present);
  for (const std::shared_ptr<OpenDomain>& domain : domains.all()) domain->unbind_unless(present);
}

void Peer::report(const Tenure& tenure, const Error& error) {
  if (error.code() == Errc::corrupt) {
    // A read that a revocation overtook may have seen the next owner's writes.
    const Result<> lasted = attempt([&] {
      const UnlessSilent briefly(platform_, tenure.member->fabric);
      tenure.member->fabric.complete();
    });
    if (lasted.is(Errc::revoked)) report(tenure, lasted.error()), lasted.value();
  }
  if (error.code() != Errc::revoked) return;
  tenure.member->over = true;
  tenure.guards->note_end();
  {
    const std::lock_guard lock(mutex_);
    if (tenure_.get() == &tenure) tenure_.reset();
    if (untold_ && untold_->seat == tenure.member->seat && untold_->life == tenure.member->life)
      untold_.reset();
  }
  wake_keeper_.raise();
}

std::shared_ptr<OpenDomain> Peer::open(const DomainEntry& entry) {
  struct Handle {
    std::shared_ptr<Peer> table;
    std::shared_ptr<OpenDomain> domain;

    ~Handle() {
      if (!table || !domain || table->forked()) return;
      if (DomainUser* const user = table->domain_user) user->keep_while_needed(domain);
    }
  };
  const auto handle = std::make_shared<Handle>();
  handle->table = handle_.lock();
  handle->domain = domains.find_or_make(*this, entry);
  handle->domain->latest().note(entry.extent);
  return {handle, handle->domain.get()};
}

void Peer::keep() {
  while (!leaving_) {
    const Result<> life = attempt_in_memory([&] { live_one_life(); });
    // A life that no caller has seen is simply replaced.
    if (life || (life.is(Errc::revoked) && (rejoin_ || identity().life == 0))) continue;
    // A first join fails where a rejoin would wait, since its caller is there to be told. Only a step that
    // got no answer is tried again, until that caller's own deadline.
    const bool joined = identity().life != 0;
    const bool unanswered = life.is(Errc::timeout) || life.is(Errc::unavailable);
    last_setback_ = life.error();
    const bool goes_on = joined ? rejoin_ : unanswered && platform_.now() < join_by_;
    if (goes_on && wait_out(life.error())) continue;
    // A table that has stopped trying never works again, but an open may be repeated.
    return tell_callers(Error(life.error().code(), life.error().what(), !joined && life.error().transient()));
  }
}

// Pauses before another try. False if no try can succeed.
bool Peer::wait_out(const Error& error) {
  // Calls fail while a word server or the kernel refuses, but the right disk, a descriptor or room may come.
  // So may the link or the name by which the file was opened.
  const Errc code = error.code();
  const bool refused = rejoin_ && (code == Errc::refused || code == Errc::system || code == Errc::no_space ||
                                   present_pool_->awaits_its_path());
  if (!refused && !may_pass(code)) return false;
  tell_callers(refused ? std::optional(error) : std::nullopt);
  pause(refused ? with_jitter(platform_, kRetryAfterRefusal) : between_tries_.next(platform_, kLongestRetry));
  return true;
}

void Peer::renew_pool() {
  if (std::shared_ptr<Pool> fresh = remap_if_lost(*present_pool_, options_)) present_pool_ = std::move(fresh);
}

void Peer::live_one_life() {
  renew_pool();
  if (present_pool_->has_its_path_back()) {
    tell_callers(std::nullopt);
    present_pool_->resume();
  }
  const Identity last = identity();
  const Seat first = last.life != 0 ? last.seat : static_cast<Seat>(platform_.random() % layout_.seats());
  const Occupant me{.process = platform_.process(), .host = host_, .lifeline = platform_.lifeline()};
  Assistant assistant(platform_);  // It starts before anybody can miss a beat, and ends after.
  const auto tenure = std::make_shared<Tenure>(present_pool_,
                                               take_seat({.platform = platform_,
                                                          .pool = *present_pool_,
                                                          .layout = layout_,
                                                          .who = me,
                                                          .lease = lease_,
                                                          .is_tool = is_tool_},
                                                         first, [&] { return !leaving_; }),
                                               protocol_);
  between_tries_.reset();
  const Result<> served = attempt_in_memory([&] {
    tenure->guards = LifeGuards::make(*this, tenure);
    serve(tenure, me, assistant);
  });
  if (tenure->guards) tenure->guards->note_end();
  if (!served) platform_.mark("peer.life_ended", tenure->member->seat);
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(tenure_, nullptr)) untold_ = identity_;
  }
  tenure->locks.shut();
  tenure->losses.give({Errc::revoked, "this peer was revoked and has lost its locks", false});
  retire(*tenure->member, served && leaving_ ? Cause::left : Cause::link_lost);
  served.value();
}

// Returns when the peer leaves, and throws when the life ends any other way.
void Peer::serve(const std::shared_ptr<Tenure>& tenure, const Occupant& me, Assistant& assistant) {
  Member& member = *tenure->member;
  member.fabric.expedite();
  Heartbeat heartbeat(member, me, wake_keeper_, assistant);
  std::optional<Scribe> scribe(std::in_place, member, tally, tally_written_);
  std::optional<Sweeper> sweeper;
  const Assistant::Scope uses_those(assistant);
  const auto beat = [&] { beat_until_leaving(tenure, heartbeat, assistant, scribe, sweeper); };
  if (pool_->costs().network) {
    const LinkWatch links(*tenure);
    platform_.run_beside_sockets(beat);
  } else {
    beat();
  }
  leave(*tenure);
}

void Peer::beat_until_leaving(const std::shared_ptr<Tenure>& tenure, Heartbeat& heartbeat,
                              Assistant& assistant, std::optional<Scribe>& scribe,
                              std::optional<Sweeper>& sweeper) {
  Member& member = *tenure->member;
  const auto begin_service = [this, &tenure, &sweeper] {
    sweeper.emplace(tenure->locks, [this, tenure](Member& marker, Seat seat, Life life) {
      const bool settled = !settled_ || settled_(marker, seat, life);
      if (settled) chores.inherit(*this, tenure);
      return settled;
    });
    offer_to_callers(tenure);
  };
  const auto beat = [&] { return fork_grace_.around([&](auto grace) { return heartbeat.beat(grace); }); };
  const Time noticed = platform_.now() + member.notice();
  member.fabric.expedite();
  bool answered = false, in_service = false;
  Time next_beat = kNever;
  for (std::uint32_t ticket = wake_keeper_.ticket(); !leaving_; ticket = wake_keeper_.ticket()) {
    assistant.require_no_failure();
    const Time began = platform_.now();
    answered = beat();
    if (answered) scribe->look(assistant);
    if (in_service && member.hush.region_has_retention && !timekeeping.has_started())
      assistant.post([this] { timekeeping.start(); });
    if (lacks_a_thread && lacks_a_thread.exchange(false)) assistant.post(start_again);
    next_beat = began + heartbeat.interval();
    if (answered && !in_service) {
      in_service = platform_.now() >= noticed || member.roster.live_count() == 1;
      if (in_service) assistant.post(begin_service);
      if (!in_service) next_beat = std::min(next_beat, noticed);
    }
    // A holder that a beat pushed off a crowded core would stay off it for a whole slice.
    const auto wait = [&] { heartbeat.wait_until(ticket, next_beat); };
    member.yield_policy.crowded() ? platform_.wait_politely(wait) : wait();
  }
  // It beats on while those end, since on `direct` even a peer that is closing is killed for its silence.
  assistant.post([&] {
    sweeper.reset();
    scribe.reset();
  });
  while (!assistant.wait_until_idle(answered ? next_beat : kNever)) {
    answered = beat();
    next_beat = platform_.now() + heartbeat.interval();
  }
}

// Marking itself spares the others a sweep. A life that may not leaves as if it had died.
void Peer::leave(Tenure& tenure) {
  Member& member = *tenure.member;
  member.require_alive();
  const ScopedDeadline bounded(member.fabric, platform_.now() + patience::kDeparture);
  member.read_roster();
  tenure.guards->note_end();
  // The mark speaks for the seat's earlier lives too, and a grant to a life that has been swept needs another
  // sweep.
  if (member.roster.state(member.seat).needs_sweep() || !tenure.locks.handed_to_the_dead().empty() ||
      tenure.locks.owes_releases() || member.repair_lives.in_doubt() || chores.any_dropped() || abandoned_ ||
      tenure.guards->is_lent()) {
    return;
  }
  if (mark_swept(member, member.seat, member.life, settled_))
    ring_roster_bell(platform_, member.fabric, News::routine);
}

void Peer::offer_to_callers(const std::shared_ptr<Tenure>& tenure) {
  {
    const std::lock_guard lock(mutex_);
    tenure_ = tenure;
    failure_.reset();
    bound_to_ended_lives_ = identity_.life != 0;
    identity_ = {tenure->member->seat, tenure->member->life};
  }
  tenure_changed_.raise();
}

// Others would revoke a silent life anyway, so a peer that is leaving does not insist.
void Peer::retire(const Member& member, Cause cause) {
  const auto revoked = [&] {
    renew_pool();
    present_pool_->revoke(member.seat, {member.life, member.seat, cause});
    return leaving_ || present_pool_->revoked_through(member.seat) >= member.life;
  };
  for (;;) {
    const Result<bool> done = attempt(revoked);
    if (leaving_ || (done ? *done : !wait_out(done.error()))) return;
    if (done) pause(beat_interval(member.lease));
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
