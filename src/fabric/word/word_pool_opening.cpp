// How a pool finds its region, and refuses a stripe whose file is the wrong one or has gone back.
#include <algorithm>

#include "fabric/life_step.hpp"
#include "fabric/word/caller.hpp"
#include "fabric/word/word_pool.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

Attach control_of(std::uint32_t stripe) {
  Attach attach;
  attach.stripe = stripe;
  attach.urgent = 1;
  return attach;
}

[[noreturn]] void fail_unused(std::uint32_t unused, std::uint32_t used) {
  fail(Errc::bad_region, "stripe ", unused, " is served from a file that was never used, and stripe ", used,
       " is not: serve the right file, or run `fablock restore`");
}

}  // namespace

WordPool::WordPool(Platform& platform, Network& network, const std::string& url, const Secret& secret,
                   bool restoring, std::unique_ptr<SavedPositions> saved, Time reach_by)
    : platform_(platform),
      saved_(std::move(saved)),
      remote_(platform, network, url, secret, restoring),
      reach_by_(reach_by) {
  links_.push_back(std::make_unique<StripeLink>(remote_, control_of(0)));
  const bool is_first = awaits_first_write(*ask(0, greeting()));
  const Welcome welcome = links_[0]->welcome();
  remote_.learn_stripes(welcome.stripes);
  for (std::uint32_t stripe = 1; stripe < remote_.stripes(); ++stripe)
    links_.push_back(std::make_unique<StripeLink>(remote_, control_of(stripe)));
  spec_ = {Backend::shim,        static_cast<Profile>(welcome.profile),
           welcome.seats,        remote_.stripes(),
           welcome.stripe_bytes, welcome.table_bytes};
  if (spec_.seats > kMaxPeers || spec_.stripe_bytes == 0 || spec_.stripe_bytes % kLineBytes != 0) {
    fail(Errc::refused, url, " describes no region");
  }
  revoked_ = std::vector<std::atomic<Life>>(spec_.seat_limit());
  region_ = {welcome.region.format, restoring ? 0 : welcome.region.restore};
  remote_.expect(region_);
  // A stripe whose first server finds that others have been written takes its file for an old copy.
  if (spec_.stripes > 1 && (restoring || is_first)) ask_all(greeting());
  if (saved_) rollback_check_.emplace(remote_, *saved_, welcome, control_of(0));
  if (!restoring) refuse_wrong_files();
  reach_by_ = Time::min();
}

FirstUse WordPool::stage_of(std::uint32_t stripe, const LinkRequest& revocations) const {
  // Format 2 announced nothing. But a revocation reaches stripe 0 last, and a seat's second peer joins only
  // after that.
  const Life proof = region_.restore != 0 ? kLifeStep : 2 * kLifeStep;
  FirstUse stage = FirstUse::none;
  Reader answer(revocations.answer());
  for (Seat seat = 0; seat < spec_.seats; ++seat) {
    const auto ended = answer.take<Ended>();
    const bool proves_use = ended.life >= proof || (stripe == 0 && complete_part_of(ended).life != 0);
    stage = std::max(stage, proves_use        ? FirstUse::begun
                            : ended.life != 0 ? FirstUse::announced
                                              : static_cast<FirstUse>(ended.cause));
  }
  return stage;
}

WordPool::Check WordPool::start_check(std::uint32_t stripe, StripeLink& link, const Bytes& request) {
  const RequestTicket verdict = std::make_shared<LinkRequest>();
  remote_.set_checked(stripe, false);
  const auto judge = [this, stripe, verdict](const LinkRequest& answered) {
    const Result<> used = attempt([&] {
      if (stage_of(stripe, answered) == FirstUse::none) fail_unused(stripe, 0);
    });
    if (!used || !rollback_check_) return conclude(stripe, *verdict, used);
    rollback_check_->start(
        stripe, [this, stripe, verdict](const Result<>& result) { conclude(stripe, *verdict, result); });
  };
  return {link.call(request, judge), verdict};
}

void WordPool::conclude(std::uint32_t stripe, LinkRequest& verdict, const Result<>& result) {
  if (!result) verdict.error = result.error();
  remote_.set_checked(stripe, bool(result));
  verdict.finish(platform_);
}

// Stripe 0 has been used. So each of the others can be judged alone, and one that is out once it is back.
void WordPool::check_other_stripes(const Bytes& request) {
  std::vector<Check> checks(spec_.stripes);
  for (std::uint32_t stripe = 1; stripe < spec_.stripes; ++stripe)
    checks[stripe] = start_check(stripe, *links_[stripe], request);
  ++this_caller(platform_).round_trips;
  for (std::uint32_t stripe = 1; stripe < spec_.stripes; ++stripe) {
    const auto& [question, verdict] = checks[stripe];
    StripeLink& last_asked = rollback_check_ ? rollback_check_->link(stripe) : *links_[stripe];
    if (wait_in_call(*links_[stripe], *question, platform_.now()) &&
        wait_in_call(last_asked, *verdict, platform_.now())) {
      verdict->answer();
      continue;
    }
    const auto ask_again = [this, stripe, request](StripeLink& link) {
      return start_check(stripe, link, request).verdict;
    };
    StripeCheck& check = checks_.emplace_back(remote_, control_of(stripe), verdict, ask_again);
    remote_.put_off(stripe, [&check] { return check.verdict(); });
    links_[stripe]->bar(verdict);
  }
}

// An unused copy of a stripe's file looks to its server like a first start, so only a client can tell. That
// comes before the check for a rollback, since the right file may be at hand, and then no restore is needed.
void WordPool::refuse_wrong_files() {
  if (spec_.stripes == 1) return refuse_rollback(0);
  const Bytes request = message(Verb::read_revocations, Seat{0}, Seat{spec_.seats});
  if (stage_of(0, *ask(0, request)) == FirstUse::begun) {
    refuse_rollback(0);
    return check_other_stripes(request);
  }
  std::vector<FirstUse> stages;
  for (const RequestTicket& ticket : ask_all(request)) stages.push_back(stage_of(stages.size(), *ticket));
  const auto used = std::ranges::find(stages, FirstUse::begun);
  // The answers are of different moments, so the one that accuses is followed by another.
  for (std::uint32_t stripe = 0; used != stages.end() && stripe < spec_.stripes; ++stripe) {
    if (stages[stripe] == FirstUse::none && stage_of(stripe, *ask(stripe, request)) == FirstUse::none)
      fail_unused(stripe, used - stages.begin());
  }
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) refuse_rollback(stripe);
  first_use_due_ = region_.restore != 0 && stages[0] != FirstUse::begun;
}

void WordPool::refuse_rollback(std::uint32_t stripe) {
  if (!rollback_check_) return;
  const RequestTicket verdict = std::make_shared<LinkRequest>();
  rollback_check_->start(
      stripe, [this, stripe, verdict](const Result<>& result) { conclude(stripe, *verdict, result); });
  if (!verdict->finished()) await(rollback_check_->link(stripe), *verdict);
  verdict->answer();
}

// Stripe 0 hears of each stage last.
void WordPool::begin_first_use() {
  if (!first_use_due_) return;
  for (const FirstUse stage : {FirstUse::announced, FirstUse::begun})
    tell_all({message(Verb::revoke, Seat{0}, Ended::telling(stage))});
  first_use_due_ = false;
}

}  // namespace fablock::detail::word
