#include "platform/no_cancel.hpp"

#include <pthread.h>

namespace fablock::detail {

NoCancel::NoCancel() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }

NoCancel::~NoCancel() { pthread_setcancelstate(before_, nullptr); }

}  // namespace fablock::detail
