// Following, for C. The calls return as those of fablock.h do, and fablock/follow.hpp has their rules.
#ifndef FABLOCK_FOLLOW_H
#define FABLOCK_FOLLOW_H

#include "fablock/arrow.h"
#include "fablock/fablock.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct fablock_follower fablock_follower;

typedef struct fablock_cursor {
  const char* name;
  uint64_t next;  // A row's position, or in a dataset its number. 0 stands for the very first.
} fablock_cursor;

// It has one of `rows`, `batches` and `error`. All that it points to goes with its list.
typedef struct fablock_update {
  fablock_cursor cursor;  // Where to go on.
  const fablock_rows* rows;
  struct ArrowArrayStream* batches;  // It may be moved out, as Arrow describes.
  int error;                         // An errno value.
  const char* message;
} fablock_update;

typedef struct fablock_updates {
  const fablock_update* updates;
  size_t count;  // 0 at the timeout.
} fablock_updates;

int fablock_follow(const fablock_table* table, const fablock_cursor* cursors, size_t count, int64_t timeout,
                   fablock_follower** follower);
// From a process that has no seat.
int fablock_follow_region(const char* region, const fablock_open_options* options,
                          const fablock_cursor* cursors, size_t count, int64_t timeout,
                          fablock_follower** follower);
void fablock_follower_close(fablock_follower* follower);

int fablock_follower_add(const fablock_follower* follower, const fablock_cursor* cursors, size_t count,
                         int64_t timeout);
int fablock_follower_remove(const fablock_follower* follower, const char* name);
int fablock_follower_read(const fablock_follower* follower, int64_t timeout, fablock_updates** list);
void fablock_updates_free(fablock_updates* list);
// For an event loop: it is readable while there is something to read. Do not read or close it.
int fablock_follower_descriptor(const fablock_follower* follower, int* descriptor);

// ---- Consumers. fablock/consumer.hpp has their rules. ----

typedef struct fablock_consumer fablock_consumer;

int fablock_consumer_open(const fablock_table* table, const char* name, const char* const* columns,
                          size_t count, int64_t timeout, fablock_consumer** consumer);
// It commits nothing.
void fablock_consumer_close(fablock_consumer* consumer);

int fablock_consumer_read(const fablock_consumer* consumer, int64_t timeout, fablock_updates** list);
int fablock_consumer_descriptor(const fablock_consumer* consumer, int* descriptor);
int fablock_consumer_seek(const fablock_consumer* consumer, const fablock_cursor* cursors, size_t count,
                          int64_t timeout);
// Commits all that has been read. After a read has given ENOMEM, so does this, until a read succeeds.
int fablock_consumer_commit(const fablock_consumer* consumer, int64_t timeout);
int fablock_consumer_commit_cursors(const fablock_consumer* consumer, const fablock_cursor* cursors,
                                    size_t count, int64_t timeout);
// Fills in `next` for each of its columns, in the order in which they were first named. `count` is their
// number.
int fablock_consumer_committed(const fablock_consumer* consumer, uint64_t* next, size_t count);

#ifdef __cplusplus
}
#endif

#endif  // FABLOCK_FOLLOW_H
