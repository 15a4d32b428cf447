// Sources, for C. The calls return as those of fablock.h do, and fablock/source.hpp has their rules.
#ifndef FABLOCK_SOURCE_H
#define FABLOCK_SOURCE_H

#include "fablock/dataset.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct fablock_source fablock_source;

typedef struct fablock_source_info {
  const char* name;
  uint64_t offset;
} fablock_source_info;

typedef struct fablock_sources {
  const fablock_source_info* sources;  // In order of name.
  size_t count;
} fablock_sources;

// These open a source, creating it if need be. Rows of its earlier openings then fail with EPIPE.
int fablock_column_source(const fablock_column* column, const char* name, int64_t timeout,
                          fablock_source** source);
int fablock_dataset_source(const fablock_dataset* dataset, const char* name, int64_t timeout,
                           fablock_source** source);
// It frees only the handle.
void fablock_source_close(fablock_source* source);
// The last offset that is known to be committed, or 0.
int fablock_source_offset(const fablock_source* source, uint64_t* offset);

int fablock_column_sources(const fablock_column* column, int64_t timeout, fablock_sources** list);
int fablock_dataset_sources(const fablock_dataset* dataset, int64_t timeout, fablock_sources** list);
void fablock_sources_free(fablock_sources* list);
int fablock_column_remove_source(const fablock_column* column, const char* name, int64_t timeout);
int fablock_dataset_remove_source(const fablock_dataset* dataset, const char* name, int64_t timeout);

// For a column's source, as fablock_append(), fablock_submit() and fablock_submit_many(). A dataset's gives
// EINVAL.
int fablock_source_append(const fablock_source* source, const void* row, size_t size, uint64_t offset,
                          int64_t timeout, fablock_receipt* receipt);
int fablock_source_submit(const fablock_source* source, const void* row, size_t size, uint64_t offset,
                          int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                          fablock_submission** submission);
int fablock_source_submit_many(const fablock_source* source, const fablock_bytes* rows, size_t count,
                               uint64_t offset, int64_t timeout, const fablock_receipts* receipts,
                               uint64_t tag, fablock_submission** submission);

// For a dataset's source, as fablock_dataset_append_row() and the rest. A column's gives EINVAL.
int fablock_source_append_row(const fablock_source* source, const fablock_value* values, size_t count,
                              uint64_t offset, int64_t timeout, fablock_receipt* receipt);
int fablock_source_append_batch(const fablock_source* source, const struct ArrowSchema* schema,
                                const struct ArrowArray* batch, uint64_t offset, int64_t timeout,
                                fablock_receipt* receipt);
int fablock_source_append_stream(const fablock_source* source, struct ArrowArrayStream* batches,
                                 uint64_t offset, int64_t timeout, fablock_receipt* receipt);
int fablock_source_submit_row(const fablock_source* source, const fablock_value* values, size_t count,
                              uint64_t offset, int64_t timeout, const fablock_receipts* receipts,
                              uint64_t tag, fablock_submission** submission);
int fablock_source_submit_batch(const fablock_source* source, const struct ArrowSchema* schema,
                                const struct ArrowArray* batch, uint64_t offset, int64_t timeout,
                                const fablock_receipts* receipts, uint64_t tag,
                                fablock_submission** submission);
int fablock_source_submit_stream(const fablock_source* source, struct ArrowArrayStream* batches,
                                 uint64_t offset, int64_t timeout, const fablock_receipts* receipts,
                                 uint64_t tag, fablock_submission** submission);

#ifdef __cplusplus
}
#endif

#endif  // FABLOCK_SOURCE_H
