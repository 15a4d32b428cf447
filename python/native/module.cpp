// fablock._native. Its signatures, and what they mean, are in fablock/_native.pyi.
#include <pybind11/eval.h>

#include "objects.hpp"

namespace fablock::python {
namespace {

// pickle's old protocols would call pybind11's base class, which ends the process.
void seal(const py::type& type) {
  const auto refuse = [](py::handle self) {
    throw py::type_error(std::string("cannot pickle or copy a ") + Py_TYPE(self.ptr())->tp_name);
  };
  type.attr("__reduce__") = py::cpp_function(refuse, py::is_method(type));
  auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
  if (!PyInstanceMethod_Check(PyDict_GetItemString(raw->tp_dict, "__init__"))) raw->tp_new = nullptr;
  // Assigning it would turn one kind of handle into another.
  const py::object read_only = py::eval("property(type)", py::dict());
  if (PyDict_SetItemString(raw->tp_dict, "__class__", read_only.ptr()) != 0) throw py::error_already_set();
  PyType_Modified(raw);
}

}  // namespace
}  // namespace fablock::python

PYBIND11_MODULE(_native, module) {
  using namespace fablock::python;

  prepare_interpreter();
  prepare_errors();
  prepare_exit();
  py::register_local_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (const fablock::Error& error) {
      try {
        set_error(name(error.code()), error);
      } catch (py::error_already_set& failure) {
        failure.restore();
      }
    }
  });

  module.attr("version") = FABLOCK_VERSION;
  bind_callers(module);
  bind_blocks(module);
  auto guard = bind_guard(module);
  bind_table(module);
  auto column = bind_column(module, guard);
  bind_submit(module, column);
  bind_dataset(module);
  bind_source(module);
  bind_follow(module);
  bind_leader(module, guard, column);
  bind_raw(module, guard);
  bind_errand(module);
  for (const auto& [name, value] : py::dict(module.attr("__dict__"))) {
    if (!py::isinstance<py::type>(value)) continue;
    seal(value.cast<py::type>());
    tolerate_shortage(value.cast<py::type>());
  }
}
