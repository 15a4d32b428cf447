/* A column and its office, on the real lock. journal/office-model.md says what this model leaves out.
 *
 * Every peer of lock.pml can also hold the office, and then take the column, commit a sender's parcels, keep the
 * column up, and let go of it. The office's own lock is taken to be correct. Here an owner works out a source's
 * offset, to show that it is right under any hold; source.pml has who really checks what. All of lock.pml's checks
 * and options apply, and these are added:
 *
 *   J1  A parcel is decided once, by a whole journal, and a seal only repeats that.
 *   J2  A committed row's frame is there until the head passes it, and the tail covers only committed rows.
 *   J3  An owner finds every committed row under the record's tail.
 *   J4  The record shows a row before it is sealed, so a reader needs only the record.
 *   J5  A steward's death dirties no column.
 *   J6  With BYPASS: a waiter that has been passed is not passed by the office, or through a door that it opens.
 *   S1  A source's offsets land with no hole and none twice, and none of an opening that has been shut out.
 *   F1  No fenced row is committed, or appears, once its guard's domain has another owner.
 *   F2  With PROGRESS: that owner gets in, though the steward never takes another step.
 *
 *   TERMS      how often the office is taken
 *   MOVES      how often a holder that is no caller sets about taking the column, or letting go of it
 *   ROWS       frames written, by stewards and by callers of lock() together
 *   RING       frames that the column has room for
 *   PARCELS    how many the sender has
 *   CHORES     truncations, and openings of the source
 *   DELEGATED  start with the column delegated
 *   LOANS      a release may hand the column back, and the office may let go for any seat. turns.pml has who is next
 *   FENCED     the sender holds a guard on another domain, and may be revoked
 */
#define OFFICE
#ifndef MOVES
#define MOVES TERMS
#endif
#ifndef ROWS
#define ROWS 1
#endif
#ifndef RING
#define RING 2
#endif
#ifndef PARCELS
#define PARCELS ROWS
#endif
#ifndef CHORES
#define CHORES 0
#endif
#include "office/steps.pml"
#include "lock.pml"
#include "office/guard.pml"
