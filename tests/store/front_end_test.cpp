// What the front end promises whatever commits its entries.
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

namespace word = detail::word;
using testing::ElementsAre;

// It commits and confirms only when it is told to.
class SlowConsensus : public Consensus, Committer, Store::Listener {
 public:
  SlowConsensus(EventLoop& loop, Disk& disk, const StoreOptions& options)
      : store_(loop, disk, options, *this) {}

  void start(Consensus::Listener& listener) override {
    store_.start();
    (listener_ = &listener)->on_leading(store_.view(), pipeline_);
  }
  void stop(std::function<void(Result<>)> /*done*/) override {}
  bool wants_entry() const override { return true; }
  Index propose(Bytes payload) override {
    proposed.push_back({{++last_, 1}, Entry::kCommands, std::make_shared<Bytes>(std::move(payload))});
    return last_;
  }
  void confirm(Step confirmed) override { confirmations.push_back(std::move(confirmed)); }
  Bytes turn_away() const override { return word::Redirect{2, "elsewhere:1", ""}.reply(); }

  void commit_all() {
    for (const Entry& entry : std::exchange(proposed, {})) store_.apply(entry), listener_->on_applied();
  }
  void confirm_all() {
    for (const Step& confirmed : std::exchange(confirmations, {})) confirmed();
  }
  void depose() { listener_->on_deposed(); }
  void lead() { listener_->on_leading(store_.view(), pipeline_); }

  std::vector<Entry> proposed;
  std::vector<Step> confirmations;

 private:
  void on_durable(Position /*last*/) override {}
  void on_checkpoint() override {}
  void on_fault() override {}

  Store store_;
  Pipeline pipeline_{store_, *this};
  Consensus::Listener* listener_ = nullptr;
  Index last_ = kFirstPosition.index;
};

class Leader : public testing::Test {
 protected:
  ConnectionId attach(const word::Attach& client) {
    const ConnectionId connection = network.dial();
    say(connection, word::message(Verb::attach, client));
    consensus.confirm_all();
    EXPECT_THAT(heard(connection), ElementsAre(IsOk()));
    return connection;
  }
  void say(ConnectionId connection, View request) {
    network.say(connection, request);
    loop.run_until_idle();
  }
  std::deque<Reply> heard(ConnectionId connection) {
    return std::exchange(network.line(connection).replies, {});
  }

  const Bytes zeros = filled(8, 0), ones = filled(8, 1), twos = filled(8, 2);
  const Access look{Operation::read, kData, 8}, pinned_look{Operation::pinned_read, kData, 8};
  Rig rig;
  ManualLoop loop;
  FakeNetwork network;
  SlowConsensus consensus{loop, rig.disk, rig.options};
  FrontEnd front_end{loop, network, consensus, {kSpec, 1}};
};

TEST_F(Leader, LogsNoPlainReadAndAnswersItOnlyOnAConfirmationAskedForAfterIt) {
  const ConnectionId first = attach(identity(Role::observer)), second = attach(identity(Role::observer));
  say(first, run(0, {look}));
  const Step earlier = std::exchange(consensus.confirmations, {}).at(0);
  say(second, run(0, {look}));
  EXPECT_THAT(heard(first), ElementsAre());
  earlier();
  EXPECT_THAT(heard(first), ElementsAre(Gives(zeros)));
  EXPECT_THAT(heard(second), ElementsAre());
  EXPECT_THAT(consensus.proposed, ElementsAre());
}

TEST_F(Leader, ShowsNoWriteBeforeItIsCommittedAndKeepsAConnectionInOrder) {
  const ConnectionId writer = attach(identity(Role::peer)), reader = attach(identity(Role::observer));
  say(writer, run(1, {writing(kData, ones)}));
  say(writer, run(1, {look}));
  say(reader, run(0, {look}));
  consensus.confirm_all();
  EXPECT_THAT(heard(reader), ElementsAre(Gives(zeros)));
  EXPECT_THAT(heard(writer), ElementsAre());
  consensus.commit_all();
  EXPECT_THAT(heard(writer), ElementsAre(IsOk(), Gives(ones)));
}

TEST_F(Leader, PutsATurnsRunsInOneEntryWithLittleMoreThanTheirWrittenBytes) {
  std::vector<ConnectionId> peers;
  for (detail::Seat seat = 0; seat < kSpec.seats; ++seat) peers.push_back(attach(identity(Role::peer, seat)));
  const Bytes row = filled(64, 1);
  std::vector<Access> accesses;
  for (Address at = kData; at < kData + 100 * kPageBytes; at += kPageBytes) {
    accesses.insert(accesses.end(), {{Operation::read, at + 128, 64}, writing(at, row)});
  }
  for (const ConnectionId peer : peers) network.say(peer, run(1, accesses));
  loop.run_until_idle();
  ASSERT_EQ(consensus.proposed.size(), 1);
  EXPECT_LE(consensus.proposed[0].payload->size(), peers.size() * (100 * (row.size() + 4) + 20));
}

class BusyLeader : public Leader {
 protected:
  static word::Attach urgent(word::Attach client) { return client.urgent = 1, client; }
  void pass(std::size_t bytes = FrontEnd::kLargePassBytes) {
    say(steward, run(++passes, {writing(kData, filled(bytes, 1))}));
  }
  void beat() { say(beater, run(++beats, {writing(kTable, ones)})); }

  const ConnectionId steward = attach(identity(Role::peer, detail::office_seat(1)));
  const ConnectionId beater = attach(urgent(identity(Role::peer, 1)));
  std::uint64_t passes = 0, beats = 0;
};

TEST_F(BusyLeader, MakesNoEntryOrRoundForWhatIsRoutineBetweenTwoPasses) {
  const ConnectionId watcher = attach(urgent(identity(Role::observer)));
  pass();
  beat();
  say(watcher, run(0, {look}));
  EXPECT_EQ(consensus.proposed.size(), 1);
  EXPECT_THAT(consensus.confirmations, ElementsAre());
  pass();
  EXPECT_EQ(consensus.proposed.size(), 2);
  consensus.commit_all();
  consensus.confirm_all();
  EXPECT_THAT(heard(beater), ElementsAre(IsOk()));
  EXPECT_THAT(heard(watcher), ElementsAre(IsOk()));
}

TEST_F(BusyLeader, LogsAHeartbeatSoonThoughNoPassFollows) {
  pass();
  beat();
  loop.advance(FrontEnd::kLongestRide);
  loop.run_until_idle();
  EXPECT_EQ(consensus.proposed.size(), 2);
}

TEST_F(BusyLeader, HoldsNothingBackAfterASmallPass) {
  pass(64);
  beat();
  EXPECT_EQ(consensus.proposed.size(), 2);
}

TEST_F(BusyLeader, HoldsBackNoLockAndNoRevocation) {
  const ConnectionId locker = attach(identity(Role::peer, 2)),
                     revoker = attach(urgent(identity(Role::control)));
  pass();
  say(locker, run(0, {look}));
  EXPECT_EQ(consensus.confirmations.size(), 1);
  say(locker, run(1, {writing(kTable, ones)}));
  EXPECT_EQ(consensus.proposed.size(), 2);
  say(revoker, word::message(Verb::revoke, detail::Seat{3}, word::Ended{.life = 1}));
  EXPECT_EQ(consensus.proposed.size(), 3);
}

TEST_F(Leader, LogsAStewardsWritesWithoutTheirPaddingAndNoiseAsItIs) {
  const ConnectionId steward = attach(identity(Role::peer, detail::office_seat(1)));
  std::mt19937_64 chance(1);
  Bytes noise(64 << 10), padded(noise.size());
  for (std::size_t at = 0; at < noise.size(); ++at) {
    noise[at] = static_cast<std::byte>(chance());
    if (at % 128 < 64) padded[at] = noise[at];
  }
  std::uint64_t number = 0;
  for (const auto& [bytes, most] : {std::pair(padded, padded.size() * 5 / 8), {noise, noise.size() + 40}}) {
    say(steward, run(++number, {writing(kData, bytes), {Operation::read, kData, 64 << 10}}));
    EXPECT_LE(consensus.proposed.at(0).payload->size(), most);
    consensus.commit_all();
    EXPECT_THAT(heard(steward), ElementsAre(Gives(bytes)));
  }
}

TEST_F(Leader, SeldomTriesToCompressNoiseAndSoonNoticesItsEnd) {
  const ConnectionId steward = attach(identity(Role::peer, detail::office_seat(1)));
  std::mt19937_64 chance(1);
  Bytes noise(2048);
  for (std::byte& byte : noise) byte = static_cast<std::byte>(chance());
  std::uint64_t number = 0;
  const auto is_compressed = [&](const Bytes& bytes) {
    ++number;
    say(steward, run(number, {writing(kData, bytes)}, number - 1));
    const std::size_t logged = consensus.proposed.at(0).payload->size();
    consensus.commit_all();
    return logged < bytes.size();
  };
  while (number < 300) ASSERT_FALSE(is_compressed(noise));
  const Bytes plain = filled(noise.size(), 1);
  while (!is_compressed(plain)) ASSERT_LE(number, 300 + 32);
  EXPECT_GT(number, 301) << "it went on trying every entry";
  EXPECT_TRUE(is_compressed(plain));
}

TEST_F(Leader, LogsARunOnceThoughItIsSentAgainBeforeAndAfterItsCommit) {
  const Bytes request = run(1, {pinned_look, writing(kData, ones)});
  const ConnectionId first = attach(identity(Role::peer)), second = attach(identity(Role::peer));
  say(first, request);
  say(second, request);
  consensus.confirm_all();
  EXPECT_THAT(heard(second), ElementsAre());
  EXPECT_EQ(consensus.proposed.size(), 1);
  say(attach(identity(Role::peer, 1)), run(1, {writing(kData, twos)}));
  consensus.commit_all();
  for (const ConnectionId connection : {first, second})
    EXPECT_THAT(heard(connection), ElementsAre(Gives(zeros)));

  say(second, request);
  say(second, run(1, {look}));
  consensus.confirm_all();
  EXPECT_THAT(heard(second), ElementsAre(Gives(zeros), Gives(twos)));
}

TEST_F(Leader, LogsNoWriteBehindItsRevocationAndTellsNobodyBeforeThatIsCommitted) {
  const ConnectionId victim = attach(identity(Role::peer));
  const ConnectionId first = attach(identity(Role::control)), second = attach(identity(Role::control));
  const Bytes revocation = word::message(Verb::revoke, detail::Seat{0}, word::Ended{.life = 1});
  say(first, revocation);
  say(second, revocation);
  say(victim, run(1, {writing(kData, ones)}));
  consensus.confirm_all();
  EXPECT_EQ(consensus.proposed.size(), 1);
  for (const ConnectionId connection : {victim, first, second}) EXPECT_THAT(heard(connection), ElementsAre());
  consensus.commit_all();
  EXPECT_THAT(heard(victim), ElementsAre(Says(Status::revoked, "life 1")));
  for (const ConnectionId connection : {first, second}) EXPECT_THAT(heard(connection), ElementsAre(IsOk()));
}

TEST_F(Leader, BusyReaderShutsOutOperators) {
  word::Attach reader = identity(Role::observer);
  reader.read_only = 1;
  const std::vector<ConnectionId> readers{attach(reader), attach(reader), attach(reader)};
  const ConnectionId peer = attach(identity(Role::peer));
  const Bytes many_reads = run(1, std::vector<Access>(40'000, {Operation::read, kData, 1}));
  for (const ConnectionId connection : readers) say(connection, many_reads);
  say(peer, run(1, {look}));
  const auto answers_in_a_round = [&] {
    consensus.confirm_all();
    loop.run_until_idle();
    return std::ranges::count_if(readers,
                                 [&](ConnectionId connection) { return !heard(connection).empty(); });
  };

  EXPECT_EQ(answers_in_a_round(), 1);
  EXPECT_THAT(heard(peer), ElementsAre(Gives(zeros)));
  EXPECT_TRUE(network.line(readers.back()).paused);
  EXPECT_EQ(answers_in_a_round(), 1);
  EXPECT_EQ(answers_in_a_round(), 1);
  EXPECT_FALSE(network.line(readers.back()).paused);
}

TEST_F(Leader, KeepsOnlySoManyReaders) {
  word::Attach reader = identity(Role::observer);
  reader.read_only = 1;
  const ConnectionId first = attach(reader);
  loop.advance(1ms);
  for (std::size_t count = 1; count < FrontEnd::kMaxReaders; ++count) attach(reader);
  EXPECT_FALSE(network.line(first).closed);
  attach(reader);
  EXPECT_TRUE(network.line(first).closed);
}

TEST(ColdPages, ScatteredReaderDeposesEveryLeader) {
  constexpr std::size_t kPages = 10 * LoadAllowance::kPages;
  Bytes words;
  for (std::uint64_t page = 1; page <= kPages; ++page) word::put(words, page);
  std::vector<Access> writes, reads;
  for (std::size_t page = 0; page < kPages; ++page) {
    writes.push_back(writing(kData + page * kPageBytes, View(words).subspan(8 * page, 8)));
    reads.push_back({Operation::read, kData + page * kPageBytes, 8});
  }
  Bytes relaxed = word::message(Verb::relaxed_run);
  word::AccessWriter writer;
  for (const Access& read : reads) writer.put(relaxed, read);
  Rig rig;
  rig.restart();
  ASSERT_THAT(rig.converse(identity(Role::peer), {run(1, writes)}), IsOk());

  for (const auto& [read_only, request] : {std::pair(0, run(0, reads)), {1, run(0, reads)}, {1, relaxed}}) {
    ASSERT_TRUE(rig.stop());
    rig.restart();
    word::Attach client = identity(Role::observer);
    client.read_only = read_only;
    const ConnectionId scattered = rig.attach(client), other = rig.attach(identity(Role::observer));
    rig.loop().run_until_idle();
    std::deque<Reply>&replies = rig.network().line(scattered).replies,
    &others = rig.network().line(other).replies;
    replies.clear(), others.clear();
    rig.network().say(scattered, request);
    rig.network().say(other, run(0, {reads.back()}));
    while (others.empty()) ASSERT_TRUE(rig.loop().run_step());
    EXPECT_TRUE(replies.empty()) << "the loop did nothing else meanwhile";
    rig.loop().run_until_idle();
    EXPECT_THAT(replies, ElementsAre(Gives(words)));
  }
}

TEST_F(Leader, ThatIsDeposedRedirectsAndLaterForgetsWhatItHadProposed) {
  const ConnectionId writer = attach(identity(Role::peer)), waiting = network.dial();
  say(writer, run(1, {writing(kData, ones)}));
  say(waiting, word::message(Verb::attach, identity(Role::peer)));
  consensus.depose();
  consensus.proposed.clear();
  consensus.confirm_all();
  for (const ConnectionId connection : {writer, waiting}) {
    EXPECT_THAT(heard(connection), ElementsAre(Says(Status::redirect, "elsewhere")));
  }
  EXPECT_TRUE(network.line(writer).closed);

  consensus.lead();
  say(waiting, word::message(Verb::attach, identity(Role::peer)));
  say(waiting, run(1, {writing(kData, ones), look}));
  consensus.confirm_all();
  consensus.commit_all();
  EXPECT_THAT(heard(waiting), ElementsAre(IsOk(), Gives(ones)));
}

TEST(CompressedCommands, KeepTheNeedToSyncAndAreRefusedOrReadWhenSpoiled) {
  Bytes plain;
  for (unsigned number = 1; number < 30; ++number)
    put_command(plain, RunCommand{7, 1, 1, {number, 0}, filled(10 * number, number)});
  put_command(plain, RevokeCommand{1, {.life = 1}});
  const Bytes sound = compress_commands(plain).value();
  EXPECT_TRUE(must_sync({{2, 1}, Entry::kCommands, std::make_shared<Bytes>(sound)}));
  const auto expanded = [](View payload) {
    return detail::attempt([&] {
      Bytes again;
      for (CommandReader commands(payload); !commands.done();) put_command(again, commands.take());
      return again;
    });
  };
  EXPECT_EQ(expanded(sound).value(), plain);
  for (std::size_t size = 2; size < sound.size(); ++size)
    EXPECT_TRUE(expanded(View(sound).first(size)).is(Errc::refused)) << size;
  std::mt19937_64 chance(1);
  for (int round = 0; round < 5000; ++round) {
    Bytes spoiled = sound;
    const std::size_t at = chance() % spoiled.size();
    spoiled[at] = static_cast<std::byte>(chance());
    const Result<Bytes> outcome = expanded(spoiled);
    EXPECT_TRUE(outcome || outcome.is(Errc::refused));
  }
}

TEST(Streams, ForgetTheOldestAnswersAndAdministratorsPastTheirLimits) {
  Streams streams;
  const Bytes large = filled(word::kMaxRunBytes, 1);
  for (std::uint64_t stream = 0; stream < 100; ++stream) streams.record({stream, 0, 1, {1, 0}, {}}, large);
  EXPECT_FALSE(streams.answer(0, 1));
  EXPECT_TRUE(streams.answer(99, 1));
  for (std::uint64_t stream = 100; stream <= Streams::kMaxStreams; ++stream)
    streams.record({stream, 0, 0, {1, 0}, {}}, {});
  EXPECT_EQ(streams.newest(0), 1);
  EXPECT_FALSE(streams.newest(100));
  Bytes saved;
  streams.save(saved);
  EXPECT_LT(saved.size() + kMaxPeers * sizeof(word::Ended) + 64, kMaxStateBytes);
}

}  // namespace
}  // namespace fablock::test
