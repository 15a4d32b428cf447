#include "fabric/shim/shim_body.hpp"

namespace fablock::detail {

template class BasicShim<Backing>;

}  // namespace fablock::detail
