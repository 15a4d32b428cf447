// Peers never sync a file that they map, so what a disk holds after a restart may be old, or a mix of old and
// new pages. Before a file is first written, it is stamped with its own identity and the kernel's boot.
//
// A copy has another identity, and a snapshot another volume. It is taken as it is only if nobody had joined
// the original, which may since have granted further epochs. A device, which hosts share, has no stamp.
#pragma once

#include "fabric/file/medium.hpp"

namespace fablock::detail {

// True if the stamp is another file's. Then nobody has joined through this one.
bool is_copy(const Medium& medium);
// True for a copy of a file that a peer had joined.
bool may_be_backup(const Medium& medium);
[[noreturn]] void fail_copied(const Medium& medium, std::string_view other_remedy = "");

// Fails with Errc::bad_region if this very file was written under another boot, or is being restored.
void require_this_boot(const Medium& medium);
// Stamps the file, unless that has been done. Call it before joining.
void stamp_once(const Medium& medium);

// Declares that the file's contents are sound.
void stamp_this_boot(const Medium& medium);
// Has a new file taken for a copy of one that was in use.
void stamp_as_backup(const Medium& medium);
// Has the file refused under every boot, until it is stamped again.
void stamp_no_boot(const Medium& medium);

}  // namespace fablock::detail
