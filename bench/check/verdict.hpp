// What the checks found.
#pragma once

#include <array>
#include <map>
#include <set>

#include "check/event.hpp"
#include "check/histogram.hpp"
#include "platform/fail.hpp"
#include "sim/check/grant_rules.hpp"

namespace fablock::bench {

using sim::kReclaimLimit;
using sim::Promise;
inline constexpr std::array<std::string_view, 7> kPromiseNames{"exclusion", "order",   "dirty", "reclaim",
                                                               "bypass",    "appends", "errors"};

struct Rules {
  std::uint32_t peers = 0;
  std::uint32_t domains = 0;
  std::uint32_t longest_read = 0;
  bool contents = true;                  // False if the rows are left to the reconciler.
  bool deadlines = false;                // Whether lateness is a violation. Only virtual time can say.
  std::set<std::uint32_t> lost_peers{};  // Their histories are missing, and their rows are not.
};

// A long time in which a domain was wanted and not granted.
struct Standstill {
  std::uint32_t domain = 0;
  std::uint64_t epoch = 0;  // Of the grant that ended it.
  Duration since{};
  Duration length{};
  std::string_view cause{};
  std::uint32_t faults = 0;  // That struck any peer meanwhile.
  Duration held{};           // By an owner that lived to return.
  Duration heir_absent{};
  Duration waiter_absent{};  // The longest among the others, any of which may have been the repairer.
};

struct Verdict {
  static constexpr std::size_t kStoriesOfAPromise = 3;

  struct Tally {
    std::uint64_t checked = 0;
    std::uint64_t broken = 0;
  };

  // Counts one check, and keeps the story of the first few that fail.
  template <class... Parts>
  void expect(bool kept, Promise promise, const Event& event, const Parts&... story) {
    Tally& tally = tallies[static_cast<std::size_t>(promise)];
    ++tally.checked;
    if (kept || ++tally.broken > kStoriesOfAPromise) return;
    stories.push_back(detail::text(kPromiseNames[static_cast<std::size_t>(promise)], ": ", story...,
                                   " (domain ", event.domain, ", epoch ", event.epoch, ", peer ", event.peer,
                                   ", call ", event.id, ", at ", event.called.count(), " ns)"));
  }
  // What the reconciler found.
  void add_audit(const Verdict& audit) {
    for (std::size_t promise = 0; promise < tallies.size(); ++promise) {
      tallies[promise].checked += audit.tallies[promise].checked;
      tallies[promise].broken += audit.tallies[promise].broken;
    }
    add_stories(audit.stories);
    appends_verified += audit.appends_verified;
    doubtful_present += audit.doubtful_present;
    doubtful_absent += audit.doubtful_absent;
    rows_of_lost_peers += audit.rows_of_lost_peers;
    rows_dropped_unread += audit.rows_dropped_unread;
    rows_unmatched += audit.rows_unmatched;
  }
  void add_stories(const std::vector<std::string>& more) {
    for (const std::string& story : more) {
      if (stories.size() < kStoriesOfAPromise * tallies.size()) stories.push_back(story);
    }
  }
  const Tally& operator[](Promise promise) const { return tallies[static_cast<std::size_t>(promise)]; }
  std::uint64_t violations() const {
    std::uint64_t total = 0;
    for (const Tally& tally : tallies) total += tally.broken;
    return total;
  }

  std::array<Tally, kPromiseNames.size()> tallies{};
  std::vector<std::string> stories;

  std::uint64_t appends_verified = 0;
  std::uint64_t reads_verified = 0;
  std::uint64_t doubtful_present = 0;  // Appends with no answer that are in their column,
  std::uint64_t doubtful_absent = 0;   // and those that are not.
  std::uint64_t rows_of_lost_peers = 0;
  std::uint64_t rows_dropped_unread = 0;  // By retention.
  std::uint64_t rows_unmatched = 0;  // The other rows of those columns, which no receipt was matched with.
  std::uint64_t dirty_grants = 0;
  std::uint64_t max_bypass = 0;
  std::uint64_t max_bypass_from_call = 0;
  Histogram reacquire_accesses;   // By the peer that took the last 8 grants,
  Histogram challenger_accesses;  // and by the one that ends its run.

  std::uint64_t revocations = 0;
  std::uint64_t late_reclaims = 0;
  Histogram regrant;                        // From a revocation to a waiter's grant.
  Histogram sweep;                          // From a revocation until all is reclaimed.
  std::map<std::string, Histogram> outage;  // From a fault to a waiter's grant, by kind of fault.
  std::map<std::string_view, std::uint64_t> standstills;  // By cause.
  std::vector<Standstill> longest_standstills;
};

}  // namespace fablock::bench
