// Datasets, for C.
#include "fablock/dataset.h"

#include "c/boundary.hpp"
#include "c/dataset.hpp"
#include "fablock/retention.h"
#include "platform/fail.hpp"

using namespace fablock;
using namespace fablock::c;

const DatasetReader& c::reader(const fablock_dataset* dataset) {
  return std::visit([](const DatasetReader& any) -> const DatasetReader& { return any; },
                    required(dataset, "dataset")->handle);
}

namespace {

Value value_of(const fablock_value& value) {
  const auto bytes = [&] { return bytes_at(value.as.bytes.data, value.as.bytes.size, "a value's bytes"); };
  switch (value.kind) {
    case FABLOCK_NULL:
      return {};
    case FABLOCK_BOOL:
      return value.as.boolean;
    case FABLOCK_INT:
      return value.as.integer;
    case FABLOCK_UINT:
      return value.as.unsigned_integer;
    case FABLOCK_FLOAT:
      return value.as.real;
    case FABLOCK_TEXT:
      return std::string_view(reinterpret_cast<const char*>(bytes().data()), bytes().size());
    case FABLOCK_BYTES:
      return bytes();
    default:
      detail::fail(Errc::invalid_argument, "a value's kind is ", value.kind, ", which names none");
  }
}

Selection selection_at(const fablock_selection* given) {
  Selection selection;
  if (given == nullptr) return selection;
  if (given->from != nullptr) selection.from = *given->from;
  if (given->to != nullptr) selection.to = *given->to;
  if (given->columns == nullptr) return selection;
  std::vector<std::string>& columns = selection.columns.emplace();
  for (const char* const* name = given->columns; *name != nullptr; ++name) columns.emplace_back(*name);
  return selection;
}

int give(RowRange found, fablock_row_range* range) {
  if (range != nullptr) *range = {found.first, found.end};
  return 0;
}

int snapshot_into(const fablock_dataset* dataset, const fablock_selection* given,
                  std::optional<std::chrono::nanoseconds> hold, int64_t timeout, ArrowArrayStream* batches,
                  fablock_row_range* range) {
  return boundary([&] {
    *required(batches, "batches") = {};
    Selection selection = selection_at(given);
    selection.hold = hold;
    const Snapshot snapshot = reader(dataset).snapshot(selection, after(timeout)).value();
    snapshot.export_to(*batches);
    return give(snapshot.range(), range);
  });
}

}  // namespace

const Dataset& c::writer(const fablock_dataset* dataset) {
  const Dataset* const seated = std::get_if<Dataset>(&required(dataset, "dataset")->handle);
  if (seated == nullptr) detail::fail(Errc::invalid_argument, "the dataset was opened only for reading");
  return *seated;
}

std::vector<Value> c::row_at(const fablock_value* values, std::size_t count) {
  std::vector<Value> row(count);
  std::ranges::transform(array(values, count, "values"), row.begin(), value_of);
  return row;
}

int fablock_dataset_open(const fablock_table* table, const char* name, const fablock_field* fields,
                         size_t count, uint64_t size, int64_t timeout, fablock_dataset** dataset) {
  return create(dataset, "dataset", [&] {
    Schema schema;
    for (const fablock_field& field : array(fields, count, "fields"))
      schema.push_back(
          {required(field.name, "a field's name"), required(field.type, "a field's type"), !field.not_null});
    return Dataset::open(*required(table, "table"), required(name, "name"), schema, size, after(timeout));
  });
}

int fablock_dataset_open_arrow(const fablock_table* table, const char* name, const ArrowSchema* schema,
                               uint64_t size, int64_t timeout, fablock_dataset** dataset) {
  return create(dataset, "dataset", [&] {
    return Dataset::open(*required(table, "table"), required(name, "name"),
                         import_schema(*required(schema, "schema")).value(), size, after(timeout));
  });
}

int fablock_dataset_find(const fablock_table* table, const char* name, int64_t timeout,
                         fablock_dataset** dataset) {
  return create(dataset, "dataset", [&] {
    return Dataset::find(*required(table, "table"), required(name, "name"), after(timeout));
  });
}

int fablock_dataset_reader_open(const char* region, const char* name, const fablock_open_options* options,
                                fablock_dataset** dataset) {
  return create(dataset, "dataset", [&] {
    return DatasetReader::open(required(region, "region"), required(name, "name"), convert(options));
  });
}

int fablock_dataset_independent(const fablock_dataset* dataset, fablock_dataset** independent) {
  return create(independent, "independent", [&] { return Result(writer(dataset).independent()); });
}

int fablock_dataset_under(const fablock_dataset* dataset, fablock_guard* guard, fablock_dataset** tied) {
  return create(tied, "tied", [&] { return Result(writer(dataset).under(held(guard))); });
}

void fablock_dataset_close(fablock_dataset* dataset) { delete dataset; }

int fablock_dataset_schema(const fablock_dataset* dataset, ArrowSchema* schema) {
  return boundary(
      [&] { return status(export_schema(reader(dataset).schema(), *required(schema, "schema"))); });
}

int fablock_dataset_append_row(const fablock_dataset* dataset, const fablock_value* values, size_t count,
                               int64_t timeout, fablock_receipt* receipt) {
  return append_into(receipt, [&] { return writer(dataset).append(row_at(values, count), after(timeout)); });
}

int fablock_dataset_append_batch(const fablock_dataset* dataset, const ArrowSchema* schema,
                                 const ArrowArray* batch, int64_t timeout, fablock_receipt* receipt) {
  return append_into(receipt, [&] {
    return writer(dataset).append(*required(schema, "schema"), *required(batch, "batch"), after(timeout));
  });
}

int fablock_dataset_append_stream(const fablock_dataset* dataset, ArrowArrayStream* batches, int64_t timeout,
                                  fablock_receipt* receipt) {
  return append_into(receipt,
                     [&] { return writer(dataset).append(*required(batches, "batches"), after(timeout)); });
}

int fablock_dataset_submit_row(const fablock_dataset* dataset, const fablock_value* values, size_t count,
                               int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                               fablock_submission** submission) {
  return submit_by(timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return writer(dataset).submit(row_at(values, count), options);
  });
}

int fablock_dataset_submit_batch(const fablock_dataset* dataset, const ArrowSchema* schema,
                                 const ArrowArray* batch, int64_t timeout, const fablock_receipts* receipts,
                                 uint64_t tag, fablock_submission** submission) {
  return submit_by(timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return writer(dataset).submit(*required(schema, "schema"), *required(batch, "batch"), options);
  });
}

int fablock_dataset_submit_stream(const fablock_dataset* dataset, ArrowArrayStream* batches, int64_t timeout,
                                  const fablock_receipts* receipts, uint64_t tag,
                                  fablock_submission** submission) {
  return submit_by(timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return writer(dataset).submit(*required(batches, "batches"), options);
  });
}

int fablock_dataset_add_column(const fablock_dataset* dataset, const char* name, const char* type,
                               int64_t timeout) {
  return boundary([&] {
    return status(writer(dataset).add_column(required(name, "name"), required(type, "type"), after(timeout)));
  });
}

int fablock_dataset_drop_before(const fablock_dataset* dataset, uint64_t row, int64_t timeout) {
  return boundary([&] { return status(writer(dataset).drop_before(row, after(timeout))); });
}

int fablock_dataset_bounds(const fablock_dataset* dataset, int64_t timeout, fablock_row_range* range) {
  return boundary([&] { return give(reader(dataset).bounds(after(timeout)).value(), range); });
}

int fablock_dataset_wait(const fablock_dataset* dataset, uint64_t row, int64_t timeout,
                         fablock_row_range* range) {
  return boundary([&] { return give(reader(dataset).wait(row, after(timeout)).value(), range); });
}

int fablock_dataset_snapshot(const fablock_dataset* dataset, const fablock_selection* selection,
                             int64_t timeout, ArrowArrayStream* batches, fablock_row_range* range) {
  return snapshot_into(dataset, selection, {}, timeout, batches, range);
}

int fablock_dataset_held_snapshot(const fablock_dataset* dataset, const fablock_selection* selection,
                                  int64_t hold, int64_t timeout, ArrowArrayStream* batches,
                                  fablock_row_range* range) {
  return snapshot_into(dataset, selection, std::chrono::nanoseconds(hold), timeout, batches, range);
}
