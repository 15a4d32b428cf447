// What every function of the C interface shares: its handles, its argument checks and its errors.
#pragma once

#include <algorithm>
#include <new>
#include <tuple>

#include "c/untold.hpp"
#include "fablock/fablock.h"
#include "fablock/submit.hpp"

struct fablock_table : fablock::Table {};
struct fablock_domain : fablock::Domain {};
struct fablock_guard : fablock::Guard {
  fablock::Domain domain;  // Keeps the table open, whose close would wait for rows that need this lock.
};
struct fablock_column : fablock::Column {};
struct fablock_reader : fablock::ColumnReader {};
struct fablock_submission : fablock::Submission {};
struct fablock_receipts : fablock::Receipts {
  mutable fablock::c::Untold<fablock::TaggedReceipt> untold{};
};

namespace fablock::c {

// These keep the message for fablock_error_message(), and give the errno value.
int report(int number, const char* message, bool transient = false) noexcept;
int report(const Error& error) noexcept;

template <class T>
int status(const Result<T>& result) {
  return result ? 0 : report(result.error());
}

int errno_for(const Receipt& receipt);
int status(const Receipt& receipt);
fablock_receipt convert(const Receipt& receipt);

// Runs `body`, which gives an errno value, and lets no exception out.
template <class Body>
int boundary(Body&& body) noexcept {
  try {
    return body();
  } catch (const Error& error) {
    return report(error);
  } catch (const std::bad_alloc&) {
    return report(ENOMEM, "out of memory");
  } catch (const std::exception& error) {
    return report(EIO, error.what());
  }
}

[[noreturn]] void refuse_null(const char* argument);

template <class T>
T* required(T* pointer, const char* argument) {
  if (pointer == nullptr) refuse_null(argument);
  return pointer;
}

// An array may be NULL if it is empty.
template <class T>
std::span<T> array(T* first, std::size_t count, const char* argument) {
  return {count == 0 ? first : required(first, argument), count};
}

inline Bytes bytes_at(const void* data, std::size_t size, const char* argument) {
  return array(static_cast<const std::byte*>(data), size, argument);
}

std::vector<Bytes> rows_at(const fablock_bytes* rows, std::size_t count);

// Copies of the C++ handles behind an array of C ones.
template <class Value, class Handle>
std::vector<Value> values(Handle* const* handles, std::size_t count, const char* argument) {
  std::vector<Value> all;
  for (const Handle* handle : array(handles, count, argument)) all.push_back(*required(handle, argument));
  return all;
}

// The memory for a handle. It is taken before the call, so that no failure can be reported for one that has
// taken effect.
template <class Handle>
class Place {
 public:
  template <class Value>
  Handle* fill(Value&& value) {
    auto* const handle = new (memory_.get()) Handle{std::forward<Value>(value)};
    std::ignore = memory_.release();
    return handle;
  }

 private:
  struct Free {
    void operator()(void* memory) const { operator delete(memory); }
  };

  std::unique_ptr<void, Free> memory_{operator new(sizeof(Handle))};
};

// Sets `*handle` to a new handle for the value of the Result that `make` gives, or to NULL.
template <class Handle, class Make>
int create(Handle** handle, const char* argument, Make&& make) noexcept {
  return boundary([&] {
    *required(handle, argument) = nullptr;
    Place<Handle> place;
    auto made = make();
    if (made) *handle = place.fill(std::move(*made));
    return status(made);
  });
}

// The same for the `count` values of a vector: all the handles, or none.
template <class Owned, class Handle, class Make>
int create_all(Handle** handles, std::size_t count, const char* argument, Make&& make) noexcept {
  return boundary([&] {
    std::ranges::fill(array(handles, count, argument), nullptr);
    std::vector<std::unique_ptr<Owned>> made;
    for (auto& value : make().value()) made.emplace_back(new Owned{std::move(value)});
    for (std::unique_ptr<Owned>& each : made) *handles++ = each.release();
    return 0;
  });
}

// A guard that fablock_unlock() has set to NULL fails with Errc::not_held.
Guard& held(fablock_guard* guard);

inline Deadline after(std::int64_t nanoseconds) { return std::chrono::nanoseconds(nanoseconds); }

template <class Append>
int append_into(fablock_receipt* into, Append&& append) {
  return boundary([&] {
    *required(into, "receipt") = {};
    const Receipt receipt = append();
    *into = convert(receipt);
    return status(receipt);
  });
}

template <class Submit>
int submit_by(int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
              fablock_submission** submission, Submit&& submit) {
  return boundary([&] {
    std::optional<Place<fablock_submission>> place;
    if (submission != nullptr) {
      *submission = nullptr;
      place.emplace();
    }
    const Result<Submission> taken = submit(SubmitOptions{after(timeout), receipts, tag});
    if (taken && place) *submission = place->fill(*taken);
    return status(taken);
  });
}

OpenOptions convert(const fablock_open_options* given);

}  // namespace fablock::c
