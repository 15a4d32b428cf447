#include "column/tied_call.hpp"

#include "column/owner.hpp"
#include "column/sent.hpp"
#include "fabric/order.hpp"

namespace fablock {

Column::Column(Domain domain, OnDirty on_dirty) : domain_(std::move(domain)), on_dirty_(on_dirty) {
  if (const auto& open = detail::Access::open(domain_)) {
    const detail::DomainEntry& entry = open->entry();
    route_ = {&open->peer(), entry.generation, entry.origin, entry.index, entry.dataset, entry.framing.dense};
  }
}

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

Column Column::independent() const {
  Column free = *this;
  free.independent_ = true;
  return free;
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

TiedCall::TiedCall(std::span<const Column> columns, Intention intention) {
  for (const Column& column : columns) {
    if (!column.tie_) continue;
    if (tie_ != nullptr && tie_ != column.tie_.get())
      fail(Errc::invalid_argument, "the columns of one call are tied to different guards");
    tie_ = column.tie_.get();
  }
  if (columns.empty()) return;
  const Peer& peer = *columns.front().route_.peer;
  if (tie_ == nullptr) {
    if (std::ranges::all_of(columns, &Column::independent_)) {
      if (peer.layout().geometry().stripes > 1 && !has_loose_ends(peer.platform())) independent_ = &peer;
    } else if (intention == Intention::change && !peer.forked()) {
      fence_ = Fence::of_process(peer);
    }
    return;
  }
  fence_ = tie_->fence();
  const Result<> checked = peer.call([&] {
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
  if (independent_ != nullptr) independent_->end_order(true);
}

void TiedCall::require_life(Peer& peer) const {
  if (fence_.is_tied()) fence_.require_life(life_id(*tenure_within(fence_, peer)->member));
}

void TiedCall::writes_under(std::span<const Guard> taken) {
  const Holding& first = holding_of(taken.front());
  sending_ = fence_.begin_commit(first.tenure(), first.entry().index);
  for (const Guard& guard : taken) {
    const DomainIndex column = holding_of(guard).entry().index;
    // An unlock takes this for a commit in doubt until that grant has ended.
    if (sending_) first.tenure().guards->leftovers.note_commit(column, guard.epoch(), Grantee::call);
    if (tie_ == nullptr) continue;
    tie_->outlast(column, guard.epoch());
    grants_.emplace_back(column, guard.epoch());
  }
}

void TiedCall::decided() const {
  for (const auto& [column, epoch] : grants_) tie_->decided(column, epoch);
}

// After a revocation the guards are dead, and nothing more of their life lands.
void note_if_in_doubt(const Fence& fence, const Receipt& receipt) {
  if (receipt.outcome != Outcome::unknown || receipt.is(Errc::revoked)) return;
  if (sent_in(receipt.token)) return fence.note_sent_in_doubt();  // [sent-in-doubt]
  fence.note_in_doubt(receipt.token.domain, receipt.token.epoch);
}

std::shared_ptr<Tenure> tenure_within(const Fence& fence, Peer& peer) {
  Result<std::shared_ptr<Tenure>> present = attempt([&] { return peer.tenure(Time::min()); });
  if (present.is(Errc::timeout) || present.is(Errc::revoked)) throw fence.refusal();
  return *std::move(present);
}

}  // namespace detail
}  // namespace fablock
