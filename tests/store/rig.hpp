// A lone server's whole core on a disk in memory, with no thread, socket or clock.
#pragma once

#include <gmock/gmock.h>

#include "server/core/front_end.hpp"
#include "server/core/lone.hpp"
#include "sim/fake/manual_loop.hpp"
#include "sim/fake/memory_disk.hpp"
#include "sim/fake/memory_marks.hpp"

namespace fablock::test {

using namespace std::chrono_literals;
using namespace detail::server;
using detail::Address;
using detail::word::Access;
using detail::word::Operation;
using detail::word::Role;
using detail::word::Status;
using detail::word::Verb;

// The second stripe of two, with three levels of directories.
inline constexpr detail::PoolSpec kSpec{
    .seats = 8, .stripes = 2, .stripe_bytes = std::uint64_t{4} << 30, .table_bytes = 6400};
inline constexpr Address kTable = kSpec.stripe_bytes;
inline constexpr Address kData = kTable + 2 * kPageBytes;

struct Reply {
  Status status;
  Bytes body;

  bool ok() const { return status == Status::ok; }
  std::string text() const { return ok() ? "ok" : detail::word::printable(body); }
};

// What a client sends.
detail::word::Attach identity(Role role, detail::Seat seat = 0, detail::Life life = 1);
Bytes run(std::uint64_t number, const std::vector<Access>& accesses, std::uint64_t settled = 0);
Access writing(Address address, View bytes);
Bytes filled(std::size_t size, unsigned value);

// Whether some block of the file has those bytes.
bool holds(MemoryDisk& disk, const Area& area, View wanted);

struct Idle : Store::Listener {
  void on_durable(Position /*last*/) override {}
  void on_checkpoint() override {}
  void on_fault() override { ADD_FAILURE(); }
};

class FakeNetwork : public Network {
 public:
  struct Line {
    std::deque<Reply> replies;  // Without those that say Status::working.
    bool closed = false, paused = false;
    unsigned working = 0;
  };

  ConnectionId dial();
  void say(ConnectionId connection, View message);
  void hang_up(ConnectionId connection);
  Line& line(ConnectionId connection) { return lines_[connection]; }

  void listen(Handler& handler) override { handler_ = &handler; }
  ConnectionId connect(const std::string& /*address*/, Handler& /*handler*/) override { return 0; }
  void hand_over(ConnectionId /*connection*/, Handler& /*handler*/) override {}
  void send(ConnectionId connection, View head, View body) override;
  std::size_t unsent_bytes(ConnectionId /*connection*/) override { return 0; }
  void set_paused(ConnectionId connection, bool paused) override { line(connection).paused = paused; }
  void close(ConnectionId connection) override { line(connection).closed = true; }

 private:
  Handler* handler_ = nullptr;
  std::map<ConnectionId, Line> lines_;
};

class Rig {
 public:
  explicit Rig(std::uint64_t seed = 1);

  // Kills the server, if there is one, and starts another. It may throw if the disk fails.
  void restart();
  void kill() { process_.reset(); }
  void lose_power();
  Result<> stop();

  ManualLoop& loop() { return process_->loop; }
  FakeNetwork& network() { return process_->network; }
  Area area() const { return {options.label, options.stripe}; }

  // These run the loop until it is idle.
  Reply ask(ConnectionId connection, View request);
  // The first reply that is not ok, or else the last.
  Reply converse(const detail::word::Attach& client, const std::vector<Bytes>& requests);
  Reply write(Address address, View bytes);
  Reply discard(Address address, std::uint32_t size);
  Reply read(Address address, std::uint32_t size);
  Reply revoke(detail::Seat seat, detail::Life life);
  Reply restore();
  // Leaves the attach's reply on the line.
  ConnectionId attach(const detail::word::Attach& client);

  MemoryDisk disk;
  StoreOptions options{.label = {kSpec, 77, true}, .stripe = 1};
  // Whether a mark is kept beside the file.
  bool marked = false;
  std::vector<std::string> reports;

 private:
  struct Process {
    Process(Disk& disk, const StoreOptions& store, const LoneOptions& options)
        : lone(loop, disk, store, options), front_end(loop, network, lone, {kSpec, store.stripe}) {}

    ManualLoop loop;
    FakeNetwork network;
    Lone lone;
    FrontEnd front_end;
  };

  Reply administer(const Access& access);

  MemoryMarks marks_;
  std::uint64_t streams_ = 1000, restores_ = 0;
  std::optional<Process> process_;
};

MATCHER(IsOk, "") { return *result_listener << arg.text(), arg.ok(); }
MATCHER_P(Gives, bytes, "") { return *result_listener << arg.text(), arg.ok() && arg.body == bytes; }
MATCHER_P2(Says, status, words, "") {
  *result_listener << arg.text();
  return arg.status == status && arg.text().find(words) != std::string::npos;
}

}  // namespace fablock::test
