#include "cli/run/namespace_init.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <csignal>
#include <cstring>
#include <span>

#include "cli/run/process_tree.hpp"
#include "platform/this_process.hpp"

namespace fablock::cli {
namespace {

void write_file(const char* path, const std::string& contents) {
  const detail::Descriptor file(open(path, O_WRONLY | O_CLOEXEC));
  if (!file || write(file.get(), contents.data(), contents.size()) < 0)
    detail::fail_errno(detail::text("cannot write ", path));
}

struct Message {
  ssize_t size = 0;
  pid_t sender = 0;  // As this process's namespace numbers it.
};

Message receive(int socket, std::span<char> into) {
  iovec body{into.data(), into.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{};
  message.msg_iov = &body;
  message.msg_iovlen = 1;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  ssize_t size = 0;
  while ((size = recvmsg(socket, &message, 0)) < 0 && errno == EINTR) continue;
  const cmsghdr* const header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header == nullptr) return {};
  ucred sender{};
  std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
  return {size, sender.pid};
}

}  // namespace

NamespaceInit::NamespaceInit() {
  const int yes = 1;
  setsockopt(ends_.near.get(), SOL_SOCKET, SO_PASSCRED, &yes, sizeof yes);
}

// Any other user than root may make namespaces only in a user namespace of its own.
std::uint64_t NamespaceInit::clone_flags() {
  return CLONE_NEWPID | CLONE_NEWNS | (geteuid() == 0 ? 0 : CLONE_NEWUSER);
}

// The machine's later mounts still reach the command, and the command's /proc does not reach the machine.
void NamespaceInit::furnish() const {
  if (user_ != 0) {
    write_file("/proc/self/setgroups", "deny");
    write_file("/proc/self/uid_map", detail::text(user_, ' ', user_, " 1"));
    write_file("/proc/self/gid_map", detail::text(group_, ' ', group_, " 1"));
  }
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr) != 0)
    detail::fail_errno("cannot mount /proc");
}

// The first message is empty from the command's process, or says what has failed. The keeper starts the
// command only after it, and so was alive when this process asked to die with it.
void NamespaceInit::fork_command(detail::Descriptor& commands_own) {
  ends_.near = detail::Descriptor();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Result<pid_t> command = detail::attempt([&] {
    furnish();
    const pid_t child = fork();
    if (child < 0) detail::fail_errno("fork");
    return child;
  });
  if (!command || *command == 0) {
    const char* const failure = command ? "" : command.error().what();
    send(ends_.far.get(), failure, std::strlen(failure) + 1, MSG_NOSIGNAL);
    if (!command) _exit(EX_OSERR);
    ends_.far = detail::Descriptor();
    return;
  }
  commands_own = detail::Descriptor();
  int wait_status = 0;
  for (pid_t exited = 0; (exited = wait(&wait_status)) > 0 || errno == EINTR;) {
    const int status = shell_status(wait_status);
    if (exited == *command) send(ends_.far.get(), &status, sizeof status, MSG_NOSIGNAL);
  }
  _exit(0);
}

std::optional<std::uint64_t> NamespaceInit::kernel() const {
  struct stat space {};
  if (fstat(space_.get(), &space) != 0) return std::nullopt;
  return detail::kernel_of_namespace(space.st_ino);
}

pid_t NamespaceInit::await_command(pid_t init) {
  space_ = detail::Descriptor(open(detail::text("/proc/", init, "/ns/pid").c_str(), O_RDONLY | O_CLOEXEC));
  id_ = init;
  ends_.far = detail::Descriptor();
  const int socket = ends_.near.get();
  std::array<char, 256> failure{};
  const auto [size, sender] = receive(socket, std::span(failure).first(failure.size() - 1));
  if (size != 1) {
    kill(init, SIGKILL);
    waitpid(init, nullptr, 0);
    detail::fail(Errc::system, "cannot make the command's PID namespace: ",
                 size > 1 ? failure.data() : "a process in it has gone");
  }
  fcntl(socket, F_SETOWN, getpid());
  fcntl(socket, F_SETSIG, SIGCHLD);
  fcntl(socket, F_SETFL, O_ASYNC | O_NONBLOCK);
  return sender;
}

// If the first process has gone without a word, it was killed, and the command with it.
std::optional<int> NamespaceInit::status_of_command() const {
  int status = 128 + SIGKILL;
  return recv(ends_.near.get(), &status, sizeof status, 0) >= 0 ? std::optional(status) : std::nullopt;
}

}  // namespace fablock::cli
