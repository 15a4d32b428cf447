/* A column that an office covers, on the real lock. The library does not do this yet: journal/office-model.md
 * has the design, and what this model leaves out.
 *
 * Every peer of lock.pml can also take the office, and as its holder commit a sender's parcels, keep the column
 * up, lend it to a caller of lock(), and delegate it again. The office's own lock is an ordinary one, so it is
 * taken to be correct. All of lock.pml's checks and options apply, and these are added:
 *
 *   J1  A parcel is decided once, by a whole journal, and a seal only repeats that.
 *   J2  A committed row's frame is there until the head passes it, and the tail covers only committed rows.
 *   J3  An owner, or a backup that holds the office, finds every committed row under the record's tail.
 *   J4  A reader with no lock gets a tail that was the committed one at some moment of its read.
 *   S1  A source's offsets land with no hole and none twice, and none of an opening that has been shut out.
 *   F1  No fenced row is committed once its guard's domain has another owner.
 *   F2  With PROGRESS: that owner gets in, though the steward never takes another step.
 *
 *   TERMS      how often the office is taken
 *   ROWS       frames written, by stewards and by callers of lock() together
 *   RING       frames that the column has room for
 *   PARCELS    how many the sender has
 *   CHORES     truncations, and openings of the source
 *   DELEGATED  start with the column delegated
 *   READER     add a reader with no lock
 *   FENCED     the sender holds a guard on another domain, and may be revoked
 */
#define OFFICE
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
#include "office/others.pml"
