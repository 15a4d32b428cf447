// Linked into each test program of the release build: a crash shows the stacks of all of its threads.
// The sanitizers do that for their own builds.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string>

namespace {

const pid_t test_process = ::getpid();
const std::string test_process_text = std::to_string(test_process);

void show_stacks(int signal) {
  if (::getpid() == test_process) {  // Its children may crash on purpose.
    const pid_t child = ::_Fork();
    if (child == 0) {
      ::execl("/usr/bin/eu-stack", "eu-stack", "-n", "40", "-p", test_process_text.c_str(), nullptr);
      ::_exit(1);
    }
    ::waitpid(child, nullptr, 0);
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

[[maybe_unused]] const bool installed = [] {
  for (const int signal : {SIGABRT, SIGFPE, SIGILL, SIGSEGV}) std::signal(signal, show_stacks);
  return true;
}();

}  // namespace
