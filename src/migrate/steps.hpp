// What turns a version 1 region's lines into this format's. Nothing outside this folder knows version 1.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

// A step runs while nobody else can write. It may be cut short at any word and then run again from its start,
// so it must take each line in either form, or half way between. It also runs for whoever only looks at the
// region, on a fabric that keeps its stores to itself. Its writes have landed before the next step begins.
using Step = void (*)(Fabric&, const Layout&);

void migrate_seats(Fabric& fabric, const Layout& layout);
void migrate_catalogue(Fabric& fabric, const Layout& layout);

// All of them, in order.
void run_steps(Fabric& fabric, const Layout& layout);

}  // namespace fablock::detail
