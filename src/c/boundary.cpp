#include "c/boundary.hpp"

#include <array>
#include <bit>
#include <cstdio>

#include "platform/fail.hpp"

namespace fablock::c {
namespace {

// Fixed in size, so that it can report a lack of memory.
thread_local std::array<char, 1024> last_message{};
thread_local bool last_was_transient = false;

int errno_for(Errc code) {
  // clang-format off
  switch (code) {
    case Errc::timeout:          return ETIMEDOUT;
    case Errc::busy:             return EBUSY;
    case Errc::revoked:          return FABLOCK_EREVOKED;
    case Errc::not_held:         return EPERM;
    case Errc::forked:           return ECHILD;
    case Errc::invalid_argument: return EINVAL;
    case Errc::out_of_range:     return ERANGE;
    case Errc::not_found:        return ENOENT;
    case Errc::already_exists:   return EEXIST;
    case Errc::deleted:          return EIDRM;
    case Errc::no_seat:          return EUSERS;
    case Errc::table_full:       return ENFILE;
    case Errc::pool_full:        return EDQUOT;
    case Errc::column_full:      return EFBIG;
    case Errc::truncated:        return ESTALE;
    case Errc::bad_region:       return EMEDIUMTYPE;
    case Errc::corrupt:          return EBADMSG;
    case Errc::exhausted:        return EOVERFLOW;
    case Errc::no_space:         return ENOSPC;
    case Errc::unavailable:      return EHOSTUNREACH;
    case Errc::refused:          return EACCES;
    case Errc::system:           return EIO;
    case Errc::cancelled:        return ECANCELED;
    case Errc::source_closed:    return EPIPE;
  }
  // clang-format on
  return EIO;
}

}  // namespace

int report(int number, const char* message, bool transient) noexcept {
  last_was_transient = transient;
  std::snprintf(last_message.data(), last_message.size(), "%s", message);
  return number;
}

int report(const Error& error) noexcept {
  return report(errno_for(error.code()), error.what(), error.transient());
}

int errno_for(const Receipt& receipt) {
  return receipt ? 0 : receipt.outcome == Outcome::unknown ? EINPROGRESS : errno_for(receipt.error->code());
}

int status(const Receipt& receipt) {
  if (receipt.outcome == Outcome::unknown) return report(EINPROGRESS, receipt.error->what());
  return receipt ? 0 : report(*receipt.error);
}

fablock_receipt convert(const Receipt& receipt) {
  return {receipt.position, receipt.epoch, std::bit_cast<fablock_token>(receipt.token), receipt.dirty};
}

std::vector<Bytes> rows_at(const fablock_bytes* rows, std::size_t count) {
  std::vector<Bytes> spans;
  for (const fablock_bytes& row : array(rows, count, "rows")) {
    spans.push_back(bytes_at(row.data, row.size, "a row's data"));
  }
  return spans;
}

void refuse_null(const char* argument) { detail::fail(Errc::invalid_argument, argument, " is NULL"); }

Guard& held(fablock_guard* guard) {
  if (guard == nullptr) detail::fail(Errc::not_held, "the guard is not held");
  return *guard;
}

}  // namespace fablock::c

const char* fablock_error_message() { return fablock::c::last_message.data(); }

bool fablock_error_transient() { return fablock::c::last_was_transient; }
