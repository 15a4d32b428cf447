// The holes of a region in a sparse file.
#pragma once

#include "fabric/file/label.hpp"

namespace fablock::detail {

// Pool::next_written() for a medium.
AddressRange next_written_in(const Medium& medium, AddressRange within);

// Fabric::discard() for a medium. It offers `punch` each stretch of whole pages that has been written, and
// stores zeros through `fabric` over what is left.
void discard_in(const Medium& medium, Fabric& fabric, AddressRange range,
                const std::function<bool(AddressRange pages)>& punch);

}  // namespace fablock::detail
