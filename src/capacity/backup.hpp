// A copy of a live table as it was at one moment.
//
//   1. Copy every domain while its writers run, and then what they have added, until that is little.
//   2. Take every lock, and the catalogue's last. This is the moment.
//   3. Copy what has changed in each domain, and unlock it. If that is many rows, unlock it first.
//
// A lock that stays with one holder, such as a leader, is not waited for. Its domain is copied during step 2
// and then compared with the copy, which must show that it stood still. If it did not, its holder is asked to
// rest: see membership/hush.hpp.
//
// A column that an office holds is not locked either: see delegated_columns.hpp.
#pragma once

#include "capacity/copier.hpp"
#include "table/peer.hpp"

namespace fablock::detail {

// Of rows that are copied while writers wait.
inline constexpr std::uint64_t kBytesInPause = 8 << 20;

// `target` has an empty table of the peer's layout, and zeros for data.
BackedUp back_up_table(Peer& peer, Pool& target, Time deadline, std::uint64_t bytes_in_pause = kBytesInPause);

// The same with no seat, where every domain must stand still.
BackedUp back_up_unseated(Platform& platform, Pool& pool, const Layout& layout, Pool& target, Time deadline);

// Has `fill` write the backup into a new file like `source`, which takes its name only once it is on disk.
BackedUp write_backup(const std::string& path, const Pool& source, const Layout& layout,
                      const std::function<BackedUp(Pool&)>& fill);

}  // namespace fablock::detail
