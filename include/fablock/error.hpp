// How calls fail. Every fallible call returns a Result; `value()` turns a failure into an exception.
#pragma once

#include <exception>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace fablock {

enum class Errc {
  timeout = 1,       // The deadline passed. Nothing is held.
  busy,              // try_lock found the domain taken.
  revoked,           // This peer's life ended. Its guards are dead; the next call runs as a new life.
  not_held,          // The guard was unlocked or moved from.
  forked,            // The handle belongs to the parent of this process.
  invalid_argument,  // The message names the argument.
  out_of_range,      // An access falls outside the domain.
  not_found,         // No such region or domain.
  already_exists,    // Formatting would overwrite something.
  deleted,           // The handle's domain was deleted.
  no_seat,           // Every seat has a live peer.
  table_full,        // The table has no room for another domain.
  pool_full,         // The pool has no extent of that size.
  column_full,       // The row does not fit until the column is truncated.
  truncated,         // The rows asked for were dropped by a truncation.
  bad_region,        // The region is cut short, foreign, half formatted or newer than this build.
  corrupt,           // A line of this domain is damaged.
  exhausted,         // A counter reached its limit.
  no_space,          // The disk under the region is full.
  unavailable,       // A word server cannot be reached.
  refused,           // A word server and this peer do not accept each other.
  system,            // The operating system refused; the message has its reason.
  cancelled,         // A stop ended the wait, or a tied row's guard was unlocked first.
  source_closed,     // The source was opened again or removed, or an earlier row of it failed.
};

// The enumerator's own spelling, such as "table_full".
std::string_view name(Errc code) noexcept;

class Error : public std::exception {
 public:
  Error(Errc code, std::string message) : Error(code, std::move(message), is_transient(code)) {}
  Error(Errc code, std::string message, bool transient)
      : code_(code), transient_(transient), message_(std::move(message)) {}

  Errc code() const noexcept { return code_; }
  // Whether the same call may succeed later with nobody stepping in. If not, something must change first.
  bool transient() const noexcept { return transient_; }
  const char* what() const noexcept override { return message_.c_str(); }

 private:
  static constexpr bool is_transient(Errc code) {
    return code == Errc::timeout || code == Errc::busy || code == Errc::revoked || code == Errc::no_seat ||
           code == Errc::unavailable;
  }

  Errc code_;
  bool transient_;
  std::string message_;
};

// A value or an Error. Reaching for the value of a failed result throws the Error.
template <class T = void>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  explicit operator bool() const noexcept { return state_.index() == 0; }
  bool is(Errc code) const noexcept { return !*this && std::get_if<Error>(&state_)->code() == code; }
  const Error& error() const { return std::get<Error>(state_); }

  T& value() & { return check(), std::get<0>(state_); }
  const T& value() const& { return check(), std::get<0>(state_); }
  T value() && { return std::move(value()); }
  T& operator*() & { return value(); }
  const T& operator*() const& { return value(); }
  T operator*() && { return std::move(value()); }
  T* operator->() { return &value(); }
  const T* operator->() const { return &value(); }

 private:
  void check() const {
    if (!*this) throw Error(error());
  }

  std::variant<T, Error> state_;
};

template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::move(error)) {}

  explicit operator bool() const noexcept { return !error_; }
  bool is(Errc code) const noexcept { return error_ && error_->code() == code; }
  const Error& error() const { return error_.value(); }

  void value() const {
    if (error_) throw Error(*error_);
  }

 private:
  std::optional<Error> error_;
};

}  // namespace fablock
