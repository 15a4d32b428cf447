// PoolSpec::is_table() without its division, for as long as accesses stay in one stripe.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

class TableMap {
 public:
  explicit TableMap(const PoolSpec& spec)
      : stripe_bytes_(spec.stripe_bytes), table_bytes_(spec.table_bytes) {}

  bool is_table(Address address) {
    if (address - stripe_ >= stripe_bytes_) stripe_ = address - address % stripe_bytes_;
    return address - stripe_ < table_bytes_;
  }

 private:
  std::uint64_t stripe_bytes_;
  std::uint64_t table_bytes_;
  Address stripe_ = 0;
};

}  // namespace fablock::detail
