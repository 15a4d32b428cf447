// Dials a stripe's mirrors, again and again, until one welcomes a link. It never blocks, and a server that
// says nothing holds up no other. It belongs to the link's task.
//
// One address may lead to a stray server. So a welcome or a refusal counts only if it names the region that
// the pool already knows, or if most of the URL's addresses bear it out.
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
  struct Dial {
    std::unique_ptr<Connection> connection;
    std::size_t choice;
    Time asked;           // When its attach was sent.
    Time again = kNever;  // When to send another, after a redirect.
  };
  // What a server last said.
  struct LastReply {
    std::uint64_t format = 0;  // Of its region, if it gave that.
    std::string leader{};
    std::optional<Error> refusal{};
  };
  struct Candidate {
    Dial call;
    Welcome welcome;
    std::uint64_t position;
  };
  struct Target {
    std::string address;
    Time next_dial;
    bool listed = false;  // In the URL.
    std::size_t choice = 0;
    std::list<Dial> calls{};
    std::string trouble{};
    bool dialled = false;
    LastReply said{};
    std::vector<std::string> mirrors{};    // As its welcome gave them.
    std::optional<Candidate> candidate{};  // A welcome that is not believed yet.
  };

  Target& target_at(const std::string& address, Time next_dial);
  void dial(Target& target, Time now);
  void ask(Target& target, Dial& call, Time now);
  // False if the call is over.
  bool listen(Target& target, Dial& call, Time now);
  bool take_reply(Target& target, Dial& call, const Reply& reply, Time now);
  void failed(Target& target, const Error& error, Time now);
  bool believed(const Target& target) const;
  Found accept(Target& target);
  void end_head_start(Time now);
  Duration pause(Time now) const;

  Remote& remote_;
  const Attach attach_;
  Signal& ready_;
  const Time start_;
  std::list<Target> targets_;
};

}  // namespace fablock::detail::word
