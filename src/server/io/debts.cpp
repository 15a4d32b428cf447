#include "server/io/debts.hpp"

#include <fcntl.h>

namespace fablock::detail::server {
namespace {

constexpr off_t kFirstByte = off_t{1} << 62, kBytesOfAStripe = off_t{1} << 40;

struct flock part_of(std::uint32_t stripe, short type, off_t from, off_t to) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = kFirstByte + stripe * kBytesOfAStripe + from,
          .l_len = to - from,
          .l_pid = 0};
}

}  // namespace

// A reader's lock can hide a debt, and cannot feign one.
std::uint64_t Debts::share(std::uint64_t bytes) const {
  if (stripes_ == 1) return 0;
  const off_t length = std::clamp<off_t>(static_cast<off_t>(bytes), 1, kBytesOfAStripe - 1);
  for (struct flock change :
       {part_of(stripe_, F_WRLCK, 0, length), part_of(stripe_, F_UNLCK, length, kBytesOfAStripe)})
    fcntl(medium_.descriptor(), F_OFD_SETLK, &change);
  std::uint64_t sum = 0;
  for (std::uint32_t other = 0; other < stripes_; ++other) {
    struct flock debt = part_of(other, F_RDLCK, 0, 1);
    if (fcntl(medium_.descriptor(), F_OFD_GETLK, &debt) == 0 && debt.l_type == F_WRLCK) sum += debt.l_len;
  }
  return sum;
}

}  // namespace fablock::detail::server
