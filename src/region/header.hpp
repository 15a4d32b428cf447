// The line that says what a region is.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

inline constexpr std::uint32_t kFormatVersion = 6;

// A region passes through these in order. Their headers differ in one word, so each step is made all at once.
// Older programs refuse a region that is leaving a version, and any of its lines may be in either form.
enum class Format {
  version_1,
  leaving_1,
  version_2,
  leaving_2,
  version_3,
  leaving_3,
  version_4,
  leaving_4,
  version_5,
  leaving_5,
  current
};

// The oldest version whose lines such a region may have.
std::uint32_t version_of(Format format);
// The header under which the lines of that older version are converted.
Format leaving(std::uint32_t version);

struct Header {
  Format format;
  Layout layout;
};

// Fails with Errc::bad_region, naming the cause, unless the pool holds a whole table that this build knows.
Header read_header(Fabric& fabric, const PoolSpec& spec);
// The same, and the format must be the current one.
Layout read_layout(Fabric& fabric, const PoolSpec& spec);

// From the header's line alone, for whoever has no pool. 0 if that is no whole header.
std::uint64_t table_id_in(const Line& header);
// The same for all of it. It fails unless that is a whole header.
Header header_in(const Line& header);

// The first step of formatting: from here on nobody can join.
void erase_header(Fabric& fabric);
// The last step of formatting.
void write_header(Fabric& fabric, const Geometry& geometry, Format format = Format::current);

}  // namespace fablock::detail
