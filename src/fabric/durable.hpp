// For the few writes whose order must outlast a power loss.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Until this, a power loss may keep any of the pages that were written, and lose the others.
inline void make_durable(Pool& pool, Fabric& fabric) {
  fabric.complete();
  pool.persist();
}

}  // namespace fablock::detail
