#include "blocks.hpp"
#include "calls.hpp"
#include "platform/fail.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;

// Marking a guard that is no longer held would do nothing, which the caller should know.
Guard& held(SharedGuard& shared) {
  if (!shared.get().held()) throw Error(Errc::not_held, "the guard has been unlocked");
  return shared.get();
}

template <auto kMark>
void mark(SharedGuard& shared) {
  detail::Access::holding(held(shared))->require_ownership();
  (shared.get().*kMark)();
}

py::bytes read(SharedGuard& shared, std::uint64_t offset, std::size_t size) {
  const std::uint64_t limit = detail::Access::holding(held(shared))->entry().extent.size;
  if (size > limit) detail::fail(Errc::out_of_range, "cannot read ", size, " bytes of a domain of ", limit);
  py::bytes copy(nullptr, size);
  const auto into = std::as_writable_bytes(std::span(PyBytes_AS_STRING(copy.ptr()), size));
  shared.use(size, [&](Guard& guard) { return guard.read(offset, into); }).value();
  return copy;
}

void write(SharedGuard& shared, std::uint64_t offset, py::handle data) {
  const Buffer buffer(data);
  // A write may first have to clear all that lies before it.
  const std::size_t reach = std::max<std::uint64_t>(offset, offset + buffer.bytes().size());
  shared.use(reach, [&](Guard& guard) { return guard.write(offset, buffer.bytes()); }).value();
}

void grow(SharedGuard& shared, std::uint64_t size, Timeout timeout) {
  const Deadline deadline = deadline_for(timeout);
  shared.use([&](Guard& guard) { return guard.grow(size, deadline); }).value();
}

py::handle enter(py::handle self) {
  auto& shared = self.cast<SharedGuard&>();
  const Acting acting;
  held(shared).pin();
  if (!shared.block && is_in_a_loop()) {
    shared.block = std::make_shared<Block>();
    shared.block->enter();
    shared.block->keep(shared.get());
  }
  return self;
}

void leave(SharedGuard& shared, py::handle exception, py::handle /*value*/, py::handle /*traceback*/) {
  if (shared.block) std::exchange(shared.block, nullptr)->leave();
  if (!shared.get().held()) {
    const Result<> watched = shared.take_watchers_outcome();
    std::ignore = shared.unlock();  // A call may have released it, and then it still fences.
    if (exception.is_none()) watched.value();
    return;
  }
  if (!exception.is_none()) shared.get().mark_dirty();
  const Result<> unlocked = shared.unlock();
  // A failed unlock must not hide the block's own exception, and a forked child has nothing to unlock.
  if (exception.is_none() && !unlocked.is(Errc::forked)) unlocked.value();
}

// Every guard is unlocked, whatever happens to the others.
void leave_all(const py::tuple& guards, py::handle exception, py::handle value, py::handle traceback) {
  std::exception_ptr first;
  for (const py::handle guard : guards) {
    try {
      leave(guard.cast<SharedGuard&>(), exception, value, traceback);
    } catch (const std::exception&) {
      if (!first) first = std::current_exception();
    }
  }
  if (first) std::rethrow_exception(first);
}

py::object as_method(const py::cpp_function& function) {
  return py::reinterpret_steal<py::object>(PyInstanceMethod_New(function.ptr()));
}

}  // namespace

py::class_<SharedGuard> bind_guard(py::module_& module) {
  // A signal could interrupt methods that were written in Python, before they had unlocked anything.
  module.attr("enter_all") = as_method(py::cpp_function([](py::tuple guards) {
    for (const py::handle guard : guards) enter(guard);
    return guards;
  }));
  module.attr("leave_all") = as_method(py::cpp_function(leave_all));
  return py::class_<SharedGuard>(module, "Guard")
      .def_property_readonly("epoch", [](SharedGuard& shared) { return shared.get().epoch(); })
      .def_property_readonly("dirty", [](SharedGuard& shared) { return shared.get().dirty(); })
      .def_property_readonly("held", [](SharedGuard& shared) { return shared.get().held(); })
      .def_property_readonly("shared", [](SharedGuard& shared) { return shared.get().shared(); })
      .def("mark_clean", mark<&Guard::mark_clean>)
      .def("mark_dirty", mark<&Guard::mark_dirty>)
      .def("read", read, "offset"_a, "size"_a)
      .def("write", write, "offset"_a, "data"_a)
      .def("grow", grow, "size"_a, "timeout"_a = py::none())
      .def("check", [](SharedGuard& shared) { shared.use(std::mem_fn(&Guard::check)).value(); })
      .def("unlock", [](SharedGuard& shared) { shared.unlock().value(); })
      .def("__enter__", enter)
      .def("__exit__", leave);
}

}  // namespace fablock::python
