#include "appending.hpp"
#include "dataset/input.hpp"
#include "objects.hpp"
#include "submit/calls.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;

SharedSubmission submit_one(const Column& column, py::handle row, Timeout timeout, OptionalReceipts receipts,
                            std::uint64_t tag, Under under) {
  if (under) return submit_one(tied(column, under), row, timeout, receipts, tag, {});
  const Buffer buffer(row);
  return submit_by(column.domain(), buffer.bytes().size(), timeout, receipts, tag,
                   [&](const SubmitOptions& options) { return column.submit(buffer.bytes(), options); });
}

SharedSubmission submit_many(const Column& column, const std::vector<py::object>& rows, Timeout timeout,
                             OptionalReceipts receipts, std::uint64_t tag, Under under) {
  if (under) return submit_many(tied(column, under), rows, timeout, receipts, tag, {});
  const Buffers buffers(rows);
  return submit_by(column.domain(), buffers.size(), timeout, receipts, tag,
                   [&](const SubmitOptions& options) { return column.submit(buffers.bytes(), options); });
}

SharedSubmission submit_to_all(const std::vector<Column>& columns, const std::vector<py::object>& rows,
                               Timeout timeout, OptionalReceipts receipts, std::uint64_t tag, Under under) {
  if (under) return submit_to_all(tied(columns, under), rows, timeout, receipts, tag, {});
  if (columns.empty()) throw Error(Errc::invalid_argument, "a row needs at least one column");
  const Buffers buffers(rows);
  return submit_by(
      columns.front().domain(), buffers.size(), timeout, receipts, tag,
      [&](const SubmitOptions& options) { return submit_all(columns, buffers.bytes(), options); });
}

Receipt outcome_of(const SharedSubmission& shared, Receipt receipt) {
  return committed(shared.used_stream ? detail::with_stream_used(std::move(receipt)) : std::move(receipt));
}

Receipt wait(const SharedSubmission& shared, Timeout timeout) {
  const auto within = [&](Deadline deadline) { return shared.submission.wait(deadline); };
  Result<Receipt> receipt =
      shared.submission.done() ? within(deadline_for(timeout)) : wait_in_line(timeout, within);
  if (receipt.is(Errc::timeout) || receipt.is(Errc::cancelled) || receipt.is(Errc::invalid_argument))
    raise("pending", receipt.error());
  return outcome_of(shared, *std::move(receipt));
}

void check_await(const SharedSubmission& shared) {
  const Acting acting;
  detail::check_await(shared.submission).value();
}

void check_room(const SharedSubmission& shared) {
  const Acting acting;
  detail::check_room(shared.submission).value();
}

// It raises unless the rows have their own receipt, or are being committed.
void abandon(const SharedSubmission& shared, bool at_any_cost) {
  const Acting acting;
  std::optional<Receipt> left =
      Stops().around([&] { return detail::abandon(shared.submission, at_any_cost); }).value();
  if (left) std::ignore = outcome_of(shared, *std::move(left));
}

SharedSubmission place_row(const Column& column, const SharedCaller& caller, py::handle row, Under under) {
  const Buffer buffer(row);
  const Column target = tied(column, under);
  const Acting acting(caller);
  return {detail::place_rows(target, std::array{buffer.bytes()}).value(), PeerName(column.domain())};
}

// If it raises, the rows have been taken back.
void stop_waiting_for_room(const SharedSubmission& shared) {
  Stops().around([&] { return detail::wait_for_room(shared.submission, std::chrono::seconds(0)); }).value();
}

std::unique_ptr<SharedReceipts> receipts_of(const PeerName& name) {
  std::shared_ptr<detail::Peer> peer = name.peer.lock();
  if (!peer) throw Error(Errc::invalid_argument, "the table is being closed");
  const std::unique_ptr<Table, DeleteUnlocked> table(new Table(detail::Access::table(std::move(peer))));
  return std::make_unique<SharedReceipts>(*table);
}

std::vector<std::uint64_t> take_tags(const SharedReceipts& shared) {
  std::vector<TaggedReceipt> taken;
  shared.receipts.take(taken).value();
  std::vector<std::uint64_t> tags(taken.size());
  std::ranges::transform(taken, tags.begin(), &TaggedReceipt::tag);
  return tags;
}

// Receipts that were taken just as a signal came, or as memory ran out, stay here for the next call.
py::list take(SharedReceipts& shared, Timeout timeout) {
  const auto within = [&](Deadline deadline) -> Result<> {
    std::vector<TaggedReceipt> taken;
    const Result<std::size_t> count = shared.receipts.take(taken, deadline);
    if (!count) return count.error();
    if (*count == 0) return detail::Interruption::explain({Errc::timeout, "no receipt is ready"});
    const std::scoped_lock lock(shared.mutex);
    if (shared.taken.empty()) shared.taken.swap(taken);
    std::ranges::move(taken, std::back_inserter(shared.taken));
    return {};
  };
  const auto drain = [&] {
    const std::scoped_lock lock(shared.mutex);
    return std::exchange(shared.taken, {});
  };
  std::vector<TaggedReceipt> ready = drain();
  if (ready.empty()) {
    const Result<> got = timeout == 0.0 ? within(std::chrono::seconds(0)) : wait_in_line(timeout, within);
    if (!got.is(Errc::timeout)) got.value();
    ready = drain();
  }
  try {
    py::list outcomes;
    for (const auto& [tag, receipt] : ready)
      outcomes.append(py::make_tuple(tag, receipt ? py::cast(Receipt(receipt)) : exception_for(receipt)));
    return outcomes;
  } catch (const std::exception&) {
    const std::scoped_lock lock(shared.mutex);
    shared.taken.swap(ready);
    std::ranges::move(ready, std::back_inserter(shared.taken));
    throw;
  }
}

}  // namespace

void bind_submit(py::module_& module, HandleClass<Column>& column) {
  py::class_<SharedReceipts>(module, "Receipts")
      .def("take", take, "timeout"_a = 0.0)
      .def("_tags", take_tags)
      .def("fileno", [](const SharedReceipts& shared) { return shared.receipts.descriptor().value(); });

  py::class_<PeerName>(module, "PeerName")
      .def(py::init<const Domain&>())
      .def("__eq__", &PeerName::operator==, py::is_operator())
      .def("__hash__", [](const PeerName& name) { return name.hash; })
      .def("receipts", receipts_of);

  py::class_<SharedSubmission>(module, "Submission")
      .def("done", [](const SharedSubmission& shared) { return shared.submission.done(); })
      .def("wait", wait, "timeout"_a = py::none())
      .def("__await__",
           [](py::handle self) {
             const py::object package = call_python(py::module_::import("builtins").attr("__import__"),
                                                    py::make_tuple("fablock.aio"));
             return package.attr("aio").attr("receipt")(self).attr("__await__")();
           })
      .def_readonly("_peer", &SharedSubmission::peer, py::return_value_policy::copy)
      .def("_abandon", abandon)
      .def("_check_await", check_await)
      .def("_check_room", check_room)
      .def("_has_room", [](const SharedSubmission& shared) { return detail::has_room(shared.submission); })
      .def("_stop_waiting_for_room", stop_waiting_for_room)
      .def("_report_to",
           [](const SharedSubmission& shared, const SharedReceipts& receipts, std::uint64_t tag) {
             shared.submission.report_to(receipts.receipts, tag).value();
           });

  const auto define = [](auto& scope, const char* name, auto function, auto... rows) {
    scope.def(name, result_first(function), rows..., "timeout"_a = py::none(), py::kw_only(),
              "receipts"_a = py::none(), "tag"_a = 0, "under"_a = py::none());
  };
  column.def("_place", result_first(place_row));
  define(column, "submit", submit_one, "row"_a);
  define(column, "submit_many", submit_many, "rows"_a);
  define(module, "submit_all", submit_to_all, "columns"_a, "rows"_a);
}

}  // namespace fablock::python
