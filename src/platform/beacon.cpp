#include "platform/beacon.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include "platform/fail.hpp"
#include "platform/no_cancel.hpp"
#include "platform/system.hpp"

namespace fablock::detail {

Beacon::Beacon() : maker_(system_platform()), descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ < 0) fail_errno("cannot make a descriptor for receipts");
}

Beacon::~Beacon() {
  const NoCancel no_cancel;
  if (!maker_.forked()) close(descriptor_);
}

void Beacon::light() const {
  const NoCancel no_cancel;
  if (!maker_.forked()) eventfd_write(descriptor_, 1);
}

void Beacon::put_out() const {
  const NoCancel no_cancel;
  eventfd_t count = 0;
  if (!maker_.forked()) eventfd_read(descriptor_, &count);
}

}  // namespace fablock::detail
