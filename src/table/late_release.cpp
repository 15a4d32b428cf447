#include "table/late_release.hpp"

namespace fablock::detail {
namespace {

class LateRelease {
 public:
  LateRelease(std::shared_ptr<Tenure> tenure, std::shared_ptr<Tie> tie, Hold hold, const Grant& outcome)
      : tenure_(std::move(tenure)), tie_(std::move(tie)), hold_(std::move(hold)), outcome_(outcome) {}
  LateRelease(const LateRelease&) = delete;
  // This comes before the hold's own, which would release it.
  ~LateRelease() {
    if (!decided_) end_life(member_);
  }

  // False once there is nothing left to do.
  bool take_turn() {
    constexpr std::chrono::milliseconds kBetweenLooks{50};
    decided_ = tie_->is_decided(member_);
    if (!decided_) {
      member_.platform.sleep_until(member_.platform.now() + kBetweenLooks);
      return true;
    }
    member_.fabric.follow(followed_);
    hold_.release_behind(tie_->behind());
    std::ignore = attempt([&] { hold_.release_by(outcome_, member_.platform.now()); });
    return false;
  }

 private:
  const std::shared_ptr<Tenure> tenure_;
  Member& member_ = *tenure_->member;
  const std::shared_ptr<Tie> tie_;
  Hold hold_;
  const Grant outcome_;
  const Stripes followed_ = member_.fabric.followed();  // By the thread that unlocked.
  bool decided_ = false;
};

}  // namespace

void release_once_decided(Peer& peer, const std::shared_ptr<Tenure>& tenure, std::shared_ptr<Tie> tie,
                          Hold hold, const Grant& outcome) {
  hold.put_off();
  try {
    const auto late = std::make_shared<LateRelease>(tenure, std::move(tie), std::move(hold), outcome);
    peer.chores.adopt([late] { return late->take_turn(); });
  } catch (const std::bad_alloc&) {
    end_life(*tenure->member);
  }
}

}  // namespace fablock::detail
