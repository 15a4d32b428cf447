// Datasets, for C. The calls return as those of fablock.h do, and fablock/dataset.hpp has their rules.
#ifndef FABLOCK_DATASET_H
#define FABLOCK_DATASET_H

#include "fablock/arrow.h"
#include "fablock/fablock.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct fablock_dataset fablock_dataset;

// fablock/schema.hpp names the types, such as "int64" and "timestamp[us]", and the values that each takes.
typedef struct fablock_field {
  const char* name;
  const char* type;
  bool not_null;
} fablock_field;

enum { FABLOCK_NULL, FABLOCK_BOOL, FABLOCK_INT, FABLOCK_UINT, FABLOCK_FLOAT, FABLOCK_TEXT, FABLOCK_BYTES };

// Such as {FABLOCK_INT, {.integer = 7}} or {FABLOCK_TEXT, {.bytes = {"pens", 4}}}.
typedef struct fablock_value {
  int kind;
  union {
    bool boolean;
    int64_t integer;
    uint64_t unsigned_integer;
    double real;
    fablock_bytes bytes;
  } as;
} fablock_value;

// The rows from `first` up to `end`.
typedef struct fablock_row_range {
  uint64_t first;
  uint64_t end;
} fablock_row_range;

// A zero field, or a NULL pointer to it, chooses everything.
typedef struct fablock_selection {
  const char* const* columns;  // Ends with NULL.
  const uint64_t* from;
  const uint64_t* to;
} fablock_selection;

// These open the dataset, creating it if need be. EINVAL, naming the column, if it has another schema.
int fablock_dataset_open(const fablock_table* table, const char* name, const fablock_field* fields,
                         size_t count, uint64_t size, int64_t timeout, fablock_dataset** dataset);
int fablock_dataset_open_arrow(const fablock_table* table, const char* name, const struct ArrowSchema* schema,
                               uint64_t size, int64_t timeout, fablock_dataset** dataset);
// Opens it with the schema that it has, or gives ENOENT.
int fablock_dataset_find(const fablock_table* table, const char* name, int64_t timeout,
                         fablock_dataset** dataset);
// The same from a process that has no seat. Calls that would change the dataset give EINVAL.
int fablock_dataset_reader_open(const char* region, const char* name, const fablock_open_options* options,
                                fablock_dataset** dataset);
// As fablock_column_under().
int fablock_dataset_under(const fablock_dataset* dataset, fablock_guard* guard, fablock_dataset** tied);
// As fablock_column_independent().
int fablock_dataset_independent(const fablock_dataset* dataset, fablock_dataset** independent);
void fablock_dataset_close(fablock_dataset* dataset);
// The caller releases `schema`.
int fablock_dataset_schema(const fablock_dataset* dataset, struct ArrowSchema* schema);

// As fablock_append(). Batches and streams stay the caller's to release.
int fablock_dataset_append_row(const fablock_dataset* dataset, const fablock_value* values, size_t count,
                               int64_t timeout, fablock_receipt* receipt);
int fablock_dataset_append_batch(const fablock_dataset* dataset, const struct ArrowSchema* schema,
                                 const struct ArrowArray* batch, int64_t timeout, fablock_receipt* receipt);
int fablock_dataset_append_stream(const fablock_dataset* dataset, struct ArrowArrayStream* batches,
                                  int64_t timeout, fablock_receipt* receipt);

// As fablock_submit().
int fablock_dataset_submit_row(const fablock_dataset* dataset, const fablock_value* values, size_t count,
                               int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                               fablock_submission** submission);
int fablock_dataset_submit_batch(const fablock_dataset* dataset, const struct ArrowSchema* schema,
                                 const struct ArrowArray* batch, int64_t timeout,
                                 const fablock_receipts* receipts, uint64_t tag,
                                 fablock_submission** submission);
int fablock_dataset_submit_stream(const fablock_dataset* dataset, struct ArrowArrayStream* batches,
                                  int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                                  fablock_submission** submission);

// `type` is a name such as "string" or "int64".
int fablock_dataset_add_column(const fablock_dataset* dataset, const char* name, const char* type,
                               int64_t timeout);
int fablock_dataset_drop_before(const fablock_dataset* dataset, uint64_t row, int64_t timeout);

// The rest take no lock. `range` may be NULL.
int fablock_dataset_bounds(const fablock_dataset* dataset, int64_t timeout, fablock_row_range* range);
// Waits until the end is past `row`.
int fablock_dataset_wait(const fablock_dataset* dataset, uint64_t row, int64_t timeout,
                         fablock_row_range* range);
// The rows that are committed now, as a stream that the caller releases. It gives ESTALE if `from` has been
// dropped. The stream fails with EIO if rows are damaged, or erased before it has read them.
int fablock_dataset_snapshot(const fablock_dataset* dataset, const fablock_selection* selection,
                             int64_t timeout, struct ArrowArrayStream* batches, fablock_row_range* range);

#ifdef __cplusplus
}
#endif

#endif  // FABLOCK_DATASET_H
