#include "table/open_domain.hpp"

#include <limits>

#include "catalogue/clock_floor.hpp"
#include "catalogue/offices.hpp"
#include "fabric/access.hpp"
#include "lock/office/term_heartbeat.hpp"
#include "table/holder.hpp"
#include "table/late_release.hpp"
#include "table/silent_stripes.hpp"

namespace fablock::detail {

Holding::Holding(std::shared_ptr<Peer> peer, std::shared_ptr<Tenure> tenure, DomainEntry entry,
                 std::weak_ptr<LatestEntry> latest)
    : on_disk(LostCommits::can_happen(tenure->member->pool)),
      peer_(std::move(peer)),
      tenure_(std::move(tenure)),
      latest_(std::move(latest)),
      entry_(std::move(entry)),
      local_(tenure_->locks.open(entry_.index)) {
  const Record record = read_record(fabric(), tenure_->member->layout, entry_.index);
  existed_at_ = record.epoch;
  blank_.request();  // So that a column's first row need not wait for it.
  request_line(fabric(), head_line(tenure_->member->layout, entry_.index));
  request_clock_floor(tenure_->locks);
  if (!find_extent()) fail_deleted();
  blank_.load(record.holder_epoch());
  head_at_open = load_line(fabric(), head_line(tenure_->member->layout, entry_.index));
  head_is_current_in = record.holder_epoch();
  note_annex(head_at_open);
  adopt_clock_floor(tenure_->locks);
  // A read of an unused domain would take a page of memory, so there the file system is asked first.
  const AddressRange start{entry_.extent.address, entry_.extent.address + kLineBytes};
  const auto was_written = [&] { return tenure_->member->pool.next_written(start).begin < start.end; };
  if (tail_of(record.cargo) != entry_.origin || (on_disk && entry_.extent.size != 0 && was_written()))
    first_sound_epoch_ = lost_commits().first_sound_epoch(record);
}

bool Holding::acquire(Time deadline, Purpose purpose) {
  return visit({.deadline = deadline, .purpose = purpose}).grant.has_value();
}

Visit Holding::visit(const Call& call) {
  for (;;) {
    Visit visit = visit_unless_deleted(call);
    kept_by_office.store(visit.kept_by_office, std::memory_order_relaxed);
    if (!visit.grant || keep(Hold(local_, *visit.grant), call.deadline)) return visit;
    visit.grant.reset();
    if (!outwait_silent_catalogue(*tenure_->member, call.deadline, call.cancel)) return visit;
  }
}

// A later domain may have this one's lock, and keep it for good. Another thread may own this object
// meanwhile, and change its extent.
Visit Holding::visit_unless_deleted(Call call) {
  if (gone) fail_deleted();
  call.stamps = {entry_.stamp(), entry_.growing_stamp()};
  call.owners_lines = &owners_lines;
  const Visit first = tenure_->locks.visit(local_, call);
  if (!first.record || !call.is_stranger(*first.record)) return first;
  const Result<bool> deleted = attempt([&] {
    const ScopedDeadline bounded(fabric(), call.deadline);
    return is_deleted(fabric(), tenure_->member->layout, entry_);
  });
  if (deleted.is(Errc::timeout)) return first;
  if (*deleted) fail_deleted();
  call.stamps.reset();
  return tenure_->locks.visit(local_, call);
}

// False if it has given the lock back, because a silent server cannot say whether the domain exists.
bool Holding::keep_if_it_exists(Hold& hold, Time deadline) {
  const Grant grant = hold.grant();
  const Result<bool> alive = attempt([&] { return exists(grant, deadline); });
  if (!alive || !*alive) {
    hold.release_by(grant, deadline);
    if (alive.is(Errc::timeout)) return false;
    alive.value();
    fail_deleted();
  }
  return true;
}

bool Holding::keep(Hold hold, Time deadline) {
  const Grant grant = hold.grant();
  const bool has_owners_lines = std::exchange(owners_lines.found_in, 0) == grant.epoch;
  if (!keep_if_it_exists(hold, deadline)) return false;
  if (record_went_back(grant)) condemn_record(hold);
  shared_ = grant.epoch > std::exchange(existed_at_, grant.epoch) + 1;
  // A dead writer's phase would keep readers with no lock out for the whole of this hold.
  if (phase_of(grant.cargo) == Phase::writing && !may_await_a_row(grant.cargo))
    hold.post_commit(with_phase(grant.cargo, Phase::none));
  if (has_owners_lines) {
    head_at_open = owners_lines.found[0];
    head_is_current_in = owners_lines.found_in = grant.epoch;
  }
  hushes_at_grant_.store(tenure_->member->hush.heard(), std::memory_order_relaxed);
  hold_.emplace(std::move(hold));
  return true;
}

// A read past the tail of a domain with no rows would take a page of memory for every unused one.
bool Holding::record_went_back(const Grant& grant) {
  const Epoch entered_in = grant.skipped_from != 0 ? grant.skipped_from : grant.epoch;
  if (entered_in < first_sound_epoch_) return true;
  if (!on_disk) return false;
  first_sound_epoch_ = grant.epoch + 1;
  const std::uint64_t tail = tail_of(grant.cargo);
  if (tail == entry_.origin) return false;
  if (lost_commits().has_rows_past(tail, 0)) return lost_commits().has_rows_past(tail, entered_in);
  nothing_past_tail_in = grant.epoch;
  return false;
}

LostCommits Holding::lost_commits() const {
  return {fabric(), tenure_->member->layout, entry_, tenure_->member->pool};
}

// Each refusal spends an epoch, so enough of them would hide the loss. So the record gets a stamp that is not
// this domain's, which every later grant reports as damage, until a restore finds the rows.
void Holding::condemn_record(Hold& hold) const {
  hold.commit({hold.grant().cargo.value, entry_.foreign_stamp()});
  throw lost_commits().error();
}

// The stamp tells, unless a deleter was cut short before changing it or it has had enough epochs to come full
// circle. A column may stay dirty for good, but its next row ends Cargo::kCutShort.
bool Holding::exists(const Grant& grant, Time deadline) {
  const bool cut_short = grant.dirty && (grant.cargo.value & Cargo::kCutShort) != 0;
  const bool warned = grant.cargo.stamp != entry_.stamp() || grant.epoch - existed_at_ >= kEpochsTrusted;
  if (!warned && !cut_short) return true;
  const ScopedDeadline bounded(fabric(), deadline);
  const Layout& layout = tenure_->member->layout;
  const Address head = head_line(layout, entry_.index);
  if (warned) request_line(fabric(), head);
  if (layout.stripe_of(entry_.index) == 0) {
    if (!find_extent()) return false;
  } else if (cut_short || grant.cargo.stamp != entry_.stamp() || !find_extent_in_own_stripe()) {
    const UnlessSilent briefly(peer_->platform(), fabric());
    if (!find_extent()) return false;
  }
  if (warned) note_annex(load_line(fabric(), head));
  if (!entry_.owns(grant.cargo))
    fail(Errc::corrupt, "the record of domain '", entry_.name, "' belongs to another domain");
  return true;
}

void Holding::note_annex(const Line& head) {
  kept_lines = may_have_annex(head) ? 0 : kNoLimit;
  Member& member = *tenure_->member;
  if (!member.pool.costs().network) return;
  owners_lines.addresses[0] = head_line(member.layout, entry_.index);
  if (kept_lines == kNoLimit || owners_lines.addresses[1] != 0) return;
  const auto space =
      attempt([&] { return member.office_spaces.on(fabric(), member.layout.stripe_of(entry_.index)); });
  if (space.is(Errc::corrupt) || !space.value()) return;
  owners_lines.addresses[1] = retention_part_of(annex_extent(member.layout, *space, entry_.index)).address;
}

bool Holding::find_extent() {
  const std::optional<Extent> extent = current_extent(fabric(), tenure_->member->layout, entry_);
  if (extent) note_extent(*extent);
  return extent.has_value();
}

// The next domain at this index replaces the copy, long before a stamp can come full circle. A growth takes
// the copy out before it commits. False if there is none, which proves nothing.
bool Holding::find_extent_in_own_stripe() {
  const Layout& layout = tenure_->member->layout;
  const std::optional<DomainEntry> copy = decode_extent_copy(
      layout, entry_.index, entry_.generation, read_line(fabric(), delivery_line(layout, entry_.index)));
  if (copy) note_extent(copy->extent);
  return copy.has_value();
}

void Holding::note_extent(const Extent& extent) {
  if (extent == entry_.extent) return;
  entry_.extent = extent;
  if (const auto latest = latest_.lock()) latest->note(extent);
}

// Damage can turn a record back by one write if its writer has just died, so there are two.
void Holding::warn_of_growth() {
  for (int write = 0; write < 2; ++write) hold_->commit({hold_->grant().cargo.value, entry_.growing_stamp()});
}

// In a column, Phase::writing tells the repair where to look: see column/promise.hpp.
bool Holding::may_await_a_row(const Cargo& cargo) const {
  return tail_of(cargo) != entry_.origin && (cargo.value & Cargo::kCutShort) != 0;
}

void Holding::fail_deleted() const { fail(Errc::deleted, "domain '", entry_.name, "' was deleted"); }

// An idle acquire leaves the record free, so it must be written even if it has the phase already.
void Holding::begin_writing() {
  const Grant& grant = hold_->grant();
  if (std::exchange(writing_in, grant.epoch) == grant.epoch) return;
  const bool unfinished = phase_of(grant.cargo) != Phase::none;
  hold_->post_commit(unfinished ? grant.cargo : with_phase(grant.cargo, Phase::writing));
}

Grant Holding::as_left(Grant outcome) const {
  if (phase_of(outcome.cargo) == Phase::writing && !may_await_a_row(outcome.cargo))
    outcome.cargo = with_phase(outcome.cargo, Phase::none);
  if (outcome.cargo.stamp == entry_.growing_stamp()) {
    // From here on the epoch sends the others to the catalogue.
    outcome.cargo.stamp = entry_.stamp();
    outcome.epoch += 2 * kEpochsTrusted;
  }
  if (hold_->grant().dirty && !outcome.dirty && repaired_in != hold_->grant().epoch)
    outcome.cargo.value |= Cargo::kCutShort;
  return outcome;
}

void Holding::release(Grant outcome) {
  if (tie_) return put_off_release(as_left(outcome));
  // It must not queue again while it has other locks.
  if (chore && !hold_->is_only_one()) finish_chore(outcome.cargo);
  Chore rest = std::exchange(chore, nullptr);
  outcome = as_left(outcome);
  take_hold().release(outcome);
  if (rest && work_in_turns(rest)) do_later(std::move(rest));
}

void Holding::do_later(Chore rest) {
  peer_->chores.adopt(
      [self = shared_from_this(), rest = std::move(rest)]() mutable { return self->work_in_turns(rest); });
}

// Submitters only look at a held domain, and do not ring. So on a shared one it also stops unasked.
void Holding::work_until_wanted(Time not_before) {
  constexpr std::chrono::microseconds kLongestTurn{20};
  const Time not_after = peer_->platform().now() + kLongestTurn;
  for (Chore step = std::exchange(chore, nullptr); step(*this);) {
    const Time now = peer_->platform().now();
    if (now < not_before) continue;
    hold_->request_bell();
    fabric().fence();
    if ((!shared_ || now < not_after) && !hold_->wanted_locally() && !hold_->wanted()) continue;
    chore = std::move(step);
    return;
  }
}

// The chore must see what this hold has added. If it fails, so will the release.
void Holding::finish_chore(Cargo cargo) {
  std::ignore = attempt([&] {
    hold_->post_commit(cargo);
    work_until_wanted(kNever);
  });
}

// The release has succeeded, so a failure here is not its caller's. After a long wait it does more, so that a
// slow queue cannot keep it for long.
bool Holding::work_in_turns(Chore& rest) {
  Platform& platform = peer_->platform();
  const OwnDeadline seen_through(fabric());
  const Result<> done = attempt([&] {
    for (Time asked = platform.now(); rest && acquire(asked + kChoresPatience); asked = platform.now()) {
      platform.mark("chore.turn", entry_.index);
      chore = std::move(rest);
      shared_ = true;
      std::ignore = attempt([&] { work_until_wanted(platform.now() + (platform.now() - asked) / 4); });
      rest = std::exchange(chore, nullptr);
      Hold hold = take_hold();
      hold.release(hold.grant());
    }
  });
  if (done.is(Errc::revoked)) tenure_->member->over = true;
  return done && rest;
}

void Holding::post_release(Grant outcome) {
  if (tie_) return put_off_release(as_left(outcome));
  if (chore) finish_chore(outcome.cargo);
  outcome = as_left(outcome);
  take_hold().post_release(outcome);
}

// Its guard has ended with tied work in doubt, or still under way.
void Holding::put_off_release(Grant outcome) {
  std::shared_ptr<Tie> tie = std::move(tie_);
  const bool is_only_slow = tie->is_only_slow();
  release_once_decided(*peer_, tenure_, std::move(tie), take_hold(), outcome);
  if (is_only_slow) return;
  fail(Errc::timeout, "the unlock waits for a tied commit that is in doubt: ", fabric().trouble());
}

void Holding::give_back(Time deadline) {
  if (tie_) return put_off_release(hold_->grant());
  Hold hold = take_hold();
  hold.release_by(hold.grant(), deadline);
}

// Before the release, since from then on this object is the next thread's.
Hold Holding::take_hold() {
  Hold hold = std::move(*hold_);
  hold_.reset();
  owners_lines.found_in = 0;
  chore = nullptr;
  return hold;
}

const std::shared_ptr<Tie>& Holding::tie() {
  if (!tie_) tie_ = std::make_shared<Tie>(*peer_, GuardId{tenure_->guards, 0, entry_.index, entry_.name});
  return tie_;
}

Notice& Holding::loss_notice() {
  if (!loss_notice_) loss_notice_ = tenure_->losses.add();
  return *loss_notice_;
}

bool Holding::end_loss_notice() {
  if (!loss_notice_) return false;
  const std::shared_ptr<Notice> notice = std::exchange(loss_notice_, nullptr);
  // A callback may be waiting for tied work.
  tie_ ? notice->withdraw([this] { tie_->cancel(*tenure_->member); }) : notice->withdraw();
  return notice->was_given();
}

void Holding::end_tie() {
  if (tie_ && tie_->close(*tenure_->member)) hold_->release_behind(std::exchange(tie_, nullptr)->behind());
}

// Unless a line is asked for, it would be the thread's last stripe, which may be out while this one is well.
void ask_for_access(const Member& member, DomainIndex domain) {
  if (member.pool.costs().network) request_line(member.fabric, member.layout.domain(domain).record());
  member.fabric.complete();
}

Domain in_life(const Domain& domain, std::shared_ptr<Tenure> borrowed) {
  if (!borrowed) return domain;
  const OpenDomain& own = *Access::open(domain);
  auto made = std::make_shared<OpenDomain>(own.peer_, *own.latest_.get());
  made->borrowed_ = std::move(borrowed);
  return Access::domain(std::move(made));
}

// A forked child abandons the life, for the reasons of Maker::own().
OpenDomain::~OpenDomain() {
  const NoCancel no_cancel;
  if (peer_->forked()) {
    std::construct_at(&holding_);
    std::construct_at(&readers_);
  } else {
    peer_->domains.forget(*this);
    holding_.reset();
    readers_.clear();
  }
}

void OpenDomain::note_gone() {
  const std::lock_guard lock(mutex());
  gone_ = true;
  if (holding_) holding_->gone = true;
  for (const std::shared_ptr<Holding>& reader : readers_) reader->gone = true;
}

std::shared_ptr<Holding> OpenDomain::make_holding(const std::shared_ptr<Tenure>& tenure, Time deadline) {
  const ScopedDeadline bounded(tenure->member->fabric, deadline);
  return std::make_shared<Holding>(peer_, tenure, *latest_.get(),
                                   std::shared_ptr<LatestEntry>(shared_from_this(), &latest_));
}

std::shared_ptr<Holding> OpenDomain::bind(const std::shared_ptr<Tenure>& tenure, Time deadline) {
  std::unique_lock lock(mutex());
  if (holding_ && &holding_->tenure() == tenure.get()) return holding_;
  lock.unlock();
  std::shared_ptr<Holding> fresh = make_holding(tenure, deadline);
  std::shared_ptr<Holding> old = fresh;  // Destroyed outside the mutex, since a life's fabric may go with it.
  lock.lock();
  fresh->gone = gone_;
  holding_.swap(old);
  lock.unlock();
  return fresh;
}

void OpenDomain::unbind_unless(const Tenure& present) {
  std::shared_ptr<Holding> old;  // Destroyed outside the mutex.
  std::vector<std::shared_ptr<Holding>> old_readers;
  const std::lock_guard lock(mutex());
  if (!readers_.empty() && &readers_.front()->tenure() != &present) readers_.swap(old_readers);
  if (holding_ && &holding_->tenure() != &present) holding_.swap(old);
}

std::shared_ptr<Holding> OpenDomain::acquire(Time deadline, Purpose purpose) {
  const std::shared_ptr<Tenure> tenure = borrowed_ ? borrowed_ : peer_->tenure(deadline);
  return peer_->during(*tenure, [&] {
    std::shared_ptr<Holding> holding = bind(tenure, deadline);
    if (!holding->acquire(deadline, purpose)) holding.reset();
    return holding;
  });
}

std::shared_ptr<Holding> OpenDomain::bound() {
  const std::lock_guard lock(mutex());
  return holding_;
}

Duration OpenDomain::time_to_make_way() {
  using namespace std::chrono_literals;
  const std::shared_ptr<Holding> holding = bound();
  if (!holding || !holding->kept_by_office) return {};
  // That is enough to revoke a steward that has died, and to stand in for it.
  return kLongestStewardGrace + std::clamp<Duration>(64 * peer_->pool().costs().access, 280ms, 1s);
}

std::string OpenDomain::not_granted() {
  const std::shared_ptr<Holding> holding = bound();
  const std::string trouble = holding ? holding->fabric().trouble() : "";
  return trouble.empty() ? text("domain '", entry().name, "' is held by another owner") : trouble;
}

Error OpenDomain::timed_out(std::string cause) {
  // A caller that has been stopped should not wait to hear who holds it.
  if (Error error = Interruption::explain({Errc::timeout, cause}); error.code() != Errc::timeout)
    return error;
  const std::shared_ptr<Holding> holding = bound();
  if (holding && holding->fabric().trouble().empty()) {
    const auto holder = attempt([&] { return name_holder(*holding->tenure().member, entry().index); });
    if (holder && !holder->empty()) cause += ": " + *holder;
  }
  peer_->tally.count_timeout();
  return {Errc::timeout, cause};
}

}  // namespace fablock::detail
