// Three real mirrors, each with the real front end and store, and the clients that use them.
#pragma once

#include "server/core/front_end.hpp"
#include "server/mirror/mirror.hpp"
#include "sim/fake/memory_disk.hpp"
#include "tests/mirror/search/client.hpp"

namespace fablock::detail::server::search {

using mirror::kMirrors;
using mirror::Number;

struct Setup {
  bool memory = false;
  bool one_file = false;  // Only mirror 0 starts with a file.
  bool was_lone = false;  // And that file was not made for mirrors, and has been written to.
  bool relaxed = false;   // Each writer's life also makes relaxed runs.
  bool trace = false;
  std::size_t cache_bytes = 1 << 20;
  mirror::Tuning tuning{};
};

// One mirror's machine.
struct Host {
  Machine machine = 0;
  Number number = 0;
  bool listens = false;     // It is started as a listener.
  bool erased = false;      // It is down, and has given its data up.
  std::uint32_t moves = 0;  // As Start::moves, when a move last gave it the mirror's place.
  MemoryDisk disk;
  std::uint64_t boot = 1;
  std::shared_ptr<Process> process;
  std::optional<mirror::Mirror> mirror;
  std::optional<FrontEnd> front_end;

  bool up() const { return mirror.has_value(); }
  bool whole() const { return up() && mirror->status().numbers.whole != 0; }
  bool listening() const { return up() && report().standing == mirror::Standing::listening; }
  mirror::Report report() const { return mirror->status().numbers.report; }
};

class Stripe {
 public:
  Stripe(World& world, const Setup& setup);

  Host& host(Number number) { return *hosts_[number]; }
  Judge& judge() { return judge_; }
  Writer& writer(Seat seat) { return writers_[seat]; }
  // Of the mirrors, and then of the clients.
  std::vector<Machine> machines() const;
  std::optional<Number> leader();
  // The first refusal that any client got.
  std::string refusal() const;
  // A line for each mirror that is up.
  std::string describe() const;

  void start(Number number) { start(host(number)); }
  void start(Host& it);
  void start_all();
  void kill(Number number) { kill(host(number)); }
  void kill(Host& it);
  // As at SIGTERM. It runs until the mirror has gone.
  void stop(Number number);
  void cut_power(Number number) { cut_power(host(number)); }
  void cut_power(Host& it);
  // These are for a mirror that is down.
  void empty_disk(Number number);
  // A backup that has been restored by its path, under that restore number.
  void put_backup(Number number, std::uint64_t restore);
  // A lone server's file, which was written to in terms of those names.
  void put_lone_file(Number number, const std::vector<std::uint64_t>& terms, std::size_t idle_terms = 0);
  // Starts and stops a lone server on that mirror's disk so often, with no client.
  void start_idly(Number number, int times);
  void damage_disk(Number number);
  // Starts an empty one on a new machine, and leaves the old one running.
  void replace(Number number);
  Host& last_replaced() { return *replaced_.back(); }
  // Starts the one that was last replaced again, as its machine's boot would.
  void restart_replaced(Number number) { start_with_old_url(number, number); }
  // Starts a mirror with the addresses from before the last replacement, which was that of `moved`.
  void start_with_old_url(Number number, Number moved);

  // Starts a listener for that mirror on a new machine.
  Host& add_listener(Number number);
  // The listeners, and the mirrors that those have replaced.
  const std::vector<std::unique_ptr<Host>>& spares() const { return spares_; }
  void promote(Host& listener);
  // Erases a spare, if it gives way. It is a listener if it starts again.
  bool drop(Host& spare);
  // Makes host() give those that the moves have chosen.
  void follow_moves();
  std::uint64_t moves() const { return moves_; }
  // It stays true for as long as one disk at a time is old.
  bool has_two_that_are_not_lost() const;

  // Runs until every mirror that is up is whole and has applied a new write, and every client has an answer.
  void await_progress(const std::string& phase);
  // Compares the pages of all three. False if that found damage, or they were at different entries.
  bool compare_pages();

  void note(const std::string& news) const;

 private:
  StoreOptions store_options(const Host& host) const;
  std::unique_ptr<Host> new_host(Number number, bool blank);
  void format(Host& host, bool blank);
  void format_with_pages(Host& host, const State& state, Index entries);

  World& world_;
  Setup setup_;
  Machine next_machine_ = 0;
  std::array<std::unique_ptr<Host>, kMirrors> hosts_;
  std::vector<std::unique_ptr<Host>> replaced_, spares_;
  std::uint64_t moves_ = 0;
  std::vector<Machine> servers_, clients_;
  Judge judge_;
  std::deque<Writer> writers_;
  std::deque<RelaxedSender> senders_;
  std::optional<Revoker> revoker_;
};

}  // namespace fablock::detail::server::search
