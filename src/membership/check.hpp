#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

// Names each damaged line of the seats. It needs no seat, and peers may be running.
std::vector<std::string> check_seats(Fabric& fabric, Pool& pool, const Layout& layout);

}  // namespace fablock::detail
