// Finds out what a restore would lose, by making the whole restore over an overlay of the region. So no rule
// about losses is written twice.
#pragma once

#include "restore/overlay.hpp"
#include "restore/restore.hpp"

namespace fablock::detail {

// What restore_table() would give. It changes neither the region nor a note, and saves nothing.
Restored rehearse_restore(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options);

// The same over the caller's overlay, which then shows the restored table but for its locks' slots. It saves
// rows.
Restored restore_in_overlay(Platform& platform, OverlayPool& overlay, RestoreNotes& notes,
                            RestoreOptions options);

// A rehearsal for a region whose peers are at work, which can look like a loss. But a loss stays as it is, so
// this gives only those that several rehearsals agree on. So the sentence for a loss that a writer can feign
// has a position, which moves with that writer. A growth or a removal can feign any loss, so one of those
// rehearsals must also have met none in that domain.
Restored rehearse_restore_in_service(Platform& platform, Pool& pool, RestoreNotes& notes,
                                     const RestoreOptions& options);

}  // namespace fablock::detail
