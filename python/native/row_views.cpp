// A call through pybind11 costs many times what a short row does, so the iterator is a plain Python type.
#include "row_views.hpp"

namespace fablock::python {
namespace {

// As whole[offset:offset + size], without the slice and its integers.
PyObject* view_of(PyObject* whole, const Row& row) {
  PyObject* const view = PyMemoryView_FromObject(whole);
  if (view == nullptr) return nullptr;
  Py_buffer& buffer = *PyMemoryView_GET_BUFFER(view);
  buffer.buf = static_cast<std::byte*>(buffer.buf) + row.offset;
  buffer.len = buffer.shape[0] = static_cast<Py_ssize_t>(row.size);
  return view;
}

py::object owned(PyObject* made) {
  if (made == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(made);
}

struct RowIterator {
  PyObject base;
  PyObject* whole;
  const Row* next;
  const Row* end;

  static RowIterator& in(PyObject* object) { return *reinterpret_cast<RowIterator*>(object); }

  static PyObject* advance(PyObject* object) {
    RowIterator& self = in(object);
    return self.next == self.end ? nullptr : view_of(self.whole, *self.next++);
  }

  static void destroy(PyObject* object) {
    const auto type = py::reinterpret_steal<py::object>(py::type::handle_of(object));
    const auto whole = py::reinterpret_steal<py::object>(in(object).whole);
    PyObject_Free(object);
  }
};

py::object row_at(const py::object& rows, py::ssize_t index) {
  const std::vector<Row>& all = rows.cast<const Rows&>().rows;
  if (index < 0) index += std::ssize(all);
  if (index < 0 || index >= std::ssize(all)) throw py::index_error("row index out of range");
  return owned(view_of(py::memoryview(rows).ptr(), all[index]));
}

}  // namespace

void bind_row_views(py::class_<Rows>& rows) {
  std::array slots{PyType_Slot{Py_tp_iter, reinterpret_cast<void*>(PyObject_SelfIter)},
                   PyType_Slot{Py_tp_iternext, reinterpret_cast<void*>(RowIterator::advance)},
                   PyType_Slot{Py_tp_dealloc, reinterpret_cast<void*>(RowIterator::destroy)}, PyType_Slot{}};
  PyType_Spec spec{"fablock._native.RowIterator", sizeof(RowIterator), 0, Py_TPFLAGS_DEFAULT, slots.data()};
  rows.def("__getitem__", row_at)
      .def("__iter__", [type = owned(PyType_FromSpec(&spec))](const py::object& self) {
        const std::vector<Row>& all = self.cast<const Rows&>().rows;
        py::object made = owned(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(type.ptr()), 0));
        RowIterator& iterator = RowIterator::in(made.ptr());
        iterator.whole = py::memoryview(self).release().ptr();
        iterator.next = all.data();
        iterator.end = all.data() + all.size();
        return made;
      });
}

}  // namespace fablock::python
