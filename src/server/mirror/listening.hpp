// A listener is a mirror-to-be on another machine. It takes a copy of the stripe, and then the committed
// entries, from one of the mirrors. It has no term, no vote and no start, and its connections are not Links,
// so nothing that it says can count towards a commit, a read, a pledge or the room on the disks.
//
// listeners.hpp is the mirrors' end, and moving.cpp says how a listener becomes the mirror.
#pragma once

#include "server/mirror/follower.hpp"

namespace fablock::detail::server::mirror {

class Listening : private Network::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // `access` is as in CopyBegin. The owner must wipe the replica.
    virtual void on_copy(View access) = 0;
    virtual void on_progress() = 0;
  };

  // `addresses` has the listener's own in the place of `self`.
  Listening(Network& network, Number self, std::uint64_t place, const Addresses& addresses, Replica& replica,
            Links& links, const Tuning& tuning, Owner& owner);

  void tick();
  // Applies what has come, for a while, and answers. It is true if there is more to apply at once.
  bool work(EventLoop& loop);
  // It asks the leader for the mirror's place, until Tuning::promotion has passed.
  void promote();
  bool asks() const { return ticks_ < asks_until_; }
  void hang_up();
  void readdress(Number mirror, const std::string& address);

  // The start by which the stripe has given it the mirror's place, once it has heard of one.
  const std::optional<Start>& granted() const { return granted_; }
  // Where that mirror answers, or else where it was last said to be.
  const std::string& address(Number mirror) const {
    return calls_[mirror].outline ? calls_[mirror].address : hints_[mirror].given;
  }
  // What it is doing, for an operator.
  std::string describe() const;

 private:
  // Either may be out of date, so they are called by turns.
  struct Hints {
    std::string given, heard;
    bool heard_is_next = false;
  };
  struct Call {
    std::string address;
    ConnectionId connection = 0;
    std::optional<Outline> outline{};  // The latest on this connection.
    Ticks silent = 0, next_dial = 0;
  };

  void on_message(ConnectionId connection, View message) override;
  void on_closed(ConnectionId connection, const Error& why) override;

  Number number_of(ConnectionId connection) const;
  void take(Number mirror, word::Reader message);
  void hear(Number mirror, const Outline& outline, word::Reader addresses);
  void dial(Number mirror);
  void close(Number mirror);
  void choose_source();
  bool has_settled() const;
  void report_to(Number mirror);

  Network& network_;
  const Number self_;
  const std::uint64_t place_;
  const std::string own_address_;
  Replica& replica_;
  Links& links_;
  const Tuning& tuning_;
  Owner& owner_;
  std::array<Hints, kMirrors> hints_;
  std::array<Call, kMirrors> calls_;
  std::optional<Follower> source_;
  std::optional<Start> granted_;
  std::optional<std::uint32_t> moves_;  // The most that the mirror is known to have made.
  std::uint32_t replaces_ = 0;          // The same, when it was last promoted.
  std::string trouble_;
  Ticks ticks_ = 0, asks_until_ = 0, choose_at_ = 0;
  Ticks filled_at_ = 0, grown_at_ = 0;
};

}  // namespace fablock::detail::server::mirror
