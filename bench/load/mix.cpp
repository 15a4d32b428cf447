#include "load/mix.hpp"

#include <algorithm>
#include <cmath>

#include "load/random.hpp"

namespace fablock::bench {
namespace {

enum class Pick : std::uint8_t { evenly, hottest, by_popularity, new_column };

struct Ingredient {
  Kind kind;
  double per_second;
  Pick pick;
};

constexpr std::array<Ingredient, 7> kIngredients{{{Kind::lock, 100, Pick::evenly},
                                                  {Kind::lock, 5, Pick::hottest},
                                                  {Kind::truncate, 20, Pick::evenly},
                                                  {Kind::append, 2000, Pick::by_popularity},
                                                  {Kind::large, 50, Pick::by_popularity},
                                                  {Kind::joint, 20, Pick::by_popularity},
                                                  {Kind::create, 20, Pick::new_column}}};
constexpr Duration kHold = std::chrono::milliseconds(1);
constexpr std::uint32_t kLargeRowBytes = 256 << 10;
constexpr std::uint32_t kColumnsOfAJointRow = 4;
// The mixers are enough for calls that take this long on average.
constexpr double kSecondsOfACall = 0.25;
constexpr std::uint32_t kMostMixers = 32;

// A truncation drops only what the column's follower has read, so it is made on that one's machine.
std::uint32_t peer_beside_follower(const Settings& settings, std::uint32_t domain, Random& random) {
  for (;;) {
    const auto peer = static_cast<std::uint32_t>(random.below(settings.peers));
    if (settings.part_of(peer) == part_of_follower(settings, follower_of(domain))) return peer;
  }
}

}  // namespace

std::uint32_t part_of_follower(const Settings& settings, std::uint32_t follower) {
  return follower * settings.parts / kFollowersOfAMix;
}

std::uint32_t mixers_of_a_peer(const Settings& settings) {
  if (!settings.mix) return 0;
  double calls = 0;
  for (const Ingredient& each : kIngredients) calls += each.per_second * kSecondsOfACall / settings.peers;
  return std::min(static_cast<std::uint32_t>(calls) + 2, kMostMixers);
}

void add_mix(const Settings& settings, const std::function<std::uint32_t(double)>& popular, Trace& trace) {
  const auto standing = static_cast<std::uint32_t>(trace.names.size());
  for (std::uint64_t number = 0; const auto& [kind, per_second, pick] : kIngredients) {
    // The times are drawn apart from the peers, so that --prepare sizes the columns for any number of parts.
    Random random{settings.seed, ++number}, peers{settings.seed, kIngredients.size() + number};
    for (Duration at{}; (at -= from_seconds(std::log1p(-random.fraction()) / per_second)) < trace.length;) {
      std::uint32_t domain = 0;
      if (pick == Pick::evenly) domain = random.below(standing);
      if (pick == Pick::by_popularity) domain = popular(random.fraction());
      if (pick == Pick::new_column) {
        domain = trace.names.size();
        trace.names.push_back("new/" + std::to_string(domain - standing));
      }
      Request request{.at = at,
                      .peer = kind == Kind::truncate
                                  ? peer_beside_follower(settings, domain, peers)
                                  : static_cast<std::uint32_t>(peers.below(settings.peers)),
                      .action = kind == Kind::truncate ? Action::truncate : Action::append,
                      .kind = kind,
                      .first_domain = static_cast<std::uint32_t>(trace.domain_lists.size()),
                      .domain_count = kind == Kind::joint ? std::min(kColumnsOfAJointRow, standing) : 1,
                      .bytes = kind == Kind::large ? kLargeRowBytes : settings.bytes,
                      .hold = kind == Kind::lock ? kHold : Duration{}};
      for (std::uint32_t added = 0; added < request.domain_count; ++added) {
        if (added != 0) domain = popular(random.fraction());
        while (std::ranges::count(std::span(trace.domain_lists).last(added), domain) != 0)
          domain = (domain + 1) % standing;
        trace.domain_lists.push_back(domain);
      }
      trace.requests.push_back(request);
    }
  }
  std::ranges::stable_sort(trace.requests, {}, &Request::at);
}

}  // namespace fablock::bench
