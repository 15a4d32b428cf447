#include "sim/check/samples.hpp"

#include "platform/fail.hpp"

namespace fablock::sim {
namespace {

constexpr SampleId kSlicedOff = 3;

bool has_name(SampleId id) { return id % 5 != 2; }
std::string name_of(SampleId id) {
  return has_name(id) ? std::string(id % 7, static_cast<char>('a' + id % 26)) : "";
}
bool flag_of(SampleId id) { return id % 3 == 0; }

void add_bit(std::vector<std::uint8_t>& bits, std::size_t at, bool bit) {
  bits.resize(at / 8 + 1);
  bits.back() |= (bit ? 1 : 0) << at % 8;
}

ArrowArray borrowed(std::int64_t length, std::int64_t buffer_count, const void** buffers) {
  ArrowArray array{};
  array.length = length;
  array.null_count = -1;
  array.n_buffers = buffer_count;
  array.buffers = buffers;
  array.release = [](ArrowArray* released) { released->release = nullptr; };
  return array;
}

}  // namespace

Schema sample_schema() { return {{"id", "int64", false}, {"name", "string"}, {"flag", "bool"}}; }

SampleRow::SampleRow(SampleId id)
    : name_(name_of(id)), values_{id, has_name(id) ? Value(name_) : Value(), flag_of(id)} {}

SampleBatch::SampleBatch(SampleId first, std::size_t count) {
  export_schema(sample_schema(), schema).value();
  for (std::size_t row = 0; row < count + kSlicedOff; ++row) {
    const SampleId id =
        ids_.emplace_back(row < kSlicedOff ? 1 : first + static_cast<SampleId>(row) - kSlicedOff);
    offsets_.push_back(static_cast<std::int32_t>(names_.append(name_of(id)).size()));
    add_bit(named_, row, has_name(id));
    add_bit(flags_, row, flag_of(id));
  }
  buffers_ = {
      {{nullptr, ids_.data()}, {named_.data(), offsets_.data(), names_.data()}, {nullptr, flags_.data()}}};
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    columns_[column] = borrowed(std::ssize(ids_) - 1, column == 1 ? 3 : 2, buffers_[column].data());
    columns_[column].offset = 1;
    children_[column] = &columns_[column];
  }
  array = borrowed(static_cast<std::int64_t>(count), 1, buffers_.back().data());
  array.offset = kSlicedOff - 1;
  array.n_children = std::ssize(children_);
  array.children = children_.data();
}

Receipt append_samples(const Dataset& dataset, SampleId first, std::size_t count, Deadline deadline) {
  if (count == 1) return dataset.append(SampleRow(first).values(), deadline);
  const SampleBatch batch(first, count);
  return dataset.append(batch.schema, batch.array, deadline);
}

Result<Submission> submit_samples(const Dataset& dataset, SampleId first, std::size_t count) {
  if (count == 1) return dataset.submit(SampleRow(first).values());
  const SampleBatch batch(first, count);
  return dataset.submit(batch.schema, batch.array);
}

Result<NumberedSamples> read_samples(const Snapshot& snapshot) {
  return detail::attempt([&] {
    NumberedSamples samples;
    for (Scan scan = snapshot.scan(); const std::optional<Batch> batch = scan.next().value();) {
      for (std::size_t row = 0; row < batch->size(); ++row) {
        const auto id = std::get<SampleId>(batch->value(0, row));
        const bool named = batch->value(1, row).index() != 0;
        if (id < 0 || named != has_name(id) || batch->text(1, row) != name_of(id) ||
            std::get<bool>(batch->value(2, row)) != flag_of(id))
          throw std::logic_error(detail::text("the columns of row ", batch->first() + row, " do not agree"));
        samples.emplace_back(batch->first() + row, id);
      }
    }
    return samples;
  });
}

}  // namespace fablock::sim
