#include "run/audit_followers.hpp"

#include <thread>
#include <unordered_map>

#include "fablock/follow.hpp"
#include "load/mix.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kTimeToCatchUp = 2s;

}  // namespace

AuditFollowers::AuditFollowers(Board& board, RowAudit& audit, const std::function<void()>& choose_cores)
    : board_(board), audit_(audit) {
  for (std::uint32_t follower = 0; board.settings.mix && follower < kFollowersOfAMix; ++follower) {
    if (part_of_follower(board.settings, follower) == board.settings.part)
      followers_.push_back(std::async(
          std::launch::async, [this, follower, choose_cores] { return choose_cores(), follow(follower); }));
  }
}

AuditFollowers::Counts AuditFollowers::follow(std::uint32_t follower) const {
  std::vector<Cursor> cursors;
  std::unordered_map<std::string_view, std::uint32_t> domains;
  for (const std::uint32_t domain : board_.plan.standing_domains()) {
    if (follower_of(domain) != follower) continue;
    cursors.push_back({board_.plan.names()[domain]});
    domains[board_.plan.names()[domain]] = domain;
  }
  Counts counts;
  while (!board_.has_columns() && stop_at_.load() == Time::max()) std::this_thread::sleep_for(5ms);
  if (cursors.empty() || !board_.has_columns()) return counts;

  const Follower reader = Follower::open(std::string(board_.signals().region.get()), cursors).value();
  for (bool caught_up = false; !caught_up && Clock::now() < stop_at_.load();) {
    const bool load_had_ended = stop_at_.load() != Time::max();
    const std::vector<Update> updates = reader.read(100ms).value();
    for (const Update& update : updates) {
      const std::uint32_t domain = domains.at(update.name);
      if (!update.error) {
        audit_.take(domain, update.rows);
        counts.rows += update.rows.rows.size();
        continue;
      }
      // The audit finds out for itself what is gone or unreadable, and the follower goes on behind it.
      counts.overtaken += update.error->code() == Errc::truncated ? 1 : 0;
      audit_.read_all({&domain, 1});
      const Cursor behind{update.name, board_.column(domain).audited};
      reader.add({&behind, 1}).value();
    }
    caught_up = load_had_ended && updates.empty();
  }
  return counts;
}

void AuditFollowers::finish(Totals& totals) {
  stop_at_ = Clock::now() + kTimeToCatchUp;
  for (std::future<Counts>& follower : std::exchange(followers_, {})) {
    const Counts counts = follower.get();
    totals["followed_rows"] += counts.rows;
    totals["followers_overtaken"] += counts.overtaken;
  }
}

}  // namespace fablock::bench
