// What the stripes of one file have yet to write to it, whichever processes serve them.
//
// Each shows its debt as the length of a lock, far past the file's end. So telling takes no write to a disk
// that may be full, and a server that dies leaves nothing behind.
#pragma once

#include "fabric/file/medium.hpp"

namespace fablock::detail::server {

class Debts {
 public:
  // The medium must outlive it, and be this stripe's own.
  Debts(const Medium& medium, std::uint32_t stripe, std::uint32_t stripes)
      : medium_(medium), stripe_(stripe), stripes_(stripes) {}

  // As Disk::share_debt().
  std::uint64_t share(std::uint64_t bytes) const;

 private:
  const Medium& medium_;
  const std::uint32_t stripe_, stripes_;
};

}  // namespace fablock::detail::server
