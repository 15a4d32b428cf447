// The back end for a region behind word servers.
#pragma once

#include <functional>

#include "wire/messages.hpp"
#include "wire/secret.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {

// Fails with Errc::unavailable or Errc::refused, naming the server and the cause. It tries for a few seconds,
// or until `reach_by`.
std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options,
                                Time reach_by = Time::min());
// For the looks of a restore or a format. These servers may have a clone, so what they say must accuse no
// others.
std::shared_ptr<Pool> open_pool_to_replace(const std::string& region, const OpenOptions& options);
// This one neither reads nor saves positions in the user's state folder.
std::shared_ptr<Pool> open_pool(Platform& platform, Network& network, const std::string& region,
                                const Secret& secret);

PoolSpec served_spec(const std::string& region);
// Formats a served region again, which cannot change its shape.
void create_pool(const std::string& region, const PoolSpec& spec, bool overwrite,
                 const std::function<void(Pool&)>& fill);

// What the servers know to be lost, which their table may not show. It changes nothing, and works with
// servers that have refused their disks.
struct StripeSurvey {
  std::uint64_t pool_id = 0;
  std::vector<std::string> losses;
};
StripeSurvey survey_stripes(const std::string& region, const OpenOptions& options);

// Lets a restore read a region of which some stripes refuse their disks, while the others stay in service.
// Those that refuse go on from what they have, and then take no clients until a restore ends. It changes
// nothing, and fails with Errc::refused, unless there are stripes of both kinds.
std::shared_ptr<Pool> open_refused_stripes(const std::string& region, const OpenOptions& options);

// Shuts out every client for good, revokes every life and has `rewrite` put the table in order. The servers
// take new clients once it has returned, even those that had refused their disks. `age` is the time since the
// region was first served.
void restore_pool(const std::string& region, const OpenOptions& options,
                  const std::function<void(Pool&, std::chrono::seconds age)>& rewrite);

// Sends one server a request that needs no attach, and gives the answer. It tries once, and fails with
// Errc::unavailable if the server cannot be reached, redirects, or is silent for `patience`. A `sequel` is a
// second message, which may be longer than a first.
Bytes ask(const std::string& address, View request, const Secret& secret, Duration patience,
          View sequel = {});

// How often the calling thread or task has waited for a word server. Answers awaited together count once.
std::uint64_t round_trips();
std::uint64_t round_trips(Platform& platform);

}  // namespace fablock::detail::word
