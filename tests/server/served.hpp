// Regions with word servers in front of them, for one test.
#pragma once

#include <gmock/gmock.h>

#include <optional>

#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "server/server.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {

using namespace std::chrono_literals;
using detail::Address;
using detail::Fabric;
using detail::Pool;
using detail::word::ServerOptions;
using detail::word::StripeServer;

inline FormatOptions striped_table(std::uint32_t stripes) {
  FormatOptions options = small_table();
  options.stripes = stripes;
  return options;
}

// A server in this process for each stripe. A stripe keeps its address through restarts.
class Served {
 public:
  explicit Served(const FormatOptions& format = small_table(), ServerOptions options = {.memory = true});

  const std::string& path() const { return region_.path(); }
  const std::string& address(std::uint32_t stripe = 0) const { return addresses_[stripe]; }
  std::string url() const;
  // As on a machine of its own, so it knows nothing of what other clients have seen.
  std::shared_ptr<Pool> pool() const;
  // Each stands for a process of its own.
  Table table() const { return Table::open(url(), {.independent = true}).value(); }

  void stop(std::uint32_t stripe = 0) { servers_[stripe].reset(); }
  // From the region's own file, or from another.
  void start(std::uint32_t stripe = 0, const std::string& file = {});
  // Stops the servers, copies the file and starts them again.
  std::string back_up();

 private:
  TemporaryRegion region_;
  ServerOptions options_;
  std::vector<std::unique_ptr<StripeServer>> servers_;
  std::vector<std::string> addresses_;
  unsigned backups_ = 0;
};

// The `fablock` command as a child process.
class Command {
 public:
  explicit Command(std::vector<std::string> arguments);

  Child& child() { return *child_; }
  // Of stdout and stderr together.
  std::string read_line();
  std::string read_all();

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> output_{nullptr, fclose};
  std::optional<Child> child_;
};

// `fablock serve`, which can be killed and paused. It keeps its address through restarts.
class ServerProcess {
 public:
  explicit ServerProcess(std::vector<std::string> arguments) : arguments_(std::move(arguments)) { start(); }

  void start();
  Command& command() { return *command_; }
  Child& child() { return command_->child(); }
  const std::string& address() const { return address_; }
  std::string url() const { return "tcp://" + address_; }

 private:
  std::vector<std::string> arguments_;
  std::string address_;
  std::optional<Command> command_;
};

void copy_sparse(const std::string& from, const std::string& to);

// A line of the stripe's data, which no table uses until it has domains.
inline Address data_line(const Pool& pool, std::size_t line, std::uint32_t stripe = 0) {
  return stripe * pool.spec().stripe_bytes + pool.spec().table_bytes + line * detail::kLineBytes;
}

inline void publish(Fabric& fabric, Address address, std::uint64_t word) {
  detail::post_word(fabric, address, word);
  fabric.complete();
}

inline void revoke_fully(Pool& pool, detail::Seat seat, detail::Life life) {
  ASSERT_TRUE(eventually([&] {
    pool.revoke(seat, {life, detail::kNoSeat, detail::Cause::by_operator});
    return pool.revoked_through(seat) >= life;
  }));
}

// The code's name and the message that `body` fails with, or "no failure".
inline std::string failure_of(const std::function<void()>& body) {
  const Result<> result = detail::attempt(body);
  return result ? "no failure" : detail::text(name(result.error().code()), ": ", result.error().what());
}

inline auto fails_with(Errc code, const std::string& cause = {}) {
  return testing::AllOf(testing::StartsWith(std::string(name(code)) + ":"), testing::HasSubstr(cause));
}

}  // namespace fablock::test
