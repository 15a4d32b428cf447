// Whether the calling thread can afford a call that needs much of its stack.
#pragma once

#include <pthread.h>

#include <cstddef>
#include <cstdint>

namespace fablock::detail::word {

// False on a stack that is not the thread's own, such as a task's, and if the system does not say.
inline bool stack_has_less_than(std::size_t bytes) {
  thread_local const std::uintptr_t end_of_stack = [] {
    pthread_attr_t attributes;
    void* lowest = nullptr;
    std::size_t size = 0;
    if (pthread_getattr_np(pthread_self(), &attributes) == 0) {
      pthread_attr_getstack(&attributes, &lowest, &size);
      pthread_attr_destroy(&attributes);
    }
    return reinterpret_cast<std::uintptr_t>(lowest);
  }();
  return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) - end_of_stack < bytes;
}

}  // namespace fablock::detail::word
