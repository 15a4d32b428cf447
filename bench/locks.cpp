#include "locks.hpp"

#include "controls.hpp"

namespace fablock::bench {
namespace {

std::uint32_t hosts(const Settings& settings) { return (settings.peers + 1) / 2; }

}  // namespace

std::vector<std::string> lock_names() {
  std::vector<std::string> names{"fablock"};
  for (const std::string_view name : rival_names()) names.emplace_back(name);
  names.insert(names.end(), {"none", "broken", "atomic"});
  return names;
}

Locks::Locks(const Plan& plan, decltype(RivalSetting::fetch_and_add) fetch_and_add)
    : host_words_(rival_words(hosts(plan.settings()), plan.settings().domains)) {
  const Settings& settings = plan.settings();
  const bool has_faults = !settings.faults.empty() || !plan.faults().empty();
  if (has_faults && (settings.lock == "ticket" || settings.lock == "home")) {
    detail::fail(Errc::invalid_argument, "--lock ", settings.lock, " cannot recover from ",
                 settings.faults.empty() ? "the faults in " + settings.trace : "--faults");
  }
  RivalSetting rival{.profile = settings.profile,
                     .domains = settings.domains,
                     .hosts = hosts(settings),
                     .words = host_words_,
                     .fetch_and_add = std::move(fetch_and_add)};
  const bool replaced = settings.lock != "fablock" && !settings.atomic();
  for (std::uint32_t peer = 0; replaced && peer < settings.peers; ++peer) {
    rival.host = peer / 2;
    protocols_.push_back(settings.lock == "none"     ? make_no_lock()
                         : settings.lock == "broken" ? make_broken_lock()
                                                     : make_rival(settings.lock, rival));
  }
}

}  // namespace fablock::bench
