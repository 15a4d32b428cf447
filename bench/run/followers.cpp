#include "run/followers.hpp"

#include <sys/wait.h>

#include <thread>

#include "fablock/follow.hpp"
#include "run/reader.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;

Follower follow_once_made(const Board& board, std::span<const Cursor> cursors) {
  while (!board.has_columns() && !board.signals().directed) std::this_thread::sleep_for(5ms);
  return Follower::open(std::string(board.signals().region.get()), cursors).value();
}

}  // namespace

Followers::Followers(Board& board, const Cores& cores)
    : board_(board), sightings_(board.settings.followers + 1) {
  for (std::uint32_t number = 0; number < board.settings.followers; ++number) {
    children_.push_back(start_child(board, [&] {
      cores.join_peers();
      follow(number);
    }));
  }
}

Followers::~Followers() { std::ranges::for_each(children_, kill_and_reap); }

void Followers::follow(std::uint32_t number) const {
  std::vector<Cursor> cursors;
  const Settings& settings = board_.settings;
  const std::uint32_t of_all_parts = settings.followers * std::max(settings.parts, 1U);
  for (auto domain = settings.part * settings.followers + number; domain < settings.domains;
       domain += of_all_parts)
    cursors.push_back({board_.plan.names()[domain]});
  const Follower follower = follow_once_made(board_, cursors);
  Sightings& seen = sightings_[number];
  const std::clock_t began = std::clock();
  for (bool ended = false; !ended;) {
    const bool last_look = seen.last_look;
    const std::vector<Update> updates = follower.read(100ms).value();
    const Duration now = std::chrono::steady_clock::now() - board_.origin;
    for (const Update& update : updates) {
      if (update.error && update.error->code() != Errc::truncated) throw Error(*update.error);
      seen.overtaken += update.error ? 1 : 0;
      take_in(update.rows, now, seen);
    }
    ended = last_look && updates.empty();
  }
  seen.processor_time = (std::clock() - began) * (Duration(1s) / CLOCKS_PER_SEC);
}

void Followers::take_in(const Rows& rows, Duration now, Sightings& seen) const {
  if (!intact(rows)) detail::fail(Errc::corrupt, "a follower was given a row that nobody wrote");
  seen.rows += rows.rows.size();
  for (std::size_t row = 0; row < rows.rows.size(); ++row) {
    if (const std::optional<Duration> age = board_.age_of(id_in(rows[row]), now))
      ++seen.delays[std::min(Histogram::bucket_of(age->count()), kBuckets - 1)];
  }
}

void Followers::finish(Results& results) {
  for (Sightings& seen : sightings_) seen.last_look = true;
  while (!children_.empty()) {
    int status = 0;
    waitpid(children_.back(), &status, 0);
    children_.pop_back();
    require_clean_exit(board_, "a follower", status);
    const Sightings& seen = sightings_[children_.size()];
    results.totals["followed_rows"] += seen.rows;
    results.totals["followers_overtaken"] += seen.overtaken;
    results.totals["followers_cpu_ns"] += seen.processor_time.count();
    for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
      if (seen.delays[bucket] != 0)
        results.figures.visible.add(Histogram::top_of(bucket), seen.delays[bucket]);
    }
  }
}

}  // namespace fablock::bench
