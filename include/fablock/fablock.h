// The C interface, in the manner of POSIX robust mutexes. docs/c.md is the manual.
//
// A call returns 0 or an errno value, and fablock_error_message() then names the cause. A lock call that
// returns EOWNERDEAD has succeeded: the caller holds the lock, and the domain is dirty.
//
// Threads may share any handle but a guard, which serves one thread at a time. Handles may be closed in any
// order, and closing NULL does nothing. In a forked child, calls on inherited handles give ECHILD.
#ifndef FABLOCK_FABLOCK_H
#define FABLOCK_FABLOCK_H

#include <errno.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// This life has ended. Its guards are dead; the next call runs as a new life.
#define FABLOCK_EREVOKED EKEYREVOKED

// Timeouts are nanoseconds from the start of the call.
#define FABLOCK_SECOND INT64_C(1000000000)
#define FABLOCK_FOREVER INT64_MAX

// Why this thread's last failed call failed. The text lasts until its next one does.
const char* fablock_error_message(void);
// Whether that call may succeed later with nobody stepping in.
bool fablock_error_transient(void);

// ---- Tables and domains ----

typedef struct fablock_table fablock_table;
typedef struct fablock_domain fablock_domain;

enum { FABLOCK_BACKEND_SHIM = 1, FABLOCK_BACKEND_DIRECT = 2 };
enum { FABLOCK_PROFILE_SERIAL = 1, FABLOCK_PROFILE_OVERLAPPED = 2, FABLOCK_PROFILE_FREE = 3 };

// In both kinds of options a zero field, or a NULL pointer to them, means the default of options.hpp.
typedef struct fablock_format_options {
  uint32_t peers;
  uint32_t domains;
  uint64_t size;
  uint32_t dead_after_ms;
  uint8_t backend;
  uint8_t profile;
  uint32_t stripes;
  // See FormatOptions::overwrite in options.hpp.
  bool overwrite;
  const char* const* hosts;  // Ends with NULL.
  const uint64_t* epochs_above;
} fablock_format_options;

typedef struct fablock_open_options {
  const char* host;
  const char* secret_file;
  uint32_t join_timeout_ms;
  const char* fence_command;
  // A revocation is final, and its reason stays on record; there is no gain to measure. It is off because the
  // table is then useless. Turn it on if the process will exit anyway. See journal/run-command.md.
  bool never_rejoin;
  uint32_t lease_ms;
  // See OpenOptions::independent in options.hpp.
  bool independent;
} fablock_open_options;

// Writes an empty table. EEXIST if that would overwrite something.
int fablock_format(const char* region, const fablock_format_options* options);
// Takes a seat, which is left when the last handle made from it is closed. `region` is a path or tcp://...
int fablock_open(const char* region, const fablock_open_options* options, fablock_table** table);
void fablock_close(fablock_table* table);
int fablock_identity(const fablock_table* table, uint32_t* seat, uint32_t* life);

// Opens the domain, creating it if need be. A `size` of 0 means any, or an equal share of the pool for a new
// one. EINVAL if it exists and is smaller.
int fablock_domain_open(const fablock_table* table, const char* name, uint64_t size, int64_t timeout,
                        fablock_domain** domain);
// Opens the domain, or gives ENOENT.
int fablock_domain_find(const fablock_table* table, const char* name, int64_t timeout,
                        fablock_domain** domain);
// Waits for the domain's lock, then frees its name and space. Its handles give EIDRM.
int fablock_domain_remove(const fablock_table* table, const char* name, int64_t timeout);
// The same for many names, which share their round trips. The first fills `count` handles, or sets all to
// NULL, and may then have created some. The second passes over names that have no domain.
int fablock_domain_open_all(const fablock_table* table, const char* const* names, size_t count, uint64_t size,
                            int64_t timeout, fablock_domain** domains);
int fablock_domain_remove_all(const fablock_table* table, const char* const* names, size_t count,
                              int64_t timeout);
void fablock_domain_close(fablock_domain* domain);
// As of this peer's last look: when it opened, locked or read the domain.
uint64_t fablock_domain_size(const fablock_domain* domain);
// Takes the lock, and makes the domain at least `size` bytes. It keeps all that it holds.
int fablock_domain_grow(const fablock_domain* domain, uint64_t size, int64_t timeout);
// Copies the region as it is at one moment to a new file, for `fablock restore`.
int fablock_back_up(const fablock_table* table, const char* path, int64_t timeout);
// Raises each of a mirrored region's quotas to at least that. 0 leaves one as it is.
int fablock_resize(const fablock_table* table, uint32_t peers, uint32_t domains, uint64_t size,
                   int64_t timeout);
// Calls `visit` for each domain, by name, until it returns false. The name lasts only for that call.
int fablock_domain_list(const fablock_table* table, int64_t timeout,
                        bool (*visit)(void* context, const char* name, uint64_t size), void* context);

// ---- Locks ----

typedef struct fablock_guard fablock_guard;

// With 0 or EOWNERDEAD these set `*guard`. With anything else they set it to NULL, and nothing is held.
int fablock_lock(const fablock_domain* domain, fablock_guard** guard);
int fablock_trylock(const fablock_domain* domain, fablock_guard** guard);                     // EBUSY
int fablock_timedlock(const fablock_domain* domain, int64_t timeout, fablock_guard** guard);  // ETIMEDOUT
// The same three for reading, beside other readers and no owner. Such a guard's calls that would change the
// domain give EINVAL, as do this thread's waits to own it. It cannot clear or set the dirty notice.
int fablock_lock_shared(const fablock_domain* domain, fablock_guard** guard);
int fablock_trylock_shared(const fablock_domain* domain, fablock_guard** guard);
int fablock_timedlock_shared(const fablock_domain* domain, int64_t timeout, fablock_guard** guard);
// Locks all or none, without deadlock. Fills `count` guards, and gives EOWNERDEAD if any of them is dirty.
int fablock_lock_all(fablock_domain* const* domains, size_t count, int64_t timeout, fablock_guard** guards);

// Says that the domain has been repaired. Without it, the next owner gets EOWNERDEAD too.
int fablock_consistent(fablock_guard* guard);
// Says that the caller has stopped halfway, so that the next owner gets EOWNERDEAD.
int fablock_inconsistent(fablock_guard* guard);
// Frees the guard and sets it to NULL, whatever it returns. A second unlock gives EPERM.
int fablock_unlock(fablock_guard** guard);

// Promises that only this thread will unlock it. Its waits for the domain, which could never end, then give
// EINVAL.
int fablock_pin(fablock_guard* guard);

uint64_t fablock_epoch(const fablock_guard* guard);
bool fablock_dirty(const fablock_guard* guard);
bool fablock_shared(const fablock_guard* guard);
// Asks the fabric whether this life still has access.
int fablock_check(fablock_guard* guard);
// These copy from and to the domain's extent, and do their own flushing and invalidating.
// A write that fails, unless for its arguments, does fablock_inconsistent().
int fablock_read(fablock_guard* guard, uint64_t offset, void* into, size_t size);
int fablock_write(fablock_guard* guard, uint64_t offset, const void* bytes, size_t size);
// fablock_domain_grow(), for the holder.
int fablock_grow(fablock_guard* guard, uint64_t size, int64_t timeout);

// These tell a holder that makes no call when fablock_check() would begin to fail: with FABLOCK_EREVOKED once
// the lock is lost, or with EHOSTUNREACH once the peer has been cut off for its lease and at least 2 s.
// The callback runs once, on a thread of its own, or at once if the lock is lost already. An unlock from
// another thread waits for its end, and after that it never starts.
int fablock_on_loss(fablock_guard* guard, void (*callback)(int error, void* context), void* context);
// For an event loop: it is readable while that holds. Do not read or close it. The unlock closes it.
int fablock_loss_descriptor(fablock_guard* guard, int* descriptor);

// ---- Cancelling waits ----

typedef struct fablock_stop fablock_stop;

int fablock_stop_open(fablock_stop** stop);
void fablock_stop_close(fablock_stop* stop);
// From now on, a request of `stop` ends every wait of the calling thread as its timeout would, but with
// ECANCELED. It replaces the thread's last one. NULL means none.
int fablock_stop_use(const fablock_stop* stop);
// For any thread, but not for a signal handler. It cannot be taken back.
int fablock_stop_request(fablock_stop* stop);

// ---- Columns ----

typedef struct fablock_column fablock_column;
typedef struct fablock_reader fablock_reader;

// What an append that takes the lock by itself does with the dirty notice, once it has repaired the column.
enum { FABLOCK_KEEP_DIRTY = 0, FABLOCK_MARK_CLEAN = 1 };

#define FABLOCK_HEAD UINT64_MAX        // For a read: from the first row that is left.
#define FABLOCK_TAIL (UINT64_MAX - 1)  // For a truncation: every row.

typedef struct fablock_bytes {
  const void* data;
  size_t size;
} fablock_bytes;

// Names one attempt to append. It is plain data, and any peer of the table can settle it.
typedef struct fablock_token {
  uint64_t words[5];
} fablock_token;

typedef struct fablock_receipt {
  uint64_t position;
  uint64_t epoch;
  fablock_token token;
  bool dirty;  // A grant was dirty. The column has been repaired.
} fablock_receipt;

typedef struct fablock_row {
  const void* data;
  size_t size;
  uint64_t position;
  uint64_t epoch;
} fablock_row;

typedef struct fablock_bounds {
  uint64_t head;
  uint64_t tail;
} fablock_bounds;

typedef struct fablock_range {
  uint64_t from;  // Or FABLOCK_HEAD.
  uint64_t to;    // Rows that start here or later are left out. Or FABLOCK_TAIL.
  size_t max_bytes;
  // See Range::skip_damage in column.hpp.
  bool skip_damage;  // Go on after a damaged row, and do not give EBADMSG.
} fablock_range;

// A copy of consecutive committed rows. Their data lie end to end.
typedef struct fablock_rows {
  const fablock_row* rows;
  size_t count;                   // 0 at the end of the column.
  uint64_t next;                  // Where to go on reading.
  const fablock_bounds* skipped;  // Damage that lay before them.
  size_t skipped_count;
} fablock_rows;

// A column takes the domain's whole extent, so do not mix it with fablock_write().
int fablock_column_open(const fablock_domain* domain, int on_dirty, fablock_column** column);
void fablock_column_close(fablock_column* column);
// Makes another handle, tied to a guard of another domain: no append, submit or truncation through it lands
// once another owner has that domain. They give FABLOCK_EREVOKED after the guard's life and EPERM after its
// unlock, which first sees through those that are committing and ends the rest with ECANCELED.
int fablock_column_under(const fablock_column* column, fablock_guard* guard, fablock_column** tied);
// Makes another handle, for work that relies on no lock. Through any other, a change that starts while this
// process has a guard open on the region gives FABLOCK_EREVOKED once that guard is revoked.
int fablock_column_independent(const fablock_column* column, fablock_column** independent);

// An append gives 0 if the row was committed, and EINPROGRESS if only settling the receipt's token can tell.
// After any other value the row is not there and never will be.
int fablock_append(const fablock_column* column, const void* row, size_t size, int64_t timeout,
                   fablock_receipt* receipt);
// Appends one row to each column, to all or to none.
int fablock_append_all(fablock_column* const* columns, const fablock_bytes* rows, size_t count,
                       int64_t timeout, fablock_receipt* receipt);
// It may wait for the lock of one of the append's columns, so hold none of them.
int fablock_settle(const fablock_table* table, const fablock_token* token, int64_t timeout, bool* committed);

// These take no lock. A read gives ESTALE if `from` has been truncated away. It reads about `max_bytes`, and
// at least one row.
int fablock_column_bounds(const fablock_column* column, int64_t timeout, uint64_t* head, uint64_t* tail);
int fablock_column_read(const fablock_column* column, uint64_t from, size_t max_bytes, int64_t timeout,
                        fablock_rows** rows);
int fablock_column_read_range(const fablock_column* column, const fablock_range* range, int64_t timeout,
                              fablock_rows** rows);
void fablock_rows_free(fablock_rows* rows);

// These lock all the columns for a moment, so a row for several of them is in all or in none. The first two
// fill `count` results.
int fablock_bounds_all(fablock_column* const* columns, size_t count, int64_t timeout, fablock_bounds* bounds);
int fablock_read_all(fablock_column* const* columns, size_t count, int64_t timeout, fablock_rows** rows);
// Drops the rows before its own position from each column, or from none. With NULL it drops every row.
int fablock_truncate_all(fablock_column* const* columns, const uint64_t* positions, size_t count,
                         int64_t timeout);

// For a caller that holds the column's lock.
int fablock_guard_append(fablock_guard* guard, const void* row, size_t size, fablock_receipt* receipt);
int fablock_guard_rows(fablock_guard* guard, uint64_t from, size_t max_bytes, fablock_rows** rows);
// Drops the rows before `position`, so that their space can be used again.
int fablock_guard_truncate(fablock_guard* guard, uint64_t position);

// For a process that has no seat.
int fablock_reader_open(const char* region, const char* name, const fablock_open_options* options,
                        fablock_reader** reader);
int fablock_reader_read(const fablock_reader* reader, uint64_t from, size_t max_bytes, fablock_rows** rows);
void fablock_reader_close(fablock_reader* reader);

// ---- Transactions, and reads with no lock ----

typedef struct fablock_write_range {
  uint64_t offset;
  const void* data;
  size_t size;
} fablock_write_range;

typedef struct fablock_read_range {
  uint64_t offset;
  void* into;
  size_t size;
} fablock_read_range;

// Makes all the writes or none, through any crash. docs/raw.md has the rules.
int fablock_write_all(fablock_guard* guard, const fablock_write_range* writes, size_t count);
// The most that one transaction may write to the domain. Each write counts 8 bytes more.
uint64_t fablock_write_limit(const fablock_domain* domain);

// FABLOCK_UNDER changes nothing, but the transaction never lands once another owner has that guard's domain.
enum { FABLOCK_WRITE = 1, FABLOCK_APPEND = 2, FABLOCK_TRUNCATE = 3, FABLOCK_UNDER = 4 };

typedef struct fablock_step {
  int kind;
  fablock_guard* guard;
  uint64_t at;       // A write's offset, or the position before which a truncation drops rows.
  const void* data;  // A write's bytes, or a row.
  size_t size;
} fablock_step;

// Takes all the steps or none, and returns as an append does. The receipt is the first row's.
int fablock_commit(const fablock_step* steps, size_t count, fablock_receipt* receipt);

typedef struct fablock_seen {
  uint64_t epoch;  // The bytes are as the owners up to this epoch left them.
  bool dirty;
} fablock_seen;

// Copies the ranges as one owner left them, with no lock unless writers spoil a few tries. Here and below
// `seen` may be NULL.
int fablock_peek(const fablock_domain* domain, const fablock_read_range* reads, size_t count, int64_t timeout,
                 fablock_seen* seen);

// For reads that depend on each other. The steps must return as soon as one of their reads fails, and run
// again if a writer was the cause. Otherwise the call gives that read's error, or what they returned.
typedef struct fablock_moment fablock_moment;
typedef int (*fablock_steps)(fablock_moment* moment, void* context);
int fablock_peek_steps(const fablock_domain* domain, fablock_steps steps, void* context, int64_t timeout,
                       fablock_seen* seen);
int fablock_moment_read(fablock_moment* moment, const fablock_read_range* reads, size_t count,
                        fablock_seen* seen);

// The same for a process that has no seat. It gives ETIMEDOUT if writers are in the way until the timeout.
typedef struct fablock_domain_reader fablock_domain_reader;
int fablock_domain_reader_open(const char* region, const char* name, const fablock_open_options* options,
                               fablock_domain_reader** reader);
int fablock_domain_reader_peek(const fablock_domain_reader* reader, const fablock_read_range* reads,
                               size_t count, int64_t timeout, fablock_seen* seen);
int fablock_domain_reader_peek_steps(const fablock_domain_reader* reader, fablock_steps steps, void* context,
                                     int64_t timeout, fablock_seen* seen);
void fablock_domain_reader_close(fablock_domain_reader* reader);

// ---- Submitting ----

typedef struct fablock_submission fablock_submission;
typedef struct fablock_receipts fablock_receipts;

typedef struct fablock_outcome {
  uint64_t tag;
  int error;            // As an append gives it.
  const char* message;  // Its cause.
  fablock_receipt receipt;
} fablock_outcome;

typedef struct fablock_outcomes {
  const fablock_outcome* outcomes;
  size_t count;
} fablock_outcomes;

// These copy the rows, and return without waiting for another peer. `timeout` bounds the wait for room in a
// full queue. After any value but 0 they have taken nothing. The receipt goes to `receipts` with `tag`, and
// to
// `*submission`; either may be NULL. docs/submit.md has the rules.
int fablock_submit(const fablock_column* column, const void* row, size_t size, int64_t timeout,
                   const fablock_receipts* receipts, uint64_t tag, fablock_submission** submission);
// Rows that are committed side by side, or not at all.
int fablock_submit_many(const fablock_column* column, const fablock_bytes* rows, size_t count,
                        int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                        fablock_submission** submission);
// One row for each column, to all or to none.
int fablock_submit_all(fablock_column* const* columns, const fablock_bytes* rows, size_t count,
                       int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                       fablock_submission** submission);

// Gives what an append would, or EAGAIN if the rows are still on their way. A timeout of 0 polls.
int fablock_submission_wait(const fablock_submission* submission, int64_t timeout, fablock_receipt* receipt);
// It cancels nothing.
void fablock_submission_close(fablock_submission* submission);
// Waits for all of the table's earlier submissions. It fails if any since this thread's last flush was not
// committed, or an earlier one whose own sender has not heard of that.
int fablock_flush(const fablock_table* table, int64_t timeout);
// Says that the losses which flushes have reported are dealt with, so that they are not reported again.
int fablock_forget_losses(const fablock_table* table);

// For work that may run on any thread, as in a pool. Open a mark before the submits. A flush since that mark
// waits as fablock_flush() does, and fails if any submission has been lost since, whoever else was told.
typedef struct fablock_flush_mark fablock_flush_mark;

int fablock_flush_mark_open(const fablock_table* table, fablock_flush_mark** mark);
void fablock_flush_mark_close(fablock_flush_mark* mark);
int fablock_flush_since(const fablock_table* table, const fablock_flush_mark* mark, int64_t timeout);

int fablock_receipts_open(const fablock_table* table, fablock_receipts** receipts);
void fablock_receipts_close(fablock_receipts* receipts);
// For an event loop: it is readable while receipts are ready. Do not read or close it.
int fablock_receipts_descriptor(const fablock_receipts* receipts, int* descriptor);
// Takes all that are ready. With none ready it waits for the first, and gives a count of 0 at the timeout.
int fablock_receipts_take(const fablock_receipts* receipts, int64_t timeout, fablock_outcomes** outcomes);
void fablock_outcomes_free(fablock_outcomes* outcomes);

#ifdef __cplusplus
}
#endif

#endif  // FABLOCK_FABLOCK_H
