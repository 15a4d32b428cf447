// Each public call keeps the rules of monitor.hpp, and so does the recovery from a crash at any step of it.
#include "fablock/raw.hpp"
#include "fablock/source.hpp"
#include "tests/discipline/watched_scene.hpp"

namespace fablock::test {
namespace {

const Bytes kRow = bytes("row");

// "a" and "b" have rows, "p" and "q" plain bytes, and "e" nothing. Neighbours lie on different stripes.
struct Domains {
  explicit Domains(const Peer& peer)
      : table(peer.table),
        a(peer.column("a")),
        b(peer.column("b")),
        p(peer.column("p").domain()),
        q(peer.column("q").domain()),
        e(peer.column("e")) {}

  void fill() const {
    for (int row = 0; row < 3; ++row) append_all(std::array{a, b}, kRow).value();
    for (const Domain& plain : {p, q}) plain.lock()->write(0, kRow).value();
  }

  Table table;
  Column a, b;
  Domain p, q;
  Column e;
};

struct Call {
  std::string_view name;
  void (*make)(const Domains&);
};

void transact(std::vector<Domain> domains, auto&& plan) {
  std::vector<Guard> guards = lock_all(domains).value();
  Transaction transaction;
  plan(transaction, guards);
  transaction.commit().value();
}

const auto kCalls = std::to_array<Call>({
    {"Append", [](const Domains& in) { in.a.append(kRow).value(); }},
    {"FirstAppend", [](const Domains& in) { in.e.append(kRow).value(); }},
    {"AppendAll",
     [](const Domains& in) {
       append_all(std::array{in.a, in.b, in.e}, kRow).value();
     }},
    {"Draft",
     [](const Domains& in) {
       std::vector<Guard> guards = lock_all(std::array{in.a.domain(), in.b.domain()}).value();
       Draft(guards, kRow).commit().value();
       Draft(guards, kRow).commit_and_unlock().value();
     }},
    {"Truncate", [](const Domains& in) { truncate_all(in.a); }},
    {"TruncateAll",
     [](const Domains& in) {
       fablock::truncate_all(std::array{in.a, in.b}).value();
     }},
    {"Source",
     [](const Domains& in) {
       in.a.source("feed")->append(kRow, 1).value();
       truncate_all(in.a);
       in.a.remove_source("feed").value();
     }},
    {"Write",
     [](const Domains& in) {
       Guard guard = in.p.lock().value();
       for (const std::uint64_t offset : {1, 1, 300}) guard.write(offset, kRow).value();
     }},
    {"ShareAndWrite",
     [](const Domains& in) {
       std::array<std::byte, 8> into;
       for (int turn = 0; turn < 2; ++turn) in.p.lock_shared()->read(0, into).value();
       Guard reader = in.a.domain().lock_shared().value();
       read_rows(reader).value();
       std::ignore = in.a.domain().try_lock();
       in.p.lock()->write(1, kRow).value();
     }},
    {"TransactionOfBytes",
     [](const Domains& in) {
       transact({in.p, in.q}, [](Transaction& transaction, std::span<Guard> guards) {
         transaction.write(guards[0], 1, kRow).write(guards[1], 200, kRow);
       });
     }},
    {"TransactionOfRows",
     [](const Domains& in) {
       transact({in.p, in.a.domain(), in.b.domain()}, [](Transaction& transaction, std::span<Guard> guards) {
         transaction.write(guards[0], 1, kRow).append(guards[1], kRow).append(guards[2], kRow);
         transaction.truncate(guards[2], bounds(guards[2])->tail);
       });
     }},
    {"Create", [](const Domains& in) { in.table.domain("new").value(); }},
    {"RemoveAndCreate",
     [](const Domains& in) {
       in.table.remove("a").value();
       in.table.domain("new", kPage).value();
     }},
    {"GrowAColumn", [](const Domains& in) { in.a.domain().grow(4 * kPage).value(); }},
    {"GrowPlainBytes", [](const Domains& in) { in.p.grow(4 * kPage).value(); }},
});

// Only "a" may be gone.
void expect_answer(const auto& result) {
  EXPECT_TRUE(result || result.is(Errc::deleted)) << result.error().what();
}

void use_all(const Domains& in, const Monitor& monitor) {
  const auto expect_return = [&](const auto& result) {
    expect_answer(result);
    monitor.note_return();
  };
  std::array<std::byte, 8> into;
  for (const Column& column : {in.a, in.b, in.e})
    expect_return(column.bounds()), expect_return(column.read());
  for (const Domain& plain : {in.p, in.q}) expect_return(plain.peek(std::array{Read{0, into}}));
  // A decider first, so that its promises are delivered, and a follower first, so that it looks for them.
  expect_return(in.p.lock()->read(0, into));
  for (const Column& column : {in.b, in.a, in.e}) {
    Result<Guard> guard = column.domain().lock();
    guard ? expect_return(read_rows(*guard)) : expect_return(guard);
  }
  expect_return(in.q.lock()->read(0, into));
  expect_return(in.table.domain("afterwards", kPage));
}

class Discipline : public testing::TestWithParam<std::tuple<Call, Paths>> {};

TEST_P(Discipline, IsKeptByTheCallAndByTheRecoveryFromACrashAtAnyStep) {
  at_every_step([&](std::uint64_t step) {
    WatchedScene scene(std::get<Paths>(GetParam()));
    Peer& victim = scene.join_watched();
    const Domains of_victim(victim), of_survivor(scene.join_watched());
    of_victim.fill();
    const bool struck = scene.crash(victim, step, sim::Fate::lost, [&] {
      std::get<Call>(GetParam()).make(of_victim);
      scene.monitor.note_return();
    });
    use_all(of_survivor, scene.monitor);
    return struck;
  });
}

INSTANTIATE_TEST_SUITE_P(DisciplineOfCalls, Discipline,
                         testing::Combine(testing::ValuesIn(kCalls),
                                          testing::Values(Paths::memory, Paths::network)),
                         [](const auto& info) {
                           return detail::text(std::get<Call>(info.param).name,
                                               name_of({std::get<Paths>(info.param), info.index}));
                         });

}  // namespace
}  // namespace fablock::test
