// The word that says how many lines at the end of a domain's extent nobody has written. See table/blank.hpp.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

inline constexpr std::size_t kBlankWord = 1;
inline Address blank_line(const Layout& layout, DomainIndex index) { return layout.domain(index).column(1); }

std::uint64_t encode_blank_start(const Layout& layout, const DomainEntry& entry, std::uint64_t start);
// For a domain that nobody can see yet.
void post_all_blank(Fabric& fabric, const Layout& layout, const DomainEntry& entry);
// The offset at which the blank part starts. Fails with Errc::corrupt if the word is damaged.
std::uint64_t decode_blank_start(const Layout& layout, const DomainEntry& entry, const Line& line);

}  // namespace fablock::detail
