#include "platform/beacon.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include "platform/fail.hpp"
#include "platform/no_cancel.hpp"

namespace fablock::detail {

Beacon::Beacon() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ < 0) fail_errno("cannot make a descriptor for receipts");
}

Beacon::~Beacon() {
  const NoCancel no_cancel;
  close(descriptor_);
}

void Beacon::light() const {
  const NoCancel no_cancel;
  eventfd_write(descriptor_, 1);
}

void Beacon::put_out() const {
  const NoCancel no_cancel;
  eventfd_t count = 0;
  eventfd_read(descriptor_, &count);
}

}  // namespace fablock::detail
