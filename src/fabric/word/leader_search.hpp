// Dials a stripe's mirrors, again and again, until one welcomes a link. It never blocks, and a server that
// says nothing holds up no other. It belongs to the link's task.
//
// One address may lead to a stray server. So a welcome or a refusal counts only if it names the region that
// the pool already knows, or if most of the stripe's addresses bear it out. server_users.hpp has the
// rule for a server that lies.
//
// A server may be slow because everybody calls at once, so no failure may bring more calls:
//
//   - Every pause doubles, with jitter. A mirror that comes to lead says so to those that it has turned away,
//     so a failover waits for no pause.
//   - Only one of a pool's searches keeps its pauses short. The others go where it is welcomed.
//   - While the leader shows life, its callers wait for it, and leave the other mirrors alone.
//   - A leader that plans to hand over names its successor. Links connect to that one alone, ahead of time.
//
// A machine that has no mirror of the stripe says where they are. If no mirror answers, and the region is on
// machines that serve several stripes, every machine that the pool has heard of is asked.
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

  LeaderSearch(Remote& remote, const Attach& attach, Route route, Signal& ready, Reason reason, Time start);

  // Call it when `ready` is raised, at due(), and now and then for news of other searches. It fails if the
  // link may never attach.
  std::optional<Found> step(Time now);
  Time due() const;
  // Calls that mirror once, and then only waits for it to lead.
  void await_successor(const std::string& address, Time now);
  bool awaits_successor(Time now) const { return now < successor_due_; }
  // The last leader has gone, so the successor has little time left.
  void expect_successor(Time now);
  // The silent server has answered after all.
  void call_off();
  // What each mirror has done instead.
  std::string trouble() const;

 private:
  struct Dial {
    std::unique_ptr<Connection> connection;
    std::size_t choice;
    Time asked;            // When its attach was sent.
    Time again = kNever;   // When to send another, after a redirect.
    bool greeted = false;  // The server has taken the connection.
  };
  // What a server last said.
  struct LastReply {
    std::uint64_t format = 0;  // Of its region, if it gave that.
    std::string leader{};
    std::optional<Error> refusal{};
    std::optional<uid_t> user{};  // As Connection::servers_user().
  };
  struct Candidate {
    Dial call;
    Welcome welcome;
    std::uint64_t position;
    FileAccess file;
  };
  struct Target {
    std::string address;
    Time next_dial;
    Backoff backoff;
    bool listed = false;  // In the latest welcome that named the mirrors, or else in the URL.
    std::size_t choice = 0;
    std::list<Dial> calls{};
    std::string trouble{};
    bool dialled = false;
    Time busy_until = Time::min();  // It has shown life since it was asked, and gets so long to answer.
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
  void follow_hint(Target& target, const std::vector<std::string>& mirrors, Time now);
  void ask_every_machine_if_lost(Time now);
  void failed(Target& target, const Error& error, Time now);
  bool believed(const Target& target) const;
  Found accept(Target& target);
  void turn_to_the_others(Target& target, Time now);
  void follow_other_searches(Time now);
  void hurry(Target& target, Time by);
  void wait_for(Target& target, Time now);
  // No call to that server is due before then.
  Time spared_until(const Target& target) const;
  Duration distance() const {
    return 4 * remote_.round_trips(attach_.stripe).shortest() + remote_.patience_of_crowd();
  }
  Duration pause(Target& target, Duration scouts_longest);

  Remote& remote_;
  const Attach attach_;
  const Route route_;
  Signal& ready_;
  Searches& searches_;
  const Searches::Entry entry_;
  bool scout_;
  std::uint64_t welcomes_;
  std::string leader_;  // As far as anybody knows.
  bool leader_stands_;  // It is the one that other links use, and has not failed this one.
  Time successor_due_ = Time::min();
  std::list<Target> targets_;
  std::size_t listed_ = 0;
  Time widens_at_ = kNever;
  bool has_had_hint_ = false;
};

}  // namespace fablock::detail::word
