// Two locks that are no good, to calibrate the benchmark with. The catalogue keeps the real lock under both.
#pragma once

#include "fablock/table.hpp"
#include "lock/protocol.hpp"

namespace fablock::bench {

// Grants at once, with no access: what is left of the wait is the machine's noise.
std::unique_ptr<detail::Protocol> make_no_lock();
// Reads the record and, if it is free, writes itself in. The checker must catch it.
std::unique_ptr<detail::Protocol> make_broken_lock();

// A control's epochs are not in the order of the rows, which the library would take for a record that went
// back.
void trust_the_record(const Domain& domain);

}  // namespace fablock::bench
