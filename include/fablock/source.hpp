// Sources: a writer that restarts neither doubles nor loses a row. docs/sources.md is the manual.
//
// Offsets. Each call gives an offset, which must be above the last that was given. It is committed with the
// call's rows, and outlasts them. Opening the source gives the last one that was committed, or 0.
//
// Openings. Once a source has been opened, no row of an earlier opening of that name lands, from any process.
//
// No holes. Once a row has been refused, or has ended as unknown, later ones fail with Errc::source_closed
// until the source is opened again. If a call itself fails and takes nothing, as at its deadline or for a bad
// argument, it may be made again. But a higher offset then closes the source likewise.
//
// Threads. These are cheap handles that any number of threads may copy, but calls must come in the order of
// their offsets. The rest is as for the Column or Dataset that opened it, with its tie or independence.
#pragma once

#include "fablock/dataset.hpp"

namespace fablock {

namespace detail {
class OpenSource;
struct SourceAccess;
}  // namespace detail

// What the sources of columns and datasets have in common.
class SourceHandle {
 public:
  const std::string& name() const noexcept;
  // The last that is known to be committed. It moves as this opening's receipts become ready.
  std::uint64_t offset() const noexcept;
  // For a binding that may refuse a row before it calls append() or submit(). It counts as a call with that
  // offset which took nothing, so no higher offset can then skip the row.
  void expect(std::uint64_t offset) const;

 protected:
  explicit SourceHandle(std::shared_ptr<detail::OpenSource> open) : open_(std::move(open)) {}

 private:
  friend struct detail::SourceAccess;

  std::shared_ptr<detail::OpenSource> open_;
};

class Column::Source : public SourceHandle {
 public:
  const Column& column() const noexcept { return column_; }

  // As those of Column. A row has at most kMaxSourceRowBytes.
  Receipt append(Bytes row, std::uint64_t offset, Deadline deadline = Deadline::never()) const;
  Result<Submission> submit(Bytes row, std::uint64_t offset, const SubmitOptions& options = {}) const;
  Result<Submission> submit(std::span<const Bytes> rows, std::uint64_t offset,
                            const SubmitOptions& options = {}) const;

 private:
  friend class Column;
  Source(Column column, std::shared_ptr<detail::OpenSource> open)
      : SourceHandle(std::move(open)), column_(std::move(column)) {}

  Column column_;
};

class Dataset::Source : public SourceHandle {
 public:
  const Dataset& dataset() const noexcept { return dataset_; }

  // As those of Dataset. A batch with no rows only moves the offset.
  Receipt append(std::span<const Value> row, std::uint64_t offset,
                 Deadline deadline = Deadline::never()) const;
  Receipt append(std::initializer_list<Value> row, std::uint64_t offset,
                 Deadline deadline = Deadline::never()) const;
  Receipt append(const ArrowSchema& schema, const ArrowArray& batch, std::uint64_t offset,
                 Deadline deadline = Deadline::never()) const;
  Receipt append(ArrowArrayStream& batches, std::uint64_t offset,
                 Deadline deadline = Deadline::never()) const;

  Result<Submission> submit(std::span<const Value> row, std::uint64_t offset,
                            const SubmitOptions& options = {}) const;
  Result<Submission> submit(std::initializer_list<Value> row, std::uint64_t offset,
                            const SubmitOptions& options = {}) const;
  Result<Submission> submit(const ArrowSchema& schema, const ArrowArray& batch, std::uint64_t offset,
                            const SubmitOptions& options = {}) const;
  Result<Submission> submit(ArrowArrayStream& batches, std::uint64_t offset,
                            const SubmitOptions& options = {}) const;

 private:
  friend class Dataset;
  Source(Dataset dataset, std::shared_ptr<detail::OpenSource> open)
      : SourceHandle(std::move(open)), dataset_(std::move(dataset)) {}

  Dataset dataset_;
};

}  // namespace fablock
