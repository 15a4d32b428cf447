#include "server/core/fault.hpp"

namespace fablock::detail::server {

std::string Fault::cause() const {
  const std::string more = detail.empty() ? "" : " (" + detail + ")";
  switch (kind) {
    case Kind::empty:
      return "its file was being filled from a mirror, and is not whole" + more;
    case Kind::damaged:
      return "its file is damaged" + more;
    case Kind::lost_power:
      return "it ran with --memory and lost power, or its file was copied while it ran" + more;
    case Kind::copied:
      return "its file is a copy, and so may be an old disk" + more;
    case Kind::old_disk:
      return "it has an old disk" + more;
    case Kind::unmarked:
      return "its mark is missing, so it may have an old disk" + more;
    default:
      return "its disk has failed" + more;
  }
}

}  // namespace fablock::detail::server
