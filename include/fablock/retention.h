// Retention, for C. The calls return as those of fablock.h do, and docs/retention.md has their rules.
#ifndef FABLOCK_RETENTION_H
#define FABLOCK_RETENTION_H

#include "fablock/dataset.h"

#ifdef __cplusplus
extern "C" {
#endif

// A zero field is no limit.
typedef struct fablock_retention {
  uint64_t bytes;
  int64_t age;  // In nanoseconds.
} fablock_retention;

// These replace both limits. With NULL there are none.
int fablock_column_keep(const fablock_column* column, const fablock_retention* retention, int64_t timeout);
int fablock_dataset_keep(const fablock_dataset* dataset, const fablock_retention* retention, int64_t timeout);

int fablock_column_retention(const fablock_column* column, int64_t timeout, fablock_retention* retention);
int fablock_dataset_retention(const fablock_dataset* dataset, int64_t timeout, fablock_retention* retention);

// Where to read from for the rows that were committed at that time or later. It is in nanoseconds since 1970.
int fablock_column_position_at(const fablock_column* column, int64_t time, int64_t timeout,
                               uint64_t* position);
int fablock_reader_position_at(const fablock_reader* reader, int64_t time, uint64_t* position);
int fablock_dataset_row_at(const fablock_dataset* dataset, int64_t time, int64_t timeout, uint64_t* row);

// As fablock_dataset_snapshot(), but none of its rows is dropped for `hold` nanoseconds, or until the stream
// is released.
int fablock_dataset_held_snapshot(const fablock_dataset* dataset, const fablock_selection* selection,
                                  int64_t hold, int64_t timeout, struct ArrowArrayStream* batches,
                                  fablock_row_range* range);

#ifdef __cplusplus
}
#endif

#endif  // FABLOCK_RETENTION_H
