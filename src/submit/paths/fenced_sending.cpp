#include "submit/paths/fenced_sending.hpp"

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "steward/sender_log.hpp"
#include "submit/pacing.hpp"

namespace fablock::detail {

void FencedSending::begin_packing(Tenure& tenure, Time now) {
  constexpr std::chrono::milliseconds kBriefHold{10};
  now_ = now;
  if (now >= aged_at_) old_guards_ = ageing_guards_;
  if (old_guards_ == ageing_guards_ && tenure.guards->next_number() != old_guards_) {
    ageing_guards_ = tenure.guards->next_number();
    aged_at_ = now + kBriefHold;
  }
  if (!tenure.member->in_a_crowd()) old_guards_ = ageing_guards_ = ~GuardNumber{0};
  if (declared_) sending_ = tenure.guards->leftovers.begin_sending();
  if (lender_ && !lender_->any_open()) lender_.reset();
  if (declared_ && lender_) lender_->leftovers.join_sending(sending_);  // [lender-waits]
}

std::shared_ptr<LifeGuards> FencedSending::name_lender(const Fence& fence, RunHeader& run) const {
  if (!lender_ || !fence.concerns_other_tables()) return nullptr;
  run.guards_seat = lenders_life_.seat;
  run.guards_life = lenders_life_.life;
  return lender_;
}

bool FencedSending::asks_to_wait(const Fence& fence, bool is_blocking) {
  if (!fence.has_guards() || !fence.may_be_sent()) return false;
  const bool is_narrow = fence.awaits_widening();
  if (is_narrow && now_ < next_widening_) return false;
  if (is_narrow) to_widen_ = fence;
  LifeGuards* const lender = fence.is_lent_only_by(lender_.get()) ? nullptr : fence.lender();
  if (lender != nullptr && now_ < next_lender_) return false;
  if (lender != nullptr) wanted_lender_ = lender->shared_from_this();
  if (declared_) return is_narrow || is_new(fence) || lender != nullptr;
  wanted_at_ = std::min(wanted_at_, now_);
  return !is_hopeless_ && !(is_slow_ && is_blocking);
}

void FencedSending::prepare(Tenure& tenure) {
  if (wanted_lender_) declare_for_lender(*tenure.member);
  if (!to_widen_ && (declared_ || wanted_at_ == kNever)) return;
  Member& member = *tenure.member;
  if (to_widen_) widen(member);
  if (!declared_ && wanted_at_ != kNever) declare(tenure, member.platform.now());
}

void FencedSending::declare(Tenure& tenure, Time now) {
  const Member& member = *tenure.member;
  const Duration a_look = pacing::look_for(member.pool.costs());
  bool has_no_place = false;
  if (!declarations_) {
    if (now < next_declaration_) return;
    const ScopedDeadline bounded(member.fabric, now + a_look);
    auto posted = attempt([&] { return declare_fenced_rows(tenure.locks); });  // [declares]
    if (!posted.is(Errc::timeout)) {
      declarations_ = std::move(posted).value();
      has_no_place = !declarations_;
    }
    now = member.platform.now();
  }
  declared_ = declarations_ && std::ranges::all_of(*declarations_, &BatchTicket::poll);
  is_slow_ = now - wanted_at_ >= a_look;
  const bool was_hopeless = is_hopeless_;
  is_hopeless_ = has_no_place || ((was_hopeless || now - wanted_at_ >= patience::kLostStripe) &&
                                  !member.fabric.trouble().empty());
  if (!is_hopeless_ || declarations_) return;
  wanted_at_ = kNever;
  next_declaration_ = now + pacing::kPauseOffersFor;
}

// If it fails, such rows take the lock for a while. The end of that life is no news of this peer's.
void FencedSending::declare_for_lender(Member& member) {
  std::shared_ptr<LifeGuards> wanted = std::exchange(wanted_lender_, nullptr);
  const std::shared_ptr<Tenure> borrowed = wanted->lend();
  const Time until = member.platform.now() + pacing::look_for(member.pool.costs());
  const Result<bool> declared = attempt([&] {
    if (!borrowed || wanted->has_declared_rows) return borrowed != nullptr;
    const ScopedDeadline bounded(borrowed->member->fabric, until);
    const auto tickets = declare_fenced_rows(borrowed->locks);  // [lender-declares]
    return tickets && std::ranges::all_of(*tickets, [&](const BatchTicket& ticket) {
             return ticket.wait({.deadline = until}) == WaitEnd::done;
           });
  });
  if (!declared || !*declared) return void(next_lender_ = member.platform.now() + pacing::kPauseOffersFor);
  wanted->has_declared_rows = true;
  lenders_life_ = {borrowed->member->seat, borrowed->member->life};
  lender_ = std::move(wanted);
}

// If it fails, such rows take the lock for a while, and learn the cause there.
void FencedSending::widen(Member& member) {
  const Fence fence = *std::exchange(to_widen_, std::nullopt);
  if (!attempt([&] { fence.confirm(member, kCatalogueIndex); }))
    next_widening_ = member.platform.now() + pacing::kPauseOffersFor;
}

}  // namespace fablock::detail
