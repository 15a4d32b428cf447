// A pool and the processes around it, in virtual time. The same seed and the same calls give the same run.
//
// The thread that makes the World directs it. Time passes only while the director waits: in run_for(), in
// Task::get(), or inside a library call, which it may make on any process's behalf.
//
//   World world({.seed = 7});
//   world.format({.peers = 2, .domains = 4});
//   Process& ann = world.start_process();
//   Process& bob = world.start_process();
//   Guard held = ann.open()->domain("x")->lock().value();
//   auto waiter = bob.async([&] { return bob.open()->domain("x")->lock(); });
//   ann.kill();
//   assert(waiter.get()->dirty());
//
// A World belongs to one real thread. Separate Worlds may run on separate threads.
#pragma once

#include "sim/device.hpp"
#include "sim/process.hpp"

namespace fablock::sim {

class World {
 public:
  explicit World(const WorldOptions& options = {});
  World(const World&) = delete;
  ~World();

  // Makes the pool, full of garbage, and writes a table in it. It takes no virtual time.
  void format(const FormatOptions& options, const detail::Protocol& protocol = detail::default_protocol());
  // Makes the pool alone, for tests of the fabric.
  void make_pool(const detail::PoolSpec& spec);
  const detail::Layout& layout() const { return core_.layout.value(); }

  // A process with no threads yet, alone on its host unless one is given. It lasts as long as the World.
  // To restart a peer, kill its process and start another.
  Process& start_process(std::optional<std::uint32_t> host = {});
  Process& process(std::uint32_t number) const { return *processes_.at(number); }
  // Kills its processes at once. Even stores that they had seen in each other's cache may be lost.
  void kill_host(std::uint32_t host);
  // Kills every process and waits for their threads. Call it before anything that they refer to is destroyed.
  void shut_down();

  const WorldOptions& options() const { return core_.options; }
  std::uint64_t seed() const { return core_.options.seed; }
  Time now() const { return core_.scheduler.now(); }
  // Moves every host's date, and no steady clock.
  void shift_date(Duration by) { core_.date_error += by; }
  // Any thread may wait like this. An exception that escaped a living process's thread is rethrown to the
  // director.
  void run_for(Duration duration);
  void run_until(Time time);
  // Looks at `done` every microsecond at first, then less often. False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::seconds(10));
  // Runs `action` at that time, on a thread of no process.
  void at(Time time, std::function<void()> action);

  // Revokes as an operator would. It completes a little later.
  void revoke(Seat seat, Life life);
  Life revoked_through(Seat seat) const;
  // Whether that life may lose this domain: it is revoked, or would be but for another stripe's outage.
  bool is_shut_out(Seat seat, Life life, detail::DomainIndex index) const;

  // Past a thread's deadline, so many of its calls that wait for the pool time out, as over a network.
  void time_out_late_calls(std::uint32_t one_in) { core_.late_timeout_one_in = one_in; }

  // The memory itself: no cache, no cost and no step. Any thread may use it at any time. With servers, a
  // store takes time.
  detail::Fabric& memory();
  // For a tool that only looks, and must not wait for servers.
  std::shared_ptr<detail::Pool> committed_pool();
  // sim/net/servers.hpp has their faults, and those of the network.
  Servers& servers() const;
  // Gives a range back to the garbage, to bound the simulator's own memory.
  void discard(Address address, std::uint64_t size);
  // What no real pool has, for comparing with a lock that needs it. It costs one access.
  std::uint64_t fetch_and_add(Address address, std::uint64_t amount);

  // Lines that the calling thread has read and written so far, and its calls of the control plane.
  std::uint64_t thread_accesses() const { return core_.scheduler.current().accesses; }
  // The calling thread's own pointer, at first null. It stands in for thread_local.
  void*& thread_data() const { return core_.scheduler.current().user_data; }
  const detail::HazardCounts& hazards() const { return core_.hazards; }

  // Observers run on the thread concerned. Those of steps and marks may kill, pause and wait.
  void on_step(std::function<void(Process&, const Step&)> observer);
  void on_mark(std::function<void(Process&, std::string_view branch, std::uint64_t subject)> observer);
  void on_landing(std::function<void(const Landing&)> observer);
  // When a revocation completes.
  void on_revoked(std::function<void(Seat, const detail::Revocation&)> observer);
  // The same for the offices' seats, which that one leaves out.
  void on_steward_revoked(std::function<void(Seat, const detail::Revocation&)> observer);

  // A number below `bound`, from the seed.
  std::uint64_t random(std::uint64_t bound) { return core_.chance.below(bound); }
  // Adds a line to the timeline.
  void note(std::string_view text);
  bool keeps_timeline() const { return core_.timeline.enabled(); }
  // The latest steps, marks, faults and notes, one a line.
  std::string timeline() const;

  // For tools that schedule threads themselves.
  Scheduler& scheduler() { return core_.scheduler; }

 private:
  Device& device() const;
  void make_device(const detail::PoolSpec& spec);
  void start_servers();

  Core core_;
  std::vector<std::unique_ptr<Process>> processes_;
  Waiters timers_;  // Those of at() that have not run yet.
  bool shutting_down_ = false;
};

}  // namespace fablock::sim
