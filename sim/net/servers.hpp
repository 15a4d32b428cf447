// The real word servers of a World, each on a machine with a disk of its own.
//
// What a stripe has committed is copied to the World's own memory and revocations, so that observers and
// checkers see it as they would see shared memory.
#pragma once

#include "server/core/front_end.hpp"
#include "server/core/store.hpp"
#include "sim/fake/memory_disk.hpp"
#include "sim/net/history.hpp"
#include "sim/net/server_process.hpp"

namespace fablock::sim {

class Servers;

class Server {
 public:
  Server(Servers& servers, std::uint32_t stripe, std::uint32_t mirror);
  ~Server() { kill(); }

  Machine machine() const { return machine_; }
  std::string address() const;
  bool running() const { return process_ != nullptr; }
  // Change it only while the server is not running.
  detail::server::MemoryDisk& disk() { return disk_; }
  // The same. A mirror fills it from the others.
  void empty_disk();
  // The same. It flips a bit.
  void damage_disk();
  // Of a mirror: whether it has caught up, and whether it answers clients.
  bool whole() const;
  bool serving() const;

  // Each does nothing if it makes no sense at the time.
  // If its disk has been failing, that is over.
  void start();
  void kill();
  // As at SIGTERM.
  void stop_on_purpose();
  // Its clients hear nothing, a write that is under way is torn, and what was not synced may be lost.
  void cut_power();
  void pause_for(Duration duration);
  // The same, but its process spends that time on its own work, so the machine is not to blame.
  void overwork_for(Duration duration);
  // The same, but only the machine's count of stolen time shows it.
  void steal_for(Duration duration);
  void stall_disk_for(Duration duration);
  // From clients and mirrors alike, both ways.
  void cut_off_for(Duration duration);
  void reset_connections();
  // From one of its next few writes on, until start().
  void fail_writes(Errc code);

  // As MirrorOptions::on_lead.
  std::function<void(detail::server::Term)> on_lead = [](detail::server::Term) {};
  unsigned other_leads = 0;  // As MirrorOptions::other_leads.
  // What a mirror has logged, in all its starts.
  std::vector<std::string> news;

 private:
  friend Servers;
  detail::server::StoreOptions store_options();

  Servers& servers_;
  const std::uint32_t stripe_, mirror_;
  const Machine machine_;
  detail::server::MemoryDisk disk_;
  std::optional<detail::server::MemoryDisk> old_disk_;
  bool damaged_ = false;  // It may not have noticed yet.
  bool needs_restart_ = false;
  std::uint64_t boot_ = 1;
  Duration stalled_{}, stolen_{};
  std::shared_ptr<ServerProcess> process_;
  std::unique_ptr<detail::server::Consensus> consensus_;
  std::optional<detail::server::FrontEnd> front_end_;
};

class Servers {
 public:
  // The disks start with what the World's memory holds.
  explicit Servers(Core& core);
  ~Servers();

  const std::string& url() const { return url_; }
  // It loads what is committed, at once. A store goes through the servers, and waits for them.
  detail::Fabric& memory() { return *memory_; }
  Wires& wires() { return wires_; }
  Server& server(std::uint32_t stripe, std::uint32_t mirror = 0);
  // The one that was first to apply the stripe's newest entry.
  Server& leader(std::uint32_t stripe) { return server(stripe, stripes_.at(stripe).leader); }

  // Null unless the World's options ask for it.
  History* history() { return history_.get(); }

  // Some fault of that length for some server, most often a leader, or for all of a stripe's. Gives its name.
  // No fault goes beyond what the servers promise to survive. Call start_all() once it is over.
  std::string_view strike_at_random(Duration length);
  void start_all();

  // As an operator would, who keeps trying until shut_down().
  void revoke(Seat seat, const detail::Revocation& revocation);
  // The seat's lives that are revoked on that stripe and on stripe 0, though perhaps not on every other.
  Life shut_out_through(std::uint32_t stripe, Seat seat);
  // For a test that takes most disks back to a snapshot, after which lives are used again. The result takes
  // the World's own revocations back to the present too.
  std::function<void()> snapshot_revocations();
  void shut_down();
  // For good.
  void stop();

 private:
  friend Server;
  class Memory;
  struct Stripe {
    detail::server::Index applied = 0;
    std::uint32_t leader = 0;
    std::map<Seat, Life> ended{};
  };

  bool may_spoil(const Server& victim);
  Process& operator_process();
  void fill_disks();
  void note_applied(const Server& server, const detail::server::Entry& entry);

  Core& core_;
  const detail::Label label_;
  Wires wires_;
  std::string url_;
  std::vector<Stripe> stripes_;
  const std::unique_ptr<detail::Fabric> memory_;
  const std::unique_ptr<History> history_;
  std::deque<Server> servers_;
  std::deque<std::unique_ptr<Process>> operators_;
};

}  // namespace fablock::sim
