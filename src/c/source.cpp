// Sources, for C.
#include "fablock/source.h"

#include "c/boundary.hpp"
#include "c/dataset.hpp"
#include "fablock/source.hpp"
#include "platform/fail.hpp"

using namespace fablock;
using namespace fablock::c;

struct fablock_source {
  std::variant<Column::Source, Dataset::Source> handle;
};

namespace {

// A fablock_sources, with the memory that it points into.
class OwnedSources : public fablock_sources {
 public:
  explicit OwnedSources(std::vector<SourceInfo> found) : fablock_sources{}, found_(std::move(found)) {
    for (const auto& [name, offset] : found_) entries_.push_back({name.c_str(), offset});
    sources = entries_.data();
    count = entries_.size();
  }

 private:
  std::vector<SourceInfo> found_;
  std::vector<fablock_source_info> entries_;
};

template <class List>
int list_into(fablock_sources** into, List&& list) {
  return boundary([&] {
    *required(into, "list") = nullptr;
    *into = new OwnedSources(list().value());
    return 0;
  });
}

template <class Target>
const typename Target::Source& of(const fablock_source* source) {
  if (const auto* const found = std::get_if<typename Target::Source>(&required(source, "source")->handle))
    return *found;
  detail::fail(Errc::invalid_argument, "this call is for the source of a ",
               std::is_same_v<Target, Column> ? "column" : "dataset");
}

// The source hears of the offset before any argument is looked at, so that a refused row cannot be skipped.
template <class Call>
int call_at(const fablock_source* source, uint64_t offset, Call&& call) {
  return boundary([&] {
    const auto expect = [&](const SourceHandle& handle) { handle.expect(offset); };
    if (source != nullptr) std::visit(expect, source->handle);
    return call();
  });
}

template <class Append>
int append_at(const fablock_source* source, uint64_t offset, fablock_receipt* receipt, Append&& append) {
  return call_at(source, offset, [&] { return append_into(receipt, append); });
}

template <class Submit>
int submit_at(const fablock_source* source, uint64_t offset, int64_t timeout,
              const fablock_receipts* receipts, uint64_t tag, fablock_submission** submission,
              Submit&& submit) {
  return call_at(source, offset, [&] { return submit_by(timeout, receipts, tag, submission, submit); });
}

}  // namespace

int fablock_column_source(const fablock_column* column, const char* name, int64_t timeout,
                          fablock_source** source) {
  return create(source, "source",
                [&] { return required(column, "column")->source(required(name, "name"), after(timeout)); });
}

int fablock_dataset_source(const fablock_dataset* dataset, const char* name, int64_t timeout,
                           fablock_source** source) {
  return create(source, "source",
                [&] { return writer(dataset).source(required(name, "name"), after(timeout)); });
}

void fablock_source_close(fablock_source* source) { delete source; }

int fablock_source_offset(const fablock_source* source, uint64_t* offset) {
  return boundary([&] {
    *required(offset, "offset") = std::visit(&SourceHandle::offset, required(source, "source")->handle);
    return 0;
  });
}

int fablock_column_sources(const fablock_column* column, int64_t timeout, fablock_sources** list) {
  return list_into(list, [&] { return required(column, "column")->sources(after(timeout)); });
}

int fablock_dataset_sources(const fablock_dataset* dataset, int64_t timeout, fablock_sources** list) {
  return list_into(list, [&] { return writer(dataset).sources(after(timeout)); });
}

void fablock_sources_free(fablock_sources* list) { delete static_cast<OwnedSources*>(list); }

int fablock_column_remove_source(const fablock_column* column, const char* name, int64_t timeout) {
  return boundary([&] {
    return status(required(column, "column")->remove_source(required(name, "name"), after(timeout)));
  });
}

int fablock_dataset_remove_source(const fablock_dataset* dataset, const char* name, int64_t timeout) {
  return boundary(
      [&] { return status(writer(dataset).remove_source(required(name, "name"), after(timeout))); });
}

int fablock_source_append(const fablock_source* source, const void* row, size_t size, uint64_t offset,
                          int64_t timeout, fablock_receipt* receipt) {
  return append_at(source, offset, receipt, [&] {
    return of<Column>(source).append(bytes_at(row, size, "row"), offset, after(timeout));
  });
}

int fablock_source_submit(const fablock_source* source, const void* row, size_t size, uint64_t offset,
                          int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                          fablock_submission** submission) {
  return submit_at(source, offset, timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return of<Column>(source).submit(bytes_at(row, size, "row"), offset, options);
  });
}

int fablock_source_submit_many(const fablock_source* source, const fablock_bytes* rows, size_t count,
                               uint64_t offset, int64_t timeout, const fablock_receipts* receipts,
                               uint64_t tag, fablock_submission** submission) {
  return submit_at(source, offset, timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return of<Column>(source).submit(rows_at(rows, count), offset, options);
  });
}

int fablock_source_append_row(const fablock_source* source, const fablock_value* values, size_t count,
                              uint64_t offset, int64_t timeout, fablock_receipt* receipt) {
  return append_at(source, offset, receipt,
                   [&] { return of<Dataset>(source).append(row_at(values, count), offset, after(timeout)); });
}

int fablock_source_submit_row(const fablock_source* source, const fablock_value* values, size_t count,
                              uint64_t offset, int64_t timeout, const fablock_receipts* receipts,
                              uint64_t tag, fablock_submission** submission) {
  return submit_at(source, offset, timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return of<Dataset>(source).submit(row_at(values, count), offset, options);
  });
}

int fablock_source_append_batch(const fablock_source* source, const ArrowSchema* schema,
                                const ArrowArray* batch, uint64_t offset, int64_t timeout,
                                fablock_receipt* receipt) {
  return append_at(source, offset, receipt, [&] {
    return of<Dataset>(source).append(*required(schema, "schema"), *required(batch, "batch"), offset,
                                      after(timeout));
  });
}

int fablock_source_submit_batch(const fablock_source* source, const ArrowSchema* schema,
                                const ArrowArray* batch, uint64_t offset, int64_t timeout,
                                const fablock_receipts* receipts, uint64_t tag,
                                fablock_submission** submission) {
  return submit_at(source, offset, timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return of<Dataset>(source).submit(*required(schema, "schema"), *required(batch, "batch"), offset,
                                      options);
  });
}

int fablock_source_append_stream(const fablock_source* source, ArrowArrayStream* batches, uint64_t offset,
                                 int64_t timeout, fablock_receipt* receipt) {
  return append_at(source, offset, receipt, [&] {
    return of<Dataset>(source).append(*required(batches, "batches"), offset, after(timeout));
  });
}

int fablock_source_submit_stream(const fablock_source* source, ArrowArrayStream* batches, uint64_t offset,
                                 int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                                 fablock_submission** submission) {
  return submit_at(source, offset, timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return of<Dataset>(source).submit(*required(batches, "batches"), offset, options);
  });
}
