// Rows that come through a source.
#include "dataset/input.hpp"
#include "source/access.hpp"

namespace fablock {

using namespace detail;

const std::string& SourceHandle::name() const noexcept { return open_->name(); }

std::uint64_t SourceHandle::offset() const noexcept { return open_->committed(); }

void SourceHandle::expect(std::uint64_t offset) const { open_->expect(offset); }

Receipt Column::Source::append(Bytes row, std::uint64_t offset, Deadline deadline) const {
  SourceStep step = SourceAccess::step(*this, offset);
  const auto fill = [&](Job& job) {
    job.step = std::move(step);
    fill_with(job, column_, {&row, 1});
  };
  return append_job(column_, deadline, std::ref(fill));
}

Result<Submission> Column::Source::submit(Bytes row, std::uint64_t offset,
                                          const SubmitOptions& options) const {
  return submit({&row, 1}, offset, options);
}

Result<Submission> Column::Source::submit(std::span<const Bytes> rows, std::uint64_t offset,
                                          const SubmitOptions& options) const {
  return submit_rows(column_, rows, options, SourceAccess::step(*this, offset));
}

Receipt Dataset::Source::append(std::span<const Value> row, std::uint64_t offset, Deadline deadline) const {
  return append_input(dataset_, SourceAccess::step(*this, offset), deadline, row);
}

Receipt Dataset::Source::append(std::initializer_list<Value> row, std::uint64_t offset,
                                Deadline deadline) const {
  return append(std::span(row), offset, deadline);
}

Receipt Dataset::Source::append(const ArrowSchema& schema, const ArrowArray& batch, std::uint64_t offset,
                                Deadline deadline) const {
  return append_input(dataset_, SourceAccess::step(*this, offset), deadline, schema, batch);
}

Receipt Dataset::Source::append(ArrowArrayStream& batches, std::uint64_t offset, Deadline deadline) const {
  return append_stream(dataset_, SourceAccess::step(*this, offset), deadline, batches);
}

Result<Submission> Dataset::Source::submit(std::span<const Value> row, std::uint64_t offset,
                                           const SubmitOptions& options) const {
  return submit_input(dataset_, SourceAccess::step(*this, offset), options, row);
}

Result<Submission> Dataset::Source::submit(std::initializer_list<Value> row, std::uint64_t offset,
                                           const SubmitOptions& options) const {
  return submit(std::span(row), offset, options);
}

Result<Submission> Dataset::Source::submit(const ArrowSchema& schema, const ArrowArray& batch,
                                           std::uint64_t offset, const SubmitOptions& options) const {
  return submit_input(dataset_, SourceAccess::step(*this, offset), options, schema, batch);
}

Result<Submission> Dataset::Source::submit(ArrowArrayStream& batches, std::uint64_t offset,
                                           const SubmitOptions& options) const {
  return submit_stream(dataset_, SourceAccess::step(*this, offset), options, batches);
}

}  // namespace fablock
