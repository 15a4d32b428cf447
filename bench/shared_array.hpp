#pragma once

#include <sys/mman.h>

#include <span>
#include <utility>

#include "platform/fail.hpp"

namespace fablock::bench {

// Zeroed memory that forked children share, and that outlives them. All zeros must be a valid T.
template <class T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(std::size_t count) : std::span<T>(map(count), count) {}
  SharedArray(SharedArray&& other) noexcept : std::span<T>(std::exchange<std::span<T>>(other, {})) {}
  ~SharedArray() {
    if (!this->empty()) munmap(this->data(), this->size_bytes());
  }

  // Takes this process's page faults now.
  void warm() const { madvise(this->data(), this->size_bytes(), MADV_POPULATE_WRITE); }

 private:
  static T* map(std::size_t count) {
    constexpr int kFlags = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE;
    void* memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, kFlags, -1, 0);
    if (memory == MAP_FAILED) detail::fail_errno("mmap");
    return static_cast<T*>(memory);
  }
};

}  // namespace fablock::bench
