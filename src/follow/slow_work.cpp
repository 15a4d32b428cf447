#include "follow/slow_work.hpp"

#include "column/gaps.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;
using Standing = Followed::Standing;

constexpr std::size_t kBytesOfAllReads = 16 << 20;
// A server that leaves a slow read unanswered must not keep the other domains waiting for long, or often.
constexpr Duration kPatience = 250ms, kRetry = 1s;
// A large row gets the time that it takes at a megabyte a second besides.
constexpr Duration kPatienceForAByte = 1us;
constexpr int kMostPatience = 1 << 14;

}  // namespace

bool SlowWork::try_on(std::span<Followed* const> domains, std::uint64_t look, std::vector<Update>& news) {
  doubted_.clear();
  slow_.clear();
  std::uint64_t bytes = 0;
  for (Followed* const domain : domains) {
    if (domain->standing != Standing::doubted && domain->standing != Standing::slow) continue;
    if (domain->ended || domain->given_in == look) {
      domain->standing = Standing::unread;
    } else if (domain->standing == Standing::doubted) {
      doubted_.push_back(domain);
    } else {
      slow_.push_back(domain);
      bytes += domain->committed_bytes();
    }
  }
  if (slow_.empty() && doubted_.empty()) return true;
  const Time now = onlooker_.platform.now();
  if (now < next_try_) return false;

  const Result<> done = attempt([&] {
    const Duration usual = kPatience + kPatienceForAByte * static_cast<Duration::rep>(bytes);
    // The time for large rows is not for waiting for the catalogue's stripe, which the work needs too.
    if (usual > 2 * kPatience) {
      const ScopedDeadline briefly(*onlooker_.fabric, now + kPatience * patience_);
      read_line(*onlooker_.fabric, Layout::header());
    }
    const ScopedDeadline bounded(*onlooker_.fabric, now + usual * patience_);
    ask_the_catalogue();
    read_slowly(news, now + kPatience);
  });
  // Work that a server answered all along would only run out of the same time again.
  const bool was_too_long = done.is(Errc::timeout) && onlooker_.fabric->trouble().empty();
  patience_ = was_too_long ? std::min(2 * patience_, kMostPatience) : 1;
  if (!done.is(Errc::timeout) && !done.is(Errc::unavailable)) return done.value(), true;
  next_try_ = onlooker_.platform.now() + kRetry;
  return false;
}

void SlowWork::ask_the_catalogue() {
  onlooker_.for_each(doubted_.size(), [&](std::size_t i) {
    Followed& domain = *doubted_[i];
    const auto holds =
        attempt([&] { return still_exists(*onlooker_.fabric, onlooker_.layout, domain.entry()); });
    if (holds.is(Errc::corrupt) || !holds.value()) {
      domain.standing = Standing::slow;
      return slow_.push_back(&domain);
    }
    domain.found_at = domain.record.epoch;
    domain.note_confirmed();
  });
}

// The longest neglected go first, since the deadline may leave some out.
void SlowWork::read_slowly(std::vector<Update>& news, Time deadline) {
  std::ranges::stable_sort(slow_, {}, &Followed::read_slowly_at);
  onlooker_.for_each(slow_.size(), [&](std::size_t i) {
    Followed& domain = *slow_[i];
    const Time now = onlooker_.platform.now();
    if (i != 0 && now >= deadline) return;
    domain.read_slowly_at = now;
    const bool is_fresh = !domain.has_news_in_hand();
    std::optional<Update> found = domain.read_slowly(kBytesOfAllReads / slow_.size(), deadline);
    // A fresh snapshot has all the rows that there are, unless it stops at a restore's gap.
    const bool has_all = !found || (is_fresh && found->snapshot &&
                                    !may_have_gaps(domain.entry().origin, domain.recorded_tail()));
    if (found) domain.give(*std::move(found), news);
    domain.fetch_to = domain.told_to = domain.position().value_or(0);
    domain.standing = has_all ? Standing::settled : Standing::unread;
  });
}

}  // namespace fablock::detail
