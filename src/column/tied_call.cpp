#include "column/tied_call.hpp"

#include "column/owner.hpp"

namespace fablock {

Column Column::under(const Guard& guard) const {
  const auto refusing = [](Errc code, const char* why) {
    return std::make_shared<detail::Tie>(Error(code, why));
  };
  detail::Holding* const holding = detail::Access::holding(guard);
  Column tied = *this;
  if (holding == nullptr) {
    tied.tie_ = refusing(Errc::not_held, "the column is tied to a guard that holds no lock");
  } else if (tie_ && tie_ != holding->tie()) {
    tied.tie_ =
        refusing(Errc::invalid_argument, "the column is tied to another guard already: tie the plain column");
  } else {
    tied.tie_ = holding->tie();
  }
  return tied;
}

namespace detail {
namespace {

void require_fenced(const Tie& tie, const OpenDomain& column) {
  if (tie.peer != &column.peer())
    fail(Errc::invalid_argument,
         "a column and the guard that it is tied to must come from one Table::open call");
  if (tie.index == column.entry().index) {
    fail(Errc::invalid_argument, "domain '", column.entry().name,
         "' is tied to its own guard, so it would wait for itself: append through the guard");
  }
}

}  // namespace

TiedCall::TiedCall(std::span<const Column> columns) {
  for (const Column& column : columns) {
    if (!column.tie_) continue;
    if (tie_ != nullptr && tie_ != column.tie_.get())
      fail(Errc::invalid_argument, "the columns of one call are tied to different guards");
    tie_ = column.tie_.get();
  }
  if (tie_ == nullptr) return;
  const Result<> checked = Access::open(columns.front().domain())->peer().call([&] {
    if (!tie_->unlocking().stop_requested()) {
      for (const Column& column : columns) require_fenced(*tie_, *Access::open(column.domain()));
    }
    tie_->enter();
  });
  checked.value();
  unlocking_.emplace(tie_->unlocking(), kGuardUnlocked);
}

TiedCall::~TiedCall() {
  if (tie_ != nullptr) tie_->leave();
}

void TiedCall::require_life(Peer& peer) const {
  if (tie_ == nullptr) return;
  const std::shared_ptr<Tenure> present = tenure_of_guard(peer);
  if (tie_->life != SeatedLife{present->member->seat, present->member->life}) throw guard_revoked();
}

void TiedCall::writes_under(std::span<const Guard> taken) {
  if (tie_ == nullptr) return;
  for (const Guard& guard : taken) {
    const Holding& holding = holding_of(guard);
    const Member& member = *holding.tenure().member;
    if (tie_->life != SeatedLife{member.seat, member.life}) throw guard_revoked();
    tie_->outlast(holding.entry().index, guard.epoch());
    grants_.emplace_back(holding.entry().index, guard.epoch());
  }
}

void TiedCall::decided() const {
  for (const auto& [column, epoch] : grants_) tie_->decided(column, epoch);
}

// After a revocation the guards are dead, and nothing more of their life lands.
void note_if_in_doubt(const Peer& peer, const Receipt& receipt) {
  if (receipt.outcome != Outcome::unknown || receipt.is(Errc::revoked)) return;
  for_each_count(peer, [&](const std::shared_ptr<GuardCount>& count) {
    count->leftovers.note_commit(receipt.token.domain, receipt.token.epoch);
  });
}

std::shared_ptr<Tenure> tenure_of_guard(Peer& peer) {
  Result<std::shared_ptr<Tenure>> present = attempt([&] { return peer.tenure(Time::min()); });
  if (present.is(Errc::timeout)) throw guard_revoked();
  return *std::move(present);
}

Error guard_revoked() {
  return {Errc::revoked, "the column is tied to a guard whose peer has been revoked since", false};
}

}  // namespace detail
}  // namespace fablock
