// Signals that are blocked, and taken when the program is ready for them.
#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <initializer_list>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {

inline sigset_t signal_set(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  return set;
}

inline sigset_t every_signal() {
  sigset_t set;
  sigfillset(&set);
  return set;
}

// Gives the mask that was in force. A real fault still kills.
inline sigset_t block_every_signal() {
  const sigset_t all = every_signal();
  sigset_t before;
  pthread_sigmask(SIG_SETMASK, &all, &before);
  return before;
}

inline bool is_pending(int signal) {
  sigset_t pending;
  return sigpending(&pending) == 0 && sigismember(&pending, signal) == 1;
}

inline bool take_if_pending(int signal) {
  const sigset_t only = signal_set({signal});
  const timespec no_wait{};
  return sigtimedwait(&only, nullptr, &no_wait) == signal;
}

// Reading it takes one of these signals, which must be blocked, and never waits.
inline detail::Descriptor open_signal_descriptor(const sigset_t& signals) {
  detail::Descriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor) detail::fail_errno("signalfd");
  return descriptor;
}

// Lets a blocked signal have its usual effect on this process.
inline void suffer(int signal) {
  const sigset_t only = signal_set({signal});
  raise(signal);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  pthread_sigmask(SIG_BLOCK, &only, nullptr);
}

}  // namespace fablock::cli
