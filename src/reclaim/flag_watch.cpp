#include "reclaim/flag_watch.hpp"

#include "lock/slot.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {

Time FlagWatch::look() {
  const Suspects raised = still_raised();
  fencer_.look(raised);
  return raised.empty() ? kNever : member_.platform.now() + patience::kLastingFlag;
}

Suspects FlagWatch::still_raised() {
  std::vector<MetFlags::Flag> flags = member_.met_flags.all();
  std::erase_if(flags, [&](const MetFlags::Flag& flag) { return !part_.has(flag.first); });
  if (flags.empty()) return {};
  Fabric& fabric = member_.fabric;
  const ScopedDeadline bounded(fabric, member_.platform.now() + patience::kSweep);
  for (const auto& [index, seat] : flags) request_line(fabric, member_.layout.domain(index).slot(seat));
  fabric.fence();

  Suspects raised;
  for (const MetFlags::Flag& flag : flags) {
    const auto slot = attempt([&] { return load_slot(fabric, member_.layout, flag.first, flag.second, 0); });
    const bool names_a_life = !slot.is(Errc::corrupt) && slot->repair_offset != 0;
    const SeatedLife who{flag.second, names_a_life ? slot->life - slot->repair_offset : 0};
    if (member_.roster.known_revoked(who.seat, who.life)) {
      member_.met_flags.remove(flag);
    } else {
      raised.push_back({.index = flag.first, .repairers = {who}});
    }
  }
  return raised;
}

}  // namespace fablock::detail
