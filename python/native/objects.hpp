// pybind11 makes a result's object after the call, and enters it in a table of its own. A shortage of memory
// in either step would hide a change that has landed, leak what the value holds, or abort a constructor.
#pragma once

#include "calls.hpp"

namespace fablock::python {

// From now on an object of that class is left out of the table if there is no memory for its entry. So
// nothing may find such an object by its value's address.
void tolerate_shortage(const py::type& type);

// An object that has the memory for its value, and gets that value later.
template <class T>
class ResultObject {
 public:
  py::object fill(T value) && {
    auto* const instance = reinterpret_cast<py::detail::instance*>(object_.ptr());
    instance->get_value_and_holder().value_ptr() = new (memory_.release()) T(std::move(value));
    type_.init_instance(instance, nullptr);
    return std::move(object_);
  }

 private:
  struct Free {
    void operator()(void* memory) const { operator delete(memory); }
  };

  const py::detail::type_info& type_ = *py::detail::get_type_info(typeid(T));
  std::unique_ptr<void, Free> memory_{operator new(sizeof(T))};
  py::object object_ = py::reinterpret_steal<py::object>(py::detail::make_new_instance(type_.type));
};

// For binding a function that changes the region. Its result's object is made before it runs.
template <class T, class... Arguments>
auto result_first(T (*function)(Arguments...)) {
  return [function](Arguments... arguments) {
    ResultObject<T> object;
    return std::move(object).fill(function(std::forward<Arguments>(arguments)...));
  };
}

}  // namespace fablock::python
