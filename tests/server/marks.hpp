#pragma once

#include <string_view>

namespace fablock::test {

// Whether the word client has passed that mark in this process. tests/sim/test_search.py requires a test that
// asks this for each mark of a back end.
bool reached(std::string_view branch);

}  // namespace fablock::test
