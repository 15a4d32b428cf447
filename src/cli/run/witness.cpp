#include "cli/run/witness.hpp"

#include <dlfcn.h>
#include <poll.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <thread>

#include "cli/run/process_tree.hpp"
#include "cli/run/socket_pair.hpp"
#include "cli/signals.hpp"

namespace fablock::cli {
namespace {

// A service manager signals a job's processes one after another.
constexpr std::chrono::milliseconds kSpread{10};
// It may have been stopped with the group, and not continued with the front.
constexpr int kAnswerPatienceMs = 500;
// One that is not stopped may still be starting.
constexpr int kMostWaits = 10;
constexpr std::string_view kName = "run-witness";

void change_name(std::span<char* const> words) {
  const std::span arguments(program_invocation_name, words.back() + std::strlen(words.back()));
  std::ranges::fill(arguments, '\0');
  kName.copy(arguments.data(), arguments.size());
  prctl(PR_SET_NAME, kName.data());
}

// The dynamic loader runs this program again, and is then the process's executable. Blocked and pending
// signals stay as they are. It returns if there is no loader, or the loader could not read the program.
void change_executable() {
  Dl_info loader{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (dladdr(reinterpret_cast<void*>(getauxval(AT_BASE)), &loader) == 0) return;
  std::error_code error;
  const std::string path = std::filesystem::canonical("/proc/self/exe", error);  // It gives $ORIGIN.
  if (error || access(path.c_str(), R_OK) != 0) return;
  execl(loader.dli_fname, kName.data(), "--argv0", kName.data(), path.c_str(), nullptr);
}

[[noreturn]] void answer_until_closed() {
  for (int signal = 0; recv(STDIN_FILENO, &signal, sizeof signal, 0) > 0;) {
    const bool had = take_if_pending(signal);
    send(STDIN_FILENO, &had, sizeof had, MSG_NOSIGNAL);
  }
  _exit(0);
}

}  // namespace

void act_if_witness(std::span<char* const> arguments) {
  if (arguments.size() != 1 || arguments.front() != kName) return;
  char* const path =
      arguments.front() + kName.size() + 1;  // The loader's last argument, which `ps` would show.
  std::fill_n(path, std::strlen(path), '\0');
  prctl(PR_SET_NAME, kName.data());
  answer_until_closed();
}

Witness::Witness(std::span<char* const> words) {
  SocketPair ends;
  socket_ = std::move(ends.near);
  id_ = fork();
  if (id_ < 0) detail::fail_errno("fork");
  if (id_ > 0) return;
  change_name(words);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(ends.far.get(), STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  change_executable();
  answer_until_closed();
}

Witness::~Witness() {
  kill(id_, SIGKILL);
  waitpid(id_, nullptr, 0);
}

bool Witness::had(int signal) const {
  std::this_thread::sleep_for(kSpread);
  bool had = false;
  while (recv(socket_.get(), &had, sizeof had, MSG_DONTWAIT) > 0) continue;  // Answers that came too late.
  send(socket_.get(), &signal, sizeof signal, MSG_NOSIGNAL);
  pollfd answer{socket_.get(), POLLIN, 0};
  for (int waits = 1; poll(&answer, 1, kAnswerPatienceMs) != 1; ++waits) {
    if (waits == kMostWaits || is_stopped(id_)) return false;
  }
  return recv(socket_.get(), &had, sizeof had, 0) > 0 && had;
}

}  // namespace fablock::cli
