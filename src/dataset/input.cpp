#include "dataset/input.hpp"

#include "dataset/arrow_import.hpp"
#include "dataset/row.hpp"
#include "dataset/source.hpp"
#include "dataset/stream.hpp"
#include "platform/memory.hpp"
#include "submit/calls.hpp"

namespace fablock::detail {
namespace {

// Fewer rows than this go through the log, since a scan would pay for each small block for as long as it is
// kept.
constexpr std::uint64_t kFewestBulkRows = 4096;

OpenDomain& open_of(const Dataset& dataset) { return *Access::open(dataset.domain()); }

// With a stamp, if they turn out to have one.
bool fits_log(const Dataset& dataset, std::size_t bytes) {
  return log_frame_lines(bytes + sizeof(SourceStamp)) <= most_loose_lines(open_of(dataset).entry());
}

std::vector<std::byte> frame_of(const Bulk& bulk) {
  std::vector<Array> columns = arrays_for(bulk.types);
  for (const Slice& slice : bulk.slices) {
    for (std::size_t column = 0; column < columns.size(); ++column)
      columns[column].add(slice.columns[column], 0, slice.rows);
  }
  return encode_rows(*bulk.shape, columns);
}

// For one row that is too large for the log.
Bulk bulk_of(const std::shared_ptr<const Shape>& shape, Bytes frame) {
  std::vector<Array> columns = arrays_for(shape->types);
  unpack_frame(*shape, frame, pointers_to(columns));
  Bulk bulk(shape, {slice_of(columns)});
  bulk.owned.push_back(std::move(columns));
  return bulk;
}

}  // namespace

const Shape& DatasetInput::shape_of(const Dataset& dataset) { return dataset.contents()->stored()->shape; }

const Shape& DatasetInput::fresh_shape_of(const Dataset& dataset, Deadline deadline) {
  DatasetSource& source = *dataset.contents();
  source.maker.call([&] { source.look_at_shape(deadline.from(source.platform.now())); }).value();
  return shape_of(dataset);
}

OwnColumns& DatasetInput::own_columns_of(const Dataset& dataset) { return dataset.contents()->own_columns; }

const Shape& DatasetInput::shape_for(const Dataset& dataset, Deadline deadline, const ArrowSchema& schema) {
  const Shape& known = shape_of(dataset);
  return names_a_stranger(known, schema) ? fresh_shape_of(dataset, deadline) : known;
}

// Another peer may have grown the dataset. The look is bounded, since Python makes it with its lock held.
Allowance DatasetInput::allowance_of(const Dataset& dataset, Deadline deadline) {
  const auto size = [&dataset] { return open_of(dataset).latest().get()->extent.size; };
  const auto raise = [&dataset, size, deadline](std::uint64_t needed) {
    const Time now = dataset.contents()->platform.now();
    const Time until = std::min(deadline.from(now), now + kLongestSilence);
    const Result<> asked = attempt([&] { fresh_shape_of(dataset, until); });
    if (asked.is(Errc::timeout) && until != deadline.from(now)) fail(Errc::unavailable, asked.error().what());
    asked.value();
    if (needed <= size()) return size();
    fail(Errc::invalid_argument, "the rows need at least ", needed, " bytes, and the dataset '",
         dataset.domain().name(), "' has only ", size(),
         " even when it is empty: grow it, or send less at once");
  };
  return {size(), raise};
}

std::shared_ptr<const Shape> DatasetInput::shared_shape() const {
  return {dataset_.contents()->owner_of(*shape_), shape_};
}

DatasetInput::DatasetInput(const Dataset& dataset, std::span<const Value> row, Deadline deadline)
    : dataset_(dataset), shape_(&shape_of(dataset)) {
  if (row.size() > shape_->size()) shape_ = &fresh_shape_of(dataset, deadline);
  const std::vector<std::size_t> places = own_columns_of(dataset).places_of_row(*shape_, row.size());
  std::vector<Value> placed(places.empty() ? 0 : std::ranges::max(places) + 1);
  for (std::size_t value = 0; value < places.size(); ++value) placed[places[value]] = row[value];
  take_row(places.empty() ? row : placed);
}

DatasetInput::DatasetInput(const Dataset& dataset, const Shape& shape, std::span<const Value> row)
    : dataset_(dataset), shape_(&shape) {
  take_row(row);
}

void DatasetInput::take_row(std::span<const Value> row) {
  frame_ = encode_row(*shape_, row);
  if (!fits_log(dataset_, frame_.size()))
    bulk_ = std::make_shared<Bulk>(bulk_of(shared_shape(), std::exchange(frame_, {})));
}

DatasetInput::DatasetInput(const Dataset& dataset, const ArrowSchema& schema, const ArrowArray& batch,
                           Deadline deadline)
    : DatasetInput(dataset, Importer(shape_for(dataset, deadline, schema), schema), batch, deadline) {}

DatasetInput::DatasetInput(const Dataset& dataset, const Importer& importer, const ArrowArray& batch,
                           Deadline deadline)
    : dataset_(dataset), shape_(&importer.shape()) {
  Allowance allowance = allowance_of(dataset, deadline);
  take({importer.view(batch, allowance)});
}

DatasetInput::DatasetInput(const Dataset& dataset, ArrowArrayStream& batches, Deadline deadline,
                           Deadline for_each_batch)
    : dataset_(dataset) {
  take_stream([&] { return read_all(batches, deadline); }, for_each_batch);
}

DatasetInput::DatasetInput(const Dataset& dataset, const Shape& shape,
                           const std::function<std::vector<Slice>()>& read, Deadline deadline)
    : dataset_(dataset), shape_(&shape) {
  take_stream(read, deadline);
}

void DatasetInput::take_stream(const std::function<std::vector<Slice>()>& read, Deadline deadline) {
  auto& reading = dataset_.contents()->platform.locals().get<StreamReading>();
  StreamReading outer = std::exchange(reading, {deadline});
  const Result<> was_read = attempt_in_memory([&] {
    std::vector<Slice> slices = read();
    had_batches_ = !slices.empty();
    take(std::move(slices));
  });
  const auto failure = std::exchange(reading, std::move(outer)).failure;
  if (!was_read && failure) throw with_stream_used(*failure);
  if (was_read.is(Errc::system)) throw with_stream_used(was_read.error());
  was_read.value();
}

std::vector<Slice> DatasetInput::read_all(ArrowArrayStream& batches, Deadline deadline) {
  const Importer importer = Importer::of(batches, std::bind_front(shape_for, std::cref(dataset_), deadline));
  shape_ = &importer.shape();
  Allowance allowance = allowance_of(dataset_, deadline);
  std::vector<Slice> slices;
  for (;;) {
    ArrowArray& batch = *batches_.emplace_back(new ArrowArray{});
    check_stream(batches, batches.get_next(&batches, &batch));
    if (batch.release == nullptr) return slices;
    slices.push_back(importer.view(batch, allowance));
  }
}

void DatasetInput::Release::operator()(ArrowArray* batch) const {
  if (batch->release != nullptr) batch->release(batch);
  delete batch;
}

void DatasetInput::take(std::vector<Slice> slices) {
  bulk_ = std::make_shared<Bulk>(shared_shape(), std::move(slices));
  if (bulk_->rows >= kFewestBulkRows || !fits_log(dataset_, bulk_->bytes)) return;
  frame_ = frame_of(*bulk_);
  if (fits_log(dataset_, frame_.size())) bulk_.reset();
}

Receipt DatasetInput::append(Deadline deadline) const {
  return append_job(dataset_.log_, deadline, [&](Job& job) {
    job.step = step;
    if (bulk_) return job.lend_bulk(bulk_);
    job.add_row(frame_);
  });
}

void DatasetInput::copy_into(Job& job) {
  job.step = step;
  if (bulk_ && bulk_->owned.empty()) bulk_ = std::make_shared<Bulk>(bulk_->copy());
  if (bulk_) return job.add_bulk(bulk_);
  job.rows.reserve(packed_size(frame_, job.step));
  job.add_row(frame_);
}

Result<Submission> DatasetInput::submit(const SubmitOptions& options) {
  return submit_job(dataset_.log_, options, [&](Job& job) { copy_into(job); });
}

Result<Submission> DatasetInput::place() {
  return place_job(dataset_.log_, {}, [&](Job& job) { copy_into(job); });
}

Receipt append_stream(const Dataset& dataset, SourceStep step, Deadline deadline, ArrowArrayStream& batches) {
  const EarlierGuardsScope before_reading(open_of(dataset).peer().platform());
  Result<DatasetInput> input = attempt([&] { return DatasetInput(dataset, batches, deadline, deadline); });
  if (!input) return {.error = input.error()};
  input->step = std::move(step);
  return with_stream_used(input->append(deadline));
}

Result<Submission> submit_stream(const Dataset& dataset, SourceStep step, const SubmitOptions& options,
                                 ArrowArrayStream& batches) {
  const EarlierGuardsScope before_reading(open_of(dataset).peer().platform());
  Result<DatasetInput> input =
      attempt([&] { return DatasetInput(dataset, batches, options.room, Deadline::never()); });
  if (!input) return input.error();
  input->step = std::move(step);
  return with_stream_used(input->submit(options));
}

Error with_stream_used(const Error& error) {
  return {error.code(), text(error.what(), "; the stream has been read, so another try needs a new one"),
          false};
}

Receipt with_stream_used(Receipt receipt) {
  if (receipt.error) receipt.error = with_stream_used(*receipt.error);
  return receipt;
}

Result<Submission> with_stream_used(Result<Submission> submission) {
  if (!submission) return with_stream_used(submission.error());
  return submission;
}

}  // namespace fablock::detail
