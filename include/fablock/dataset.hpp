// Datasets: named, typed columns with one row numbering, in one domain. docs/datasets.md is the manual.
//
// Commits. An append or a submission has the outcomes, order and tokens that it has for a Column, however
// many rows it brings: all are committed side by side, or none. Receipt::position orders the commits, and is
// not a row number. A dataset's lock guards only its rows, so these calls clear the dirty notice.
//
// Arrow. Arrays and streams that a call is given stay the caller's to release, once it has returned. Their
// columns are matched by name. A nullable one may be left out. Only layouts are converted: large strings and
// binaries, views and dictionaries. Arrow's C interface gives a stream one schema, and an array does not say
// its type. So a batch is refused if its layout differs from that schema, but only its producer can know that
// it has floats in place of integers.
//
// Threads. These are cheap handles that any number of threads may copy and use, but a Scan serves one at a
// time.
#pragma once

#include <initializer_list>

#include "fablock/schema.hpp"
#include "fablock/submit.hpp"

namespace fablock {

namespace detail {
class DatasetNews;
class DatasetSource;
struct ScanState;
struct SnapshotData;
}  // namespace detail

// The rows from `first` up to `end`.
struct RowRange {
  RowNumber first = 0;
  RowNumber end = 0;

  bool operator==(const RowRange&) const = default;
};

struct Selection {
  std::optional<std::vector<std::string>> columns{};  // In this order. By default all.
  // By default the first row that is kept. One that was dropped, lost in a restore or in an earlier dataset
  // of that name fails with Errc::truncated, and one past the end with Errc::out_of_range. Here and in
  // wait(), 0 stands for the first row that the dataset ever had.
  std::optional<RowNumber> from{};
  std::optional<RowNumber> to{};  // Rows from here on are left out.
  // None of its rows is dropped for this long, or until the snapshot is released or this peer is revoked. It
  // needs a seat, and takes the dataset's lock for a moment.
  std::optional<std::chrono::nanoseconds> hold{};
};

// One pass through a snapshot, which its copies share.
class Scan {
 public:
  // Empty at the end. It fails with Errc::truncated if the rows have been erased since the snapshot was
  // taken, and with Errc::corrupt if they are damaged. After a failure it stands where it stood.
  Result<std::optional<Batch>> next(Deadline deadline = Deadline::never());

 private:
  friend class Snapshot;
  explicit Scan(std::shared_ptr<detail::ScanState> state) : state_(std::move(state)) {}

  std::shared_ptr<detail::ScanState> state_;
};

// The rows that were committed at one moment. It holds no lock and copies little: each scan reads them anew.
class Snapshot {
 public:
  const Schema& schema() const noexcept;
  // A later snapshot from `range().end` goes on where this one stops. If `to` lay in a gap, that is its far
  // side, unless no row follows the gap yet.
  RowRange range() const noexcept;
  // How many rows it has. That is the length of its range, unless a restore left a gap there.
  Result<std::uint64_t> count(Deadline deadline = Deadline::never()) const;

  Scan scan() const;
  // A new scan as a stream of record batches. The caller releases `out`.
  void export_to(ArrowArrayStream& out) const;
  // Ends its hold, as does the end of its last copy, scan and stream. It can still be read.
  void release() const;

 private:
  friend class DatasetReader;
  friend class detail::DatasetNews;
  explicit Snapshot(std::shared_ptr<const detail::SnapshotData> data) : data_(std::move(data)) {}

  std::shared_ptr<const detail::SnapshotData> data_;
};

// Reading, which takes no lock, never delays a writer, and goes on through a revocation.
class DatasetReader {
 public:
  // From a process that has no seat. It fails with Errc::invalid_argument if the domain is no dataset.
  static Result<DatasetReader> open(const std::string& region, std::string_view name,
                                    const OpenOptions& options = {});

  // As this handle last saw it. Each read looks for added columns. The result lasts as long as the handle
  // does.
  const Schema& schema() const noexcept;
  Result<RowRange> bounds(Deadline deadline = Deadline::never()) const;
  Result<Snapshot> snapshot(const Selection& selection = {}, Deadline deadline = Deadline::never()) const;
  // Waits until there is a row from `row` on, or that one is known to be lost, and gives the bounds. It
  // polls, since no host can wake another.
  Result<RowRange> wait(RowNumber row, Deadline deadline = Deadline::never()) const;
  // As Column::position_at, for Selection::from.
  Result<RowNumber> row_at(std::chrono::system_clock::time_point time,
                           Deadline deadline = Deadline::never()) const;

 protected:
  explicit DatasetReader(std::shared_ptr<detail::DatasetSource> source) : source_(std::move(source)) {}
  const std::shared_ptr<detail::DatasetSource>& contents() const noexcept { return source_; }

 private:
  std::shared_ptr<detail::DatasetSource> source_;
};

namespace detail {
class DatasetInput;
}  // namespace detail

class Dataset : public DatasetReader {
 public:
  class Source;

  // Opens the dataset, creating it if need be, as Table::domain() does. If it exists with another schema, it
  // fails with Errc::invalid_argument and names the column. The schema may stop short of added columns.
  static Result<Dataset> open(const Table& table, std::string_view name, const Schema& schema,
                              std::uint64_t size = 0, Deadline deadline = Deadline::never());
  // Opens it with the schema that it has, or fails with Errc::not_found.
  static Result<Dataset> find(const Table& table, std::string_view name,
                              Deadline deadline = Deadline::never());

  const Domain& domain() const noexcept { return log_.domain(); }
  // As Column::under and Column::independent.
  Dataset under(const Guard& guard) const;
  Dataset independent() const;

  // As Column::append. Rows that do not fit fail with Errc::column_full. A row has a value for each original
  // column, and may go on with the added ones that this handle named to open() and add_column(), in that
  // order. A longer row goes by the order of schema(), and one that could well mean either is refused.
  Receipt append(std::span<const Value> row, Deadline deadline = Deadline::never()) const;
  Receipt append(std::initializer_list<Value> row, Deadline deadline = Deadline::never()) const;
  Receipt append(const ArrowSchema& schema, const ArrowArray& batch,
                 Deadline deadline = Deadline::never()) const;
  // It reads the stream to its end first, and commits all its batches as one. So another try needs a new
  // stream, and no error of this call or of its submit() is transient.
  Receipt append(ArrowArrayStream& batches, Deadline deadline = Deadline::never()) const;

  // As Column::submit. They copy the rows.
  Result<Submission> submit(std::span<const Value> row, const SubmitOptions& options = {}) const;
  Result<Submission> submit(std::initializer_list<Value> row, const SubmitOptions& options = {}) const;
  Result<Submission> submit(const ArrowSchema& schema, const ArrowArray& batch,
                            const SubmitOptions& options = {}) const;
  Result<Submission> submit(ArrowArrayStream& batches, const SubmitOptions& options = {}) const;

  // As those of Column. See fablock/source.hpp.
  Result<Source> source(std::string_view name, Deadline deadline = Deadline::never()) const;
  Result<std::vector<SourceInfo>> sources(Deadline deadline = Deadline::never()) const;
  Result<> remove_source(std::string_view name, Deadline deadline = Deadline::never()) const;

  // Adds a nullable column after the others. It is null in the rows so far, and in any that leave it out. If
  // the dataset has that column already, it does nothing, so it may be repeated after a failure.
  Result<> add_column(std::string_view name, std::string_view type,
                      Deadline deadline = Deadline::never()) const;

  // Drops every row before that one from every column, or drops nothing. It may be repeated after a failure.
  // The space of a block of rows is erased and reused once all of them have been dropped. It fails with
  // Errc::busy if a held snapshot has one of the rows.
  Result<> drop_before(RowNumber row, Deadline deadline = Deadline::never()) const;
  // As Column::keep and Column::retention.
  Result<> keep(const Retention& retention, Deadline deadline = Deadline::never()) const {
    return log_.keep(retention, deadline);
  }
  Result<Retention> retention(Deadline deadline = Deadline::never()) const {
    return log_.retention(deadline);
  }

 private:
  friend class detail::DatasetInput;
  Dataset(std::shared_ptr<detail::DatasetSource> source, Domain domain)
      : DatasetReader(std::move(source)), log_(std::move(domain), OnDirty::mark_clean) {}

  Column log_;
};

}  // namespace fablock
