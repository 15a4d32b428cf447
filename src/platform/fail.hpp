// Inside the library a failure is a thrown Error. The public interface turns it into a Result.
#pragma once

#include <sstream>
#include <system_error>
#include <type_traits>

#include "fablock/error.hpp"
#include "platform/no_cancel.hpp"

namespace fablock::detail {

// The same in every locale, since names and paths are made with it too.
template <class... Parts>
std::string text(const Parts&... parts) {
  std::ostringstream out;
  out.imbue(std::locale::classic());
  (out << ... << parts);
  return out.str();
}

template <class... Parts>
[[noreturn]] void fail(Errc code, const Parts&... parts) {
  throw Error(code, text(parts...));
}

// Whether that errno tells of something that may pass by itself.
bool is_shortage(int number);
// Fails with `what` and the reason in errno.
[[noreturn]] void fail_errno(std::string_view what);

// Runs `body`, and gives its value or the Error that it threw. Every public call goes through here.
template <class Body>
auto attempt(Body&& body) -> Result<std::invoke_result_t<Body>> {
  const NoCancel no_cancel;
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Body>>) {
      body();
      return {};
    } else {
      return body();
    }
  } catch (Error& error) {
    return std::move(error);
  } catch (const std::system_error& error) {  // From Asio or the standard library.
    return Error(Errc::system, error.what(), is_shortage(error.code().value()));
  }
}

}  // namespace fablock::detail
