// Machines with one address each, on real files and sockets, in this process.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "fablock/column.hpp"
#include "fabric/word/word_pool.hpp"
#include "platform/system.hpp"
#include "server/io/stripe_file.hpp"
#include "server/machine/roster.hpp"
#include "server/machine/survey.hpp"
#include "server/mirror/servers.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;
using namespace detail::server::machine;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
namespace mirror = detail::server::mirror;
namespace word = detail::word;

constexpr std::uint32_t kStripes = 2;
constexpr std::size_t kColumns = 6;

// The first three start with every stripe, and the others join.
class Machines : public testing::TestWithParam<bool> {
 protected:
  Machines() {
    if (GetParam()) std::ofstream(secret_file_ = folder_.file("secret")) << "the secret of these machines\n";
    Table::format(file(0),
                  {.peers = 8, .domains = 64, .size = 256 << 20, .dead_after = 120s, .stripes = kStripes})
        .value();
    for (std::size_t number = 0; number < 3; ++number) start(number);
    settle();
    region_ = listing(0).label.id;
  }

  std::string file(std::size_t number) const { return folder_.file(detail::text("pool", number)); }
  std::string url() const { return word::url_of({{addresses_[0], addresses_[1], addresses_[2]}}); }
  std::string url(std::size_t number) const { return word::url_of({{addresses_[number]}}); }
  word::Secret secret() const { return word::read_secret(secret_file_); }
  RemoteMachine machine(std::size_t number) const { return {addresses_[number], secret(), region_}; }
  Listing listing(std::size_t number) const { return machine(number).list(60s); }

  // With its first command line, unless it joins.
  void start(std::size_t number, bool joins = false) {
    joins |= number >= 3;
    const word::ServerOptions options{
        .region = file(number), .listen = addresses_[number], .secret_file = secret_file_, .threads = 1};
    const mirror::Place place{
        .cluster = url(), .mirror = joins ? mirror::kNobody : static_cast<Number>(number), .joins = joins};
    mirror::await_file(options, place, [] { return std::this_thread::sleep_for(10ms), false; });
    servers_[number].emplace(options, place);
  }
  void stop(std::size_t number) {
    servers_[number]->leave();
    servers_[number].reset();
  }

  std::vector<std::uint32_t> stripes_at(std::size_t number) const {
    std::vector<std::uint32_t> stripes;
    for (const Listing::Entry& entry : listing(number).mirrors) stripes.push_back(entry.holding.stripe);
    return stripes;
  }

  void settle() const {
    ASSERT_TRUE(eventually([&] {
      std::size_t whole = 0, serving = 0;
      for (std::size_t number = 0; number < servers_.size(); ++number) {
        if (!servers_[number]) continue;
        for (const Listing::Entry& entry : listing(number).mirrors) {
          whole += entry.status.note.empty() && !entry.holding.listens ? 1 : 0;
          serving += entry.status.numbers.serving;
        }
      }
      return whole == 3 * std::size_t{kStripes} && serving == kStripes;
    }));
  }

  void place(std::uint32_t stripe, Number number, std::size_t to) const {
    machine(to).start({stripe, number}, listing(to).atlas.addresses(stripe));
    ASSERT_TRUE(eventually([&] {
      machine(to).promote(stripe);
      return !listing(to).find(stripe)->holding.listens;
    }));
  }

  // It returns once the machine that had the mirror has let go of it by itself.
  void move(std::uint32_t stripe, Number number, std::size_t from, std::size_t to) const {
    place(stripe, number, to);
    ASSERT_TRUE(eventually([&] { return listing(from).find(stripe) == nullptr; }));
    settle();
  }

  Table open(const std::string& url) const {
    Result<Table> table = Error(Errc::unavailable, "it has not been tried");
    eventually(
        [&] { return !(table = Table::open(url, {.secret_file = secret_file_})).is(Errc::unavailable); });
    return std::move(table).value();
  }

  // To columns on every stripe. Each must still end where it did.
  void append(const Table& table, std::size_t bytes = 8) {
    for (std::size_t number = 0; number < kColumns; ++number) {
      const Column column(table.domain(detail::text("column", number)).value());
      const Receipt receipt = column.append(word::Bytes(bytes, std::byte{1}), 60s);
      receipt.value();
      EXPECT_EQ(receipt.position, tails_[number]);
      tails_[number] = column.bounds().value().tail;
    }
  }

  const TemporaryFolder folder_;
  std::string secret_file_;
  const mirror::LocalPorts ports_{2};
  const std::vector<std::string> addresses_ = word::distinct_addresses(word::parse_url(ports_.url()));
  std::array<std::optional<mirror::MirrorServers>, 6> servers_;
  std::uint64_t region_ = 0;
  std::array<Position, kColumns> tails_{};
};

TEST_P(Machines, AreFollowedByAClientUntilAllInItsUrlHaveGone) {
  const Table table = open(url());
  append(table);
  for (Number number = 0; number < 3; ++number) start(3 + number);
  for (Number number = 0; number < 3; ++number) {
    for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe) move(stripe, number, number, 3 + number);
    append(table);
  }
  append(open(url()));  // Those three now have only hints.
  for (Number number = 0; number < 3; ++number) stop(number);
  stop(4);
  start(4);
  append(table);
  append(open(url(5)));
}

// Its links make no call until it is asked something.
TEST_P(Machines, AreFoundByAnIdleClientThatKnowsNoneOfAStripesMirrors) {
  append(open(url()));
  for (Number number = 0; number < 3; ++number) start(3 + number), move(0, number, number, 3 + number);
  word::WordPool pool(detail::system_platform(), detail::system_network(), url(), secret(),
                      /*restoring=*/false, nullptr, detail::system_platform().now() + 60s);
  for (Number number = 0; number < 3; ++number) stop(number), start(number), settle();
  for (Number number = 0; number < 3; ++number) move(1, number, number, 3 + number);
  for (Number number = 0; number < 3; ++number) stop(number);
  EXPECT_THAT(pool.servers(1), ElementsAre(addresses_[0], addresses_[1], addresses_[2]));
  EXPECT_TRUE(eventually([&] { return bool(detail::attempt([&] { pool.disk_use(); })); }));
  EXPECT_THAT(pool.servers(1), ElementsAre(addresses_[3], addresses_[4], addresses_[5]));
}

TEST_P(Machines, ThatWereDrainedWhileTheyWereDownFindOutByThemselves) {
  append(open(url()));
  stop(0);
  start(3);
  for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe) place(stripe, 0, 3);
  machine(1).forget(addresses_[0]);
  ASSERT_TRUE(eventually([&] { return survey(url(3), secret()).machines.size() == 3; }));
  std::this_thread::sleep_for(500ms);  // The others have then given up telling it.
  start(0);
  EXPECT_TRUE(eventually([&] { return stripes_at(0).empty(); }));
  append(open(url(0)));
}

TEST_P(Machines, RestartWithWhatTheyNowHoldEvenIfTheirDiskIsLost) {
  append(open(url()), 1 << 20);
  start(3);
  move(1, 0, 0, 3);
  machine(3).prefer(1, 2);
  for (const bool loses_disk : {false, true}) {
    for (const std::size_t number : {0, 3}) {
      stop(number);
      if (loses_disk) std::filesystem::remove(file(number));
      start(number);
      EXPECT_THAT(stripes_at(number), ElementsAre(number == 0 ? 0 : 1));
      settle();
    }
    EXPECT_EQ(listing(3).find(1)->holding.preferred, loses_disk ? mirror::kNobody : 2);
    EXPECT_EQ(listing(1).find(1)->status.addresses[0], addresses_[3]);
  }
  stop(0);
  std::filesystem::remove(file(0));
  for (const bool joins : {true, false}) {
    start(0, joins);
    EXPECT_THAT(stripes_at(0), ElementsAre(0));
    settle();
    stop(0);
  }
  append(open(url(3)));
}

TEST_P(Machines, LetGoOfMirrorsThatWereReplacedWhileTheyWereDownAndCanTakeThemAgain) {
  append(open(url()), 1 << 20);
  stop(0);
  start(3);
  place(0, 0, 3);
  const auto stored_bytes = [&] {
    const detail::Medium medium(file(0));
    const detail::server::Area area(detail::read_label(medium), 0);
    return detail::server::FileDisk(medium).data_bytes(area.page_at(0), area.page_at(area.pages()));
  };
  EXPECT_GT(stored_bytes(), 1 << 20);
  start(0);
  EXPECT_TRUE(eventually([&] { return stripes_at(0) == std::vector{1U} && stored_bytes() == 0; }));
  settle();
  move(0, 0, 3, 0);
  EXPECT_TRUE(eventually([&] { return listing(0).find(0)->stored_bytes > 1 << 20; }));
  stop(0);
  start(0);
  settle();
  append(open(url()));
}

TEST_P(Machines, LearnOfThoseThatJoinAndForgetThoseThatAreDrained) {
  const auto all_know = [&](std::size_t count) {
    return eventually([&] {
      return std::ranges::all_of(std::array{0, 1, 2, 3}, [&](int number) {
        return listing(number).atlas.machines().size() == count;
      });
    });
  };
  start(3);
  start(4);
  EXPECT_TRUE(all_know(5));
  EXPECT_THAT(stripes_at(3), IsEmpty());
  machine(1).forget(addresses_[4]);
  stop(4);
  start(4);
  EXPECT_TRUE(all_know(4));
  EXPECT_EQ(survey(url(3), secret()).machines.size(), 4);
  stop(4);
  std::filesystem::remove(file(4));
  start(4);
  EXPECT_TRUE(all_know(5));
}

TEST_P(Machines, RefuseWrongCallsAndLoseNothing) {
  const auto refusal = [](const auto& call) {
    const Result<> result = detail::attempt(call);
    return std::string(result.is(Errc::refused) ? result.error().what() : "not refused");
  };
  start(3);
  const Addresses addresses = listing(0).atlas.addresses(0);
  EXPECT_THAT(refusal([&] { machine(0).drop(0, {}); }), HasSubstr("still in use"));
  EXPECT_THAT(refusal([&] { machine(0).start({0, 1}, addresses); }), HasSubstr("holds mirror 0 of stripe 0"));
  EXPECT_THAT(refusal([&] { machine(3).start({kStripes, 0}, addresses); }), HasSubstr("no stripe 2"));
  EXPECT_THAT(refusal([&] { machine(3).start({0, 3}, addresses); }), HasSubstr("no such mirror"));
  EXPECT_THAT(refusal([&] { machine(3).start({0, 0}, {"a", "b", "c"}); }), HasSubstr("HOST:PORT"));
  EXPECT_THAT(refusal([&] { machine(3).promote(0); }), HasSubstr("no listener"));
  EXPECT_THAT(refusal([&] { machine(0).prefer(0, 4); }), HasSubstr("no mirror 4"));
  EXPECT_THAT(refusal([&] {
                RemoteMachine(addresses_[3], secret(), region_ + 1).start({0, 0}, addresses);
              }),
              HasSubstr("another region"));
  EXPECT_THAT(stripes_at(3), IsEmpty());
  append(open(url()));
}

using MachinesWithKeys = Machines;

TEST_P(MachinesWithKeys, ShowAReaderWhatTheyHoldAndChangeNothingForIt) {
  const word::Key key = word::Key::named("reader", {1, 2, 3}, /*read_only=*/true);
  const std::string keys = word::key_file_of({secret().own_key(), key});
  std::ofstream(secret_file_) << keys;
  const RemoteMachine reader(addresses_[0], key, region_);
  EXPECT_EQ(reader.list(60s).mirrors.size(), kStripes);
  EXPECT_TRUE(detail::attempt([&] { reader.prefer(0, 1); }).is(Errc::refused));
  EXPECT_TRUE(detail::attempt([&] { reader.tell({}); }).is(Errc::refused));
  EXPECT_EQ(listing(0).find(0)->holding.preferred, mirror::kNobody);
}

INSTANTIATE_TEST_SUITE_P(With, MachinesWithKeys, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(With, Machines, testing::Bool(),
                         [](const auto& info) { return info.param ? "a_secret" : "no_secret"; });

TEST(Atlas, MergesToTheSameInAnyOrder) {
  const auto with = [](const Whereabouts& first) { return Atlas{{{first, {"b:1"}, {"c:1"}}}}; };
  std::array<Atlas, 5> heard{with({"a:1"}), with({"d:1", 7, 1, true}), with({"e:1", 7, 2}),
                             with({"e:1", 7, 2, true}), with({"a:1", 6, 9})};
  heard[1].set_member("d:1", true);
  heard[2].set_member("d:1", false);
  heard[3].set_member("f:1", true);
  std::array order{0, 1, 2, 3, 4};
  do {
    Atlas merged;
    for (const int next : order) merged.merge(heard.at(next));
    ASSERT_EQ(merged.stripes[0][0], (Whereabouts{"e:1", 7, 2, true}));
    ASSERT_THAT(merged.machines(), ElementsAre("b:1", "c:1", "e:1", "f:1"));
    for (const Atlas& again : heard) ASSERT_FALSE(merged.merge(again));
  } while (std::ranges::next_permutation(order).found);
}

TEST(Roster, ThatIsTornGivesWayToTheOneBefore) {
  const TemporaryFolder folder;
  Table::format(folder.file("pool"), {.peers = 8, .domains = 64, .size = 64 << 20}).value();
  detail::server::StripeFile file(folder.file("pool"), 0, /*moved=*/false, 0);
  EXPECT_FALSE(Roster::load(file.medium(), file.label()));
  Roster roster;
  roster.held[0] = {{0, 1, true}, {"a:1", "d:1", "c:1"}};
  roster.save(file.disk(), file.label());
  roster.held.clear();
  roster.left[0] = true;
  roster.save(file.disk(), file.label());
  EXPECT_TRUE(Roster::load(file.medium(), file.label()).value().left[0]);

  file.disk().write(detail::server::roster_at(file.label()) + 20, word::message(~0U));
  const Roster before = Roster::load(file.medium(), file.label()).value();
  EXPECT_EQ(before.held.at(0).holding, (Holding{0, 1, true}));
  EXPECT_EQ(before.held.at(0).address(), "d:1");
}

}  // namespace
}  // namespace fablock::test
