// Clients that speak the wire themselves, so that they can be worse than the real one: they forget what they
// have seen, and some stay with a silent leader for seconds.
#pragma once

#include "tests/mirror/search/judge.hpp"
#include "tests/mirror/search/world.hpp"

namespace fablock::detail::server::search {

// Sends each request until some server answers it.
class Client : private Network::Handler {
 public:
  Client(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers);

  // Why a server has turned it away for good, if one has.
  const std::string& refusal() const { return refusal_; }
  std::uint64_t answers() const { return answers_; }

 protected:
  using Answer = std::function<void(const Judge::Past& before, word::Reader answer)>;

  void open_stream(word::Role role, Seat seat, Life life);
  void request(Bytes message, Answer answer);
  std::size_t unanswered() const { return requests_.size(); }

  virtual void act() = 0;
  virtual void on_revoked() = 0;
  virtual void on_welcome(Term /*term*/) {}

  World& world_;
  Judge& judge_;
  Duration pace_, patience_;
  Index position_ = 0;  // As the last reply gave it.

 private:
  struct Request {
    Bytes message;
    Judge::Past before;
    Answer answer;
  };

  void on_message(ConnectionId connection, View message) override;
  void on_closed(ConnectionId connection, const Error& why) override;
  void step();
  void hang_up();

  std::shared_ptr<Process> process_;
  const std::vector<Machine>& servers_;
  word::Attach attach_;
  ConnectionId connection_ = 0;
  bool welcome_ = false;
  std::string leader_, refusal_;
  Time heard_at_{};
  std::deque<Request> requests_;
  std::uint64_t answers_ = 0;
};

// Writes and reads through one life after another.
class Writer : public Client {
 public:
  Writer(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers, Seat seat);

  Life life() const { return life_; }

 private:
  void act() override;
  void on_revoked() override;
  void write();
  void read();

  Seat seat_;
  Life life_ = 0;
  std::uint64_t write_percent_;
  std::optional<std::uint32_t> writes_;  // Not known until a new life has read it.
  word::RunHead head_;
};

// Makes relaxed runs as a writer's life. Its volatile word has the board's address, where no other read may
// see it.
class RelaxedSender : public Client {
 public:
  RelaxedSender(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers, Seat seat,
                const Writer& writer);

 private:
  void act() override;
  void on_revoked() override { open_stream(word::Role::peer, seat_, life_ = writer_.life()); }
  void on_welcome(Term term) override { first_in_term_.try_emplace(term_ = term, sent_ + 1 - unanswered()); }

  const Seat seat_;
  const Writer& writer_;
  Life life_ = 0;
  Term term_ = 0;
  std::uint64_t sent_ = 0;
  std::map<Term, std::uint64_t> first_in_term_;  // The lowest word that it can have written in each.
};

// Ends the writers' lives, and reads which have ended.
class Revoker : public Client {
 public:
  Revoker(World& world, Judge& judge, Machine machine, const std::vector<Machine>& servers,
          const std::deque<Writer>& writers);

 private:
  void act() override;
  void on_revoked() override { throw Violation("the revoker was revoked"); }

  const std::deque<Writer>& writers_;
};

}  // namespace fablock::detail::server::search
