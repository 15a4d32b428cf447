// What the quotas leave for one change of the catalogue. See region/quotas.hpp.
#pragma once

#include "catalogue/change.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {

// For the catalogue's owner, who reads it anew for each plan.
class QuotaLeft {
 public:
  explicit QuotaLeft(Change& change);

  // The highest index that a domain may get.
  DomainIndex last_index() const { return quotas_.domains; }
  std::uint64_t default_domain_bytes();

  // Why no extent of `bytes` may replace one of `old_bytes`, or else nothing. `what` is such as "create 'x'".
  std::optional<Error> refusal_of(std::string_view what, std::uint64_t bytes,
                                  std::uint64_t old_bytes = 0) const;
  Error refusal_for_want_of_an_index(std::string_view what) const;
  void note_new_extent(std::uint64_t bytes);

 private:
  Change& change_;
  Quotas quotas_;
  std::uint64_t pages_taken_ = 0;
};

// What the refusal of an extent that no gap can take ends with.
std::string_view remedy_for_no_extent(const Layout& layout);

// Whether a column of that size can be dense. The ring of a larger one would have too many units.
bool may_be_dense(std::uint64_t bytes);

// What a new table's catalogue starts with, once it has set its space aside. `asked` has no default size.
Quotas first_quotas(Fabric& fabric, const Layout& layout, Quotas asked);

}  // namespace fablock::detail
