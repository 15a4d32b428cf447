// The judge of linearizability must notice each way in which a stripe can go wrong.
#include "sim/net/history.hpp"

#include <gmock/gmock.h>

namespace fablock::sim {
namespace {

using namespace detail;
using namespace detail::word;
using server::Index;
using testing::HasSubstr;

class Judged : public testing::Test {
 protected:
  Judged() {
    history_.on_violation = [this](std::string_view what) { violation_ = what; };
    Attach attach;
    attach.stream = 7;
    converse(message(Verb::attach, attach), 1, {});
  }

  // Another client's write of word 0.
  void commit(Index index, std::uint64_t value) {
    const Bytes bytes = message(value);
    history_.note_entry(0, {{index, 1}, server::Entry::kCommands, std::make_shared<Bytes>(bytes)});
    history_.note_run(0, {.stream = 1, .head = {index, 0}, .accesses = {}});
    memory_.store(0, bytes);
    history_.note_write({Operation::write, 0, 8}, memory_);
  }

  void read(Index position, std::uint64_t value, std::uint64_t after_own_run = 0) {
    Bytes run = message(Verb::run);
    RunHead{after_own_run, 0}.put(run);
    AccessWriter().put(run, {Operation::read, 0, 8});
    converse(run, position, message(value));
  }

  std::string violation_;

 private:
  void converse(View request, Index position, View answer) {
    client_.send(request);
    tap_.sent(client_.output());
    client_.sent(client_.output().size());
    server_.send(message(Status::ok, position), answer);
    tap_.received(server_.output());
    server_.sent(server_.output().size());
  }

  Memory memory_{{.seats = 1, .stripes = 1, .stripe_bytes = 1 << 21, .table_bytes = 1 << 20}, 1, true};
  History history_{1};
  History::Tap tap_{history_};
  Framing client_{Side::client, {}}, server_{Side::server, {}};
};

TEST_F(Judged, AReadMayMissAWriteOnlyUntilSomebodyHasSeenIt) {
  commit(2, 20);
  read(2, 20);
  commit(3, 30);
  read(2, 20);
  read(3, 30);
  EXPECT_EQ(violation_, "");
  read(3, 20);
  EXPECT_THAT(violation_, HasSubstr("stale"));
  read(2, 20);
  EXPECT_THAT(violation_, HasSubstr("gone back"));
}

TEST_F(Judged, AWriteMustBeInTheLogThatAllMirrorsShare) {
  commit(2, 20);
  read(2, 20, 1);
  EXPECT_THAT(violation_, HasSubstr("not in the log"));
  commit(2, 20);
  EXPECT_THAT(violation_, HasSubstr("twice"));
}

}  // namespace
}  // namespace fablock::sim
