// What Python gives a dataset: Arrow's capsules, or one row of plain values.
#pragma once

#include "calls.hpp"
#include "dataset/input.hpp"

namespace fablock::python {

void prepare_rows();

// Checked rows, with the objects that they borrow from. A stream has been read to its end.
// How long a call may take to ask the region about a column that its handle does not know.
struct SchemaLook {
  Timeout timeout{};
};

class PreparedRows {
 public:
  PreparedRows(const Dataset& dataset, py::handle rows, SchemaLook look, Timeout for_each_batch = {});
  // Rows of plain values.
  PreparedRows(const Dataset& dataset, const std::vector<py::object>& rows, SchemaLook look);
  PreparedRows(const PreparedRows&) = delete;

  detail::DatasetInput& input() { return *input_; }
  // The same object would give these rows no more.
  bool used_stream() const { return used_stream_; }
  template <class Outcome>
  Outcome outcome_of(Outcome outcome) const {
    return used_stream_ ? detail::with_stream_used(std::move(outcome)) : std::move(outcome);
  }

 private:
  void read_stream(const Dataset& dataset, py::handle rows, Deadline deadline);
  void read_batches(const Dataset& dataset, py::handle reader, Deadline deadline);
  void read_capsule(const Dataset& dataset, py::handle rows, Deadline deadline);

  const SchemaLook look_;
  bool used_stream_ = false;
  py::object capsules_;
  std::vector<detail::Bulk> copies_;    // Of a reader's batches.
  std::vector<detail::Array> columns_;  // Of several plain rows.
  std::optional<detail::DatasetInput> input_;
};

// A dataset's calls, and those of its sources. The last is for asyncio.
Receipt append_to(const Dataset& dataset, const detail::SourceStep& step, py::handle rows, Timeout timeout);
SharedSubmission submit_to(const Dataset& dataset, const detail::SourceStep& step, py::handle rows,
                           Timeout timeout, std::optional<const SharedReceipts*> receipts, std::uint64_t tag);
SharedSubmission place_in(const Dataset& dataset, const detail::SourceStep& step, const SharedCaller& caller,
                          py::handle rows);

// From an object that has __arrow_c_schema__, or a mapping of names to types.
Schema schema_from(py::handle schema);
py::dict schema_as_dict(const Schema& schema);
py::capsule schema_capsule(const Schema& schema);
py::capsule stream_capsule(const Snapshot& snapshot);

}  // namespace fablock::python
