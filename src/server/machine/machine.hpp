// One process's mirrors, which come and go while it runs. It holds those in its roster, and those that its
// command line claims and that have not left.
//
// The roster has a stripe before any of its data arrives, and has lost it before any is erased. So a crash
// never leaves a mirror that starts on half of its data, or one that comes back after it has left.
//
// machine.cpp starts and stops it, and changes.cpp has what happens while it runs.
#pragma once

#include <condition_variable>
#include <thread>

#include "server/io/file_disk.hpp"
#include "server/machine/claims.hpp"
#include "server/machine/courier.hpp"
#include "server/machine/desk.hpp"
#include "server/machine/held_mirror.hpp"
#include "server/mirror/machine_gauge.hpp"
#include "server/mirror/machine_leads.hpp"
#include "server/process.hpp"

namespace fablock::detail::server::machine {

class Machine : private Desk::Owner {
 public:
  Machine(const word::ServerOptions& options, const mirror::Place& place,
          mirror::MirrorServers::OnLead on_lead);
  ~Machine() override;

  const std::string& address() const { return address_; }
  void leave();
  Result<> stop();

 private:
  using Lock = std::unique_lock<std::mutex>;

  // machine.cpp
  void bind_doors(Claims& claims);
  bool is_served_elsewhere(const Claims& claims, const Claims::Door& door) const;
  void take_up(const Claims& claims);
  void run(Assignment assignment);
  void end_changes();

  // changes.cpp
  Addresses hint_for(std::uint32_t stripe) override;
  Bytes answer(Call call, word::Reader request) override;
  Listing list(RemoteMachine::Measure measure);
  void start(Holding holding, Addresses addresses);
  // These two are made within a change.
  void drop(std::uint32_t stripe, const mirror::Start& heir);
  void erase(std::uint32_t stripe);
  void prefer(std::uint32_t stripe, Number leader);
  Lock begin_change(std::uint32_t stripe);
  // Null if it holds none.
  std::shared_ptr<HeldMirror> find(std::uint32_t stripe);
  // The change is true if it has changed anything. It is made under the mutex.
  void change_roster(const std::function<bool(Roster&)>& change);
  void save_roster();
  void keep_watch();
  void look_at(std::uint32_t stripe, HeldMirror& held);
  void pass_on_addresses(std::uint32_t stripe, HeldMirror& held);
  std::optional<mirror::Start> heir_of(std::uint32_t stripe) const;
  void tidy_up();
  bool hear(const Atlas& atlas);
  bool seems_left_behind() const;
  bool is_drained() const;

  const word::ServerOptions options_;
  const mirror::Place place_;
  const mirror::MirrorServers::OnLead on_lead_;
  const Medium file_{options_.region};
  const Label label_ = read_ready_label(file_);
  const std::shared_ptr<word::ServerProcess> process_;
  std::string address_;  // Its first, at which it takes new mirrors.
  mirror::MachineGauge gauge_;
  mirror::MachineLeads leads_{text(label_.id), label_.spec.stripes};

  std::array<std::mutex, word::kMaxStripes> changing_;  // They are taken first.
  std::mutex saving_;                                   // It is taken second, and is for the next.
  std::uint64_t saved_edition_ = 0;
  std::atomic<bool> is_ending_{false};

  std::mutex mutex_;  // For these.
  std::condition_variable ending_;
  Roster roster_;
  std::uint64_t edition_ = 1;
  std::map<std::uint32_t, std::shared_ptr<HeldMirror>> running_;

  std::optional<Desk> desk_;
  std::thread watcher_;
};

}  // namespace fablock::detail::server::machine
