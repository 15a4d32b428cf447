// A stripe whose mirrors are of two releases.
#include "tests/mirror/scenario.hpp"

namespace fablock::detail::server::search {
namespace {

// Sends an attach and one request, and keeps the replies.
struct Caller : Network::Handler {
  void on_message(ConnectionId /*connection*/, View message) override {
    if (static_cast<word::Status>(message[0]) != word::Status::working)
      replies.emplace_back(message.begin(), message.end());
  }
  void on_drained(ConnectionId /*connection*/) override {}
  void on_closed(ConnectionId /*connection*/, const Error& /*why*/) override {}

  word::Status last_status() const { return static_cast<word::Status>(replies.at(replies.size() - 1)[0]); }
  word::Welcome welcome() const {
    word::Reader reader(replies.at(0));
    reader.take<word::Status>(), reader.take<Index>();
    return reader.take<word::Welcome>();
  }

  std::vector<Bytes> replies;
};

class Upgrade : public Scenario {
 protected:
  // That mirror's reports look like those of format 3.
  void disguise(Machine old) {
    world_.edit_message = [old](Machine from, Bytes& message) {
      if (from != old || message.size() <= sizeof(mirror::Report) ||
          static_cast<mirror::Kind>(message[0]) != mirror::Kind::report)
        return;
      auto report = word::Reader(View(message).subspan(1)).take<mirror::Report>();
      report.knows_format_4 = 0;
      std::memcpy(&message[1], &report, sizeof report);
    };
  }

  const Caller& call(const Bytes& request) {
    Caller& caller = callers_.emplace_back();
    const ConnectionId connection =
        process_->connect(World::address_of(host(stripe_->leader().value()).machine), caller);
    process_->send(connection, word::message(word::Verb::attach, word::Attach{}));
    process_->send(connection, request);
    run_until([&] {
      return caller.replies.size() == 2 ||
             (!caller.replies.empty() && caller.last_status() != word::Status::ok);
    });
    return caller;
  }
  const Caller& look() { return call(word::message(word::Verb::read_revocations, Seat{0}, Seat{1})); }
  word::Status revoke_steward(Life life) {
    return call(word::message(word::Verb::revoke, office_seat(0), word::Ended{life})).last_status();
  }

  std::deque<Caller> callers_;
  const std::shared_ptr<Process> process_ = world_.spawn(100);
};

TEST_F(Upgrade, GivesTheOfficesSeatsOnlyOnceTheLastMirrorIsUpgraded) {
  disguise(2);
  begin();
  const Caller& early = look();
  EXPECT_EQ(early.welcome().format, 0);
  EXPECT_EQ(revoke_steward(16), word::Status::refused);

  world_.edit_message = nullptr;
  world_.run_for(1s);

  EXPECT_EQ(early.last_status(), word::Status::redirect) << "it must ask for a new welcome";
  EXPECT_EQ(look().welcome().format, word::kRegionFormat);
  EXPECT_EQ(revoke_steward(16), word::Status::ok);
  expect_recovery();
}

TEST_F(Upgrade, CopiesAStewardsRevocationToAnEmptyMirror) {
  begin();
  ASSERT_EQ(revoke_steward(16), word::Status::ok);
  restart_empty(2);
  expect_recovery();
  for (Number number = 0; number < kMirrors; ++number)
    EXPECT_EQ(host(number).mirror->replica().store().view().state().access.newest(office_seat(0)).life, 16);
}

}  // namespace
}  // namespace fablock::detail::server::search
