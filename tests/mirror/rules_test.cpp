// One real mirror between two that the test plays, for orders of messages that no search is likely to find.
#include <gmock/gmock.h>

#include "server/core/commands.hpp"
#include "tests/mirror/search/stripe.hpp"

namespace fablock::detail::server::search {
namespace {

using namespace std::chrono_literals;
using namespace mirror;

constexpr Term kTerm = kFirstMirroredTerm + 5;

// It says only what it is told to.
class Puppet : private Network::Handler {
 public:
  Puppet(World& world, Number number, Start start) : world_(world), process_(world.spawn(10 + number)) {
    report_.mirror = number;
    report_.starts[number] = start;
    connection_ = process_->connect(World::address_of(0), *this);
    process_->send(connection_, word::message(word::Verb::mirror));
    world_.run_for(5ms);
    say(report_);
  }

  // It names the start that it last heard from.
  void report(Term term, Position last = kFirstPosition) {
    report_.term = term;
    report_.last = last;
    say(report_);
  }

  // For mirror 1. It names that start, and then whichever the mirror has made.
  void vouch_for(const Start& start) {
    report_.vouches_for_previous = 1;
    report_.starts[0] = start;
    for (int turn = 0; turn < 2; ++turn) report(kTerm);
  }

  void report_a_loss() {
    Report empty = report_;
    empty.lost = 1;
    say(empty);
  }

  void report_to_an_earlier_start() {
    Report old = report_;
    old.starts[0] = {};
    say(old);
  }

  template <class Message>
  void say(const Message& message) {
    process_->send(connection_, word::message(Message::kKind, message));
    world_.run_for(10ms);
  }

  void say_raw(const Bytes& bytes) {
    process_->send(connection_, bytes);
    world_.run_for(10ms);
  }

  bool gets_a_vote(Term term) {
    granted_ = false;
    say(VoteRequest{.term = term, .last = kFirstPosition});
    return granted_;
  }

  bool is_followed(Term term) {
    acknowledged_ = false;
    say(Append{.term = term, .previous = kFirstPosition, .round = ++round_});
    return acknowledged_;
  }

  // The mirror's own, as it last reported it.
  Start start_heard() const { return report_.starts[0]; }
  bool canvassed() const { return canvassed_; }
  bool connected() const { return connected_; }

 private:
  void on_message(ConnectionId /*connection*/, View message) override {
    word::Reader reader(message);
    const auto kind = reader.take<Kind>();
    if (kind == Kind::vote) granted_ = reader.take<Vote>().granted != 0;
    if (kind == Kind::vote_request) canvassed_ = true;
    if (kind == Kind::ack) acknowledged_ = true;
    if (kind != Kind::report) return;
    const auto theirs = reader.take<Report>();
    report_.region = theirs.region;
    report_.starts[0] = theirs.starts[0];
  }
  void on_closed(ConnectionId /*connection*/, const Error& /*why*/) override { connected_ = false; }

  World& world_;
  std::shared_ptr<Process> process_;
  ConnectionId connection_ = 0;
  Report report_;
  std::uint64_t round_ = 0;
  bool granted_ = false, acknowledged_ = false, canvassed_ = false, connected_ = true;
};

class Rules : public testing::Test {
 protected:
  Rules() {
    stripe_.start(0);
    one_.emplace(world_, 1, Start{.count = 1, .nonce = 11});
    two_.emplace(world_, 2, Start{.count = 1, .nonce = 22});
    one_->report(0);
    two_->report(kTerm);
  }

  void restart_with_an_empty_disk() {
    stripe_.kill(0);
    stripe_.empty_disk(0);
    stripe_.start(0);
  }

  World world_{1};
  Stripe stripe_{world_, {}};
  std::optional<Puppet> one_, two_;
};

TEST_F(Rules, AMirrorMayHaveVotedInTheHighestTermThatItHearsOf) {
  EXPECT_FALSE(one_->gets_a_vote(kTerm));
  EXPECT_TRUE(one_->gets_a_vote(kTerm + 1));
  EXPECT_FALSE(two_->gets_a_vote(kTerm + 1));
}

TEST_F(Rules, AMirrorDoesNotCampaignWhileAnotherHasReportedMore) {
  two_->report(kTerm, {50, kTerm});
  world_.run_for(1s);
  EXPECT_FALSE(one_->canvassed());
  two_->report(kTerm);
  world_.run_for(200ms);
  EXPECT_TRUE(one_->canvassed());
}

TEST_F(Rules, AMirrorTakesNoReportThatWasNotMadeToThisStart) {
  stripe_.kill(0);
  stripe_.start(0);
  Puppet one(world_, 1, {.count = 1, .nonce = 11}), two(world_, 2, {.count = 1, .nonce = 22});
  one.report(kTerm);
  two.report_to_an_earlier_start();
  EXPECT_EQ(stripe_.host(0).report().standing, Standing::starting);
  two.report(kTerm);
  EXPECT_EQ(stripe_.host(0).report().standing, Standing::follower);
}

TEST_F(Rules, AMirrorFollowsNoLeaderOfATermThatAnotherHasLeft) {
  EXPECT_FALSE(one_->is_followed(kTerm - 1));
  EXPECT_TRUE(one_->is_followed(kTerm));
}

// The candidate may not have heard of the other loss.
TEST_F(Rules, AMirrorThatHasLostItsDiskVotesForNobodyWhileTheThirdHasToo) {
  restart_with_an_empty_disk();
  Puppet one(world_, 1, {.count = 1, .nonce = 11}), two(world_, 2, {.count = 1, .nonce = 22});
  one.report_a_loss();
  two.report(kTerm);
  EXPECT_FALSE(two.gets_a_vote(kTerm + 5));
  one.report(kTerm);
  EXPECT_TRUE(two.gets_a_vote(kTerm + 6));
}

// The two may have elected another since, and lost what it committed.
TEST_F(Rules, TwoMirrorsThatHaveLostTheirDisksDoNotFollowTheLeaderThatTheyFind) {
  restart_with_an_empty_disk();
  Puppet one(world_, 1, {.count = 1, .nonce = 11}), two(world_, 2, {.count = 1, .nonce = 22});
  one.report_a_loss();
  two.report(kTerm);
  ASSERT_NE(stripe_.host(0).report().standing, Standing::starting);
  EXPECT_FALSE(two.is_followed(kTerm));
}

TEST_F(Rules, RestoredMirrorRefusesNextClient) {
  ASSERT_TRUE(two_->is_followed(kTerm));
  for (int round = 0; round < 50; ++round) {
    one_->report_a_loss();
    two_->report_a_loss();
  }
  const Mirror& mirror = *stripe_.host(0).mirror;
  const auto answer = [&] { return static_cast<word::Status>(mirror.turn_away().front()); };
  ASSERT_EQ(answer(), word::Status::refused);
  two_->say(Append{.term = kTerm + 1, .previous = kFirstPosition});
  EXPECT_EQ(answer(), word::Status::redirect);
}

TEST_F(Rules, AMirrorThatHasBeenReplacedIsNotHeard) {
  Puppet replacement(world_, 1, {.moves = 1, .count = 2, .nonce = 33});
  replacement.report(kTerm);
  one_->report(kTerm);
  EXPECT_FALSE(one_->gets_a_vote(kTerm + 1));
  EXPECT_EQ(stripe_.host(0).report().term, kTerm);
  EXPECT_TRUE(replacement.gets_a_vote(kTerm + 1));
}

TEST_F(Rules, AMirrorTakesNoWordOfAPledgeFromACallerThatMayHaveBeenReplaced) {
  const Start pledger = one_->start_heard();
  stripe_.kill(0);
  stripe_.start(0);
  one_.emplace(world_, 1, Start{.count = 1, .nonce = 11});
  one_->vouch_for(pledger);
  EXPECT_EQ(stripe_.host(0).report().standing, Standing::starting);
}

TEST_F(Rules, AMalformedMessageEndsOnlyItsConnection) {
  one_->say_raw(word::message(Kind::append, std::uint8_t{1}));
  EXPECT_FALSE(one_->connected());
  EXPECT_TRUE(two_->is_followed(kTerm));
  two_->say_raw(word::message(std::uint8_t{99}));
  EXPECT_FALSE(two_->connected());
}

TEST_F(Rules, AMirrorTellsOfNoStartBeforeItIsOnItsDisk) {
  stripe_.kill(0);
  stripe_.start(0);
  stripe_.host(0).process->stall_disk(2s);
  const Puppet one(world_, 1, {.count = 1, .nonce = 11}), two(world_, 2, {.count = 1, .nonce = 22});
  world_.run_for(1s);
  EXPECT_EQ(one.start_heard(), Start{});
}

TEST_F(Rules, MirrorMessageCrashesServer) {
  one_->report(kTerm);
  for (int look = 0; look < 1000 && !one_->canvassed(); ++look) world_.run_for(1ms);
  one_->say(Vote{.term = kTerm + 1, .granted = 1, .trial = 1});
  one_->say(Vote{.term = kTerm + 1, .granted = 1});
  ASSERT_EQ(stripe_.leader(), 0U);
  one_->say(TakeOver{kTerm + 1});
  EXPECT_FALSE(one_->connected());
  EXPECT_EQ(stripe_.leader(), 0U);
}

TEST_F(Rules, AnEntryThatCannotBeAppliedIsNotLogged) {
  const Append append{.term = kTerm, .previous = kFirstPosition, .entry_term = kTerm, .committed = 2};
  Bytes message = word::message(Kind::append, append), payload;
  put_command(payload, RevokeCommand{1 << 20, {.life = 1}});
  word::put_bytes(message, payload);
  one_->say_raw(message);
  EXPECT_FALSE(one_->connected());
  EXPECT_EQ(stripe_.host(0).report().last, kFirstPosition);
}

// A message of any kind, whose numbers are near enough to the truth to get somewhere.
Bytes nonsense(World& world, const Report& now) {
  const auto term = [&] {
    return world.one_of<Term>({0, 1, now.term - 1, now.term, now.term, now.term + 1});
  };
  const auto index = [&] { return world.one_of<Index>({0, 1, now.last.index, now.last.index + 1, ~0ULL}); };
  const auto position = [&] { return world.percent(50) ? now.last : Position{index(), term()}; };
  const auto small = [&] { return static_cast<std::uint16_t>(world.below(world.percent(70) ? 2 : 6)); };
  Bytes message;
  const auto put = [&](const auto& fields) { word::put(message, fields.kKind, fields); };
  switch (world.below(8)) {
    case 0:
      put(VoteRequest{term(), position(), small()});
      break;
    case 1:
      put(Vote{term(), small(), small()});
      break;
    case 2:
      put(TakeOver{term()});
      break;
    case 3:
      put(Append{term(), position(), term(), index(), index(), small(), small(), small()});
      break;
    case 4:
      put(Ack{term(), small(), index(), index(), small(), static_cast<Ack::Verdict>(small())});
      break;
    case 5:
      put(CopyBegin{term(), position(), small()});
      break;
    case 6:
      put(Pledge{small(), small(), {term(), position()}});
      break;
    default:
      put(CopyPart{term(), position(), index(), small(), static_cast<CopyPart::Content>(small()), small()});
  }
  message.resize(message.size() + world.one_of({0, 0, 8, 40, 4096}), static_cast<std::byte>(small()));
  return message;
}

TEST(MirrorMessages, NoneEndsTheProcess) {
  std::size_t refused = 0;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    World world(seed);
    Stripe stripe(world, {});
    stripe.start(0);
    std::array<std::optional<Puppet>, kMirrors> puppets;
    for (int step = 0; step < 100; ++step) {
      const auto number = static_cast<Number>(step < 2 ? 1 + step : 1 + world.below(2));
      std::optional<Puppet>& puppet = puppets[number];
      if (!puppet || !puppet->connected()) {
        refused += puppet.has_value();
        puppet.emplace(world, number, Start{.count = 1, .nonce = number});
      }
      puppet->report(kTerm);
      ASSERT_NO_THROW(puppet->say_raw(nonsense(world, stripe.host(0).report()))) << seed;
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace fablock::detail::server::search
