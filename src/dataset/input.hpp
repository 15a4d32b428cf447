// Rows that have been checked against a dataset's schema, on their way to it. A binding may try them several
// times.
#pragma once

#include <functional>

#include "dataset/own_columns.hpp"
#include "fablock/dataset.hpp"
#include "packed/bulk.hpp"
#include "submit/open_source.hpp"
#include "table/fence.hpp"

namespace fablock::detail {

class Allowance;
class Importer;
struct Job;

class DatasetInput {
 public:
  // These fail with Errc::invalid_argument, and name the column. It borrows the dataset and the array. The
  // deadline bounds any look at the schema.
  DatasetInput(const Dataset& dataset, std::span<const Value> row, Deadline deadline);
  DatasetInput(const Dataset& dataset, const ArrowSchema& schema, const ArrowArray& batch, Deadline deadline);
  DatasetInput(const Dataset& dataset, const Importer& importer, const ArrowArray& batch, Deadline deadline);
  // For a row that is in the order of that shape, whatever the handle's own columns are.
  DatasetInput(const Dataset& dataset, const Shape& shape, std::span<const Value> row);
  // If the stream is a snapshot's, `for_each_batch` bounds the wait for each batch, and its errors keep their
  // codes.
  DatasetInput(const Dataset& dataset, ArrowArrayStream& batches, Deadline deadline, Deadline for_each_batch);
  // The same for a stream that `read` takes in and checks with an Importer. It borrows those batches.
  DatasetInput(const Dataset& dataset, const Shape& shape, const std::function<std::vector<Slice>()>& read,
               Deadline deadline);

  // As the handle last saw it. It lasts as long as the handle does.
  static const Shape& shape_of(const Dataset& dataset);
  // For rows with a column that that lacks. It asks the region, since another peer may have added one.
  static const Shape& fresh_shape_of(const Dataset& dataset, Deadline deadline);
  static const Shape& shape_for(const Dataset& dataset, Deadline deadline, const ArrowSchema& schema);
  static OwnColumns& own_columns_of(const Dataset& dataset);
  // It fails with Errc::invalid_argument once more has been taken than the whole dataset has.
  static Allowance allowance_of(const Dataset& dataset, Deadline deadline);
  bool had_batches() const { return had_batches_; }  // Of a stream.
  std::size_t bytes() const { return bulk_ ? bulk_->bytes : frame_.size(); }

  Receipt append(Deadline deadline) const;
  Result<Submission> submit(const SubmitOptions& options);
  // As place_job().
  Result<Submission> place();

  SourceStep step;  // If the rows come through a source.

 private:
  struct Release {
    void operator()(ArrowArray* batch) const;
  };

  void take_stream(const std::function<std::vector<Slice>()>& read, Deadline deadline);
  std::vector<Slice> read_all(ArrowArrayStream& batches, Deadline deadline);
  void take_row(std::span<const Value> row);
  void take(std::vector<Slice> slices);
  void copy_into(Job& job);
  std::shared_ptr<const Shape> shared_shape() const;

  const Dataset& dataset_;
  const Shape* shape_ = nullptr;
  std::vector<std::unique_ptr<ArrowArray, Release>> batches_;  // Those that it took from a stream.
  std::vector<std::byte> frame_;                               // Of loose rows, unless it has `bulk_`.
  std::shared_ptr<const Bulk> bulk_;
  bool had_batches_ = false;
};

// The public calls. `rows` are as for DatasetInput.
template <class... Rows>
Receipt append_input(const Dataset& dataset, SourceStep step, Deadline deadline, Rows&&... rows) {
  const EarlierGuardsScope before_converting(dataset.domain());
  Result<DatasetInput> input = attempt([&] { return DatasetInput(dataset, rows..., deadline); });
  if (!input) return {.error = input.error()};
  input->step = std::move(step);
  return input->append(deadline);
}
template <class... Rows>
Result<Submission> submit_input(const Dataset& dataset, SourceStep step, const SubmitOptions& options,
                                Rows&&... rows) {
  const EarlierGuardsScope before_converting(dataset.domain());
  Result<DatasetInput> input = attempt([&] { return DatasetInput(dataset, rows..., options.room); });
  if (!input) return input.error();
  input->step = std::move(step);
  return input->submit(options);
}
Receipt append_stream(const Dataset& dataset, SourceStep step, Deadline deadline, ArrowArrayStream& batches);
Result<Submission> submit_stream(const Dataset& dataset, SourceStep step, const SubmitOptions& options,
                                 ArrowArrayStream& batches);

// For a call that has read its stream. The same call would now find no rows and succeed, so no failure is
// transient.
Error with_stream_used(const Error& error);
Receipt with_stream_used(Receipt receipt);
Result<Submission> with_stream_used(Result<Submission> submission);

}  // namespace fablock::detail
