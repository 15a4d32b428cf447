// What each line of a region is for, as far as the order of writes depends on it.
#pragma once

#include <string_view>
#include <vector>

#include "region/office_space.hpp"

namespace fablock::test {

// A bit for each, so that a rule can name several.
enum LineKind : std::uint32_t {
  kData = 1U << 0,
  kRecord = 1U << 1,
  kCatalogueRecord = 1U << 2,
  kLockLine = 1U << 3,
  kHeadLine = 1U << 4,
  kDeliveries = 1U << 5,
  kRoot = 1U << 6,
  kEntryState = 1U << 7,
  kBucket = 1U << 8,
  kSeatLine = 1U << 9,
  kOtherTableLine = 1U << 10,
  kSlot = 1U << 19,
  kOfficeSlot = 1U << 20,
  kTerm = 1U << 21,
  kOfficeFlag = 1U << 22,
  kJournal = 1U << 23,
  kSeal = 1U << 24,
  kOtherOfficeLine = 1U << 25,
  kDelegation = 1U << 26,  // A record that is written as the office's.
  kSources = 1U << 27,
};

class LineKinds {
 public:
  struct Part {
    detail::AddressRange range;
    LineKind kind;
    std::string_view name;
    detail::DomainIndex index;  // If it is a domain's.
  };

  LineKinds(detail::Fabric& memory, const detail::Layout& layout);

  const Part& part_at(detail::Address address) const;

 private:
  void add(detail::Address begin, std::uint64_t size, LineKind kind, std::string_view name,
           detail::DomainIndex index = 0);
  void add_table(const detail::Layout& layout);
  void add_offices(const detail::Layout& layout, const detail::OfficeSpace& space);

  std::vector<Part> parts_;  // The first that has an address counts.
};

}  // namespace fablock::test
