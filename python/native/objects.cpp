#include "objects.hpp"

#include <map>

namespace fablock::python {
namespace {

using py::detail::type_info;

// What pybind11 does to complete an object of each class. Objects may outlive the module's statics.
auto& usual_steps = *new std::map<const type_info*, decltype(type_info::init_instance)>();

void complete(py::detail::instance* object, const void* holder) {
  for (py::detail::value_and_holder& part : py::detail::values_and_holders(object)) {
    const auto usual = usual_steps.find(part.type);
    if (usual == usual_steps.end() || !part || part.holder_constructed()) continue;
    try {
      usual->second(object, holder);
    } catch (const std::bad_alloc&) {
      if (part.instance_registered()) throw;
      part.set_instance_registered(true);
      usual->second(object, holder);
      part.set_instance_registered(false);
    }
    return;
  }
}

}  // namespace

void tolerate_shortage(const py::type& type) {
  type_info& info = *py::detail::get_type_info(reinterpret_cast<PyTypeObject*>(type.ptr()));
  if (usual_steps.emplace(&info, info.init_instance).second) info.init_instance = complete;
}

}  // namespace fablock::python
