// The line that says what a region is.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

inline constexpr std::uint32_t kFormatVersion = 2;

// These headers differ in one word, so a region passes from one to the next all at once.
enum class Format {
  version_1,
  migrating,  // Version 1 programs refuse it, and any of its lines may be in either form.
  current
};

struct Header {
  Format format;
  Layout layout;
};

// Fails with Errc::bad_region, naming the cause, unless the pool holds a whole table that this build knows.
Header read_header(Fabric& fabric, const PoolSpec& spec);
// The same, and the format must be the current one.
Layout read_layout(Fabric& fabric, const PoolSpec& spec);

// The first step of formatting: from here on nobody can join.
void erase_header(Fabric& fabric);
// The last step of formatting.
void write_header(Fabric& fabric, const Geometry& geometry, Format format = Format::current);

}  // namespace fablock::detail
