#pragma once

#include "interpreter.hpp"

namespace fablock::python {

// A context variable whose value is a T.
template <class T>
class Variable {
 public:
  explicit Variable(const char* name) : variable_(PyContextVar_New(name, nullptr)) {}

  // Null if it has none. The context keeps it until the next set().
  const T* get() const {
    PyObject* found = nullptr;
    if (PyContextVar_Get(variable_, nullptr, &found) != 0) throw py::error_already_set();
    return found == nullptr ? nullptr : py::reinterpret_steal<py::capsule>(found).get_pointer<T>();
  }

  void set(T value) const {
    const py::capsule held(new T(std::move(value)), [](void* kept) { delete static_cast<T*>(kept); });
    checked(PyContextVar_Set(variable_, held.ptr()));
  }

 private:
  PyObject* variable_;
};

// Null if the thread has none yet.
inline py::handle present_context() { return PyThreadState_Get()->context; }

}  // namespace fablock::python
