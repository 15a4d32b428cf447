// Dials a stripe's mirrors, again and again, until one welcomes a link. It never blocks, and a server that
// says nothing holds up no other. It belongs to the link's task.
#pragma once

#include <list>

#include "fabric/word/remote.hpp"

namespace fablock::detail::word {

class LeaderSearch {
 public:
  enum class Reason : std::uint8_t {
    first_use,  // The leader that other links know is tried first.
    lost,       // The connection broke, or was redirected.
    silence,    // The known leader is tried last.
  };
  struct Found {
    std::unique_ptr<Connection> connection;
    std::string address;
    Welcome welcome;
  };

  LeaderSearch(Remote& remote, const Attach& attach, Signal& ready, Reason reason, Time start);

  // Call it when `ready` is raised, and at due(). It fails if the link may never attach.
  std::optional<Found> step(Time now);
  Time due() const;
  // What each mirror has done instead.
  std::string trouble() const;

 private:
  struct Call {
    std::unique_ptr<Connection> connection;
    std::size_t choice;
    Time asked;           // When its attach was sent.
    Time again = kNever;  // When to send another, after a redirect.
  };
  struct Target {
    std::string address;
    bool trusted;  // A mere redirect's word may lead to some other region's server.
    Time next_dial;
    std::size_t choice = 0;
    std::list<Call> calls{};
    std::string trouble{};
    bool dialled = false;
    bool foreign = false;  // It speaks another protocol, or has another secret.
  };

  Target& target_at(const std::string& address, Time next_dial);
  void dial(Target& target, Time now);
  void ask(Target& target, Call& call, Time now);
  // False if the call is over.
  bool listen(Target& target, Call& call, Time now);
  bool take_reply(Target& target, Call& call, const Reply& reply, Time now);
  void failed(Target& target, const Error& error, Time now);
  void end_head_start(Time now);
  Duration pause(Time now) const;

  Remote& remote_;
  const Attach attach_;
  Signal& ready_;
  const Time start_;
  std::list<Target> targets_;
  std::optional<Found> found_;
  std::optional<Error> refusal_;
};

}  // namespace fablock::detail::word
