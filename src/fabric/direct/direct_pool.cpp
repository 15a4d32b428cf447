#include "fabric/direct/direct_pool.hpp"

#include <cstdlib>

#include "fabric/access.hpp"
#include "fabric/direct/direct_fencer.hpp"
#include "fabric/direct/machine.hpp"
#include "fabric/direct/seat_latch.hpp"
#include "fabric/direct/seated_fabric.hpp"
#include "fabric/file/boot_stamp.hpp"
#include "fabric/lines.hpp"
#include "fabric/processor.hpp"
#include "fabric/shim/cost.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

using Damage = HostBoard::Damage;
using Stage = HostBoard::Stage;

constexpr auto kPulsePatience = 10 * kFencerPeriod;
// The kernel may keep the memory of a process that has died young, and so its presence, for a while.
constexpr std::chrono::seconds kPresencePatience{3};

constexpr auto kOutOfReach =
    " is on another machine, in another PID or time namespace, or belongs to another user";

class Unseated final : public DirectFabric {
 public:
  Unseated(const PoolFile& file, bool observer) : DirectFabric(file), file_(file), observer_(observer) {}

  void store(Address address, std::span<const std::byte> bytes) override {
    require_writer();
    DirectFabric::store(address, bytes);
  }
  void discard(Address address, std::uint64_t size) override {
    require_writer();
    require_inside(file_.spec().size(), address, size);
    discard_in(file_.medium(), *this, {address, address + size},
               [&](AddressRange pages) { return file_.punch(pages); });
  }

 private:
  void require_writer() const {
    fork_check_.require_same_process();
    if (observer_) fail(Errc::invalid_argument, "an observer cannot store");
  }
  void check_access() override { file_.require_present(Errc::bad_region); }

  const PoolFile& file_;
  const bool observer_;
};

std::string fence_command(const OpenOptions& options) {
  const char* inherited = secure_getenv("FABLOCK_FENCE_COMMAND");
  return options.fence_command.empty() && inherited != nullptr ? inherited : options.fence_command;
}

// Every node of a device has the same number.
std::string badge_of(const Medium& medium) {
  return badge_for(medium.is_device() ? medium.status().st_rdev : medium.identity());
}

// Says that this occupant shows its presence, and on which node.
std::uint64_t presence_note(const Medium& medium, Life life, const ProcessName& process) {
  const std::array<std::uint64_t, 2> words{Presence::node(medium), life};
  return hash(std::span(&process, 1), hash(std::span(words))) | 1;
}

// A process that is short of descriptors cannot look in /proc. Its next try may.
bool unless_short(const std::function<bool()>& prove) {
  const Result<bool> proved = attempt(prove);
  return !proved.is(Errc::system) && proved.value();
}

bool has_a_sound_request(const HostBoard& board, Host host) {
  const auto [first, end] = board.seats_of(host);
  for (Seat seat = first; seat < end; ++seat) {
    if (attempt([&] { board.read(Stage::requested, seat); })) return true;
  }
  return false;
}

}  // namespace

DirectPool::DirectPool(Medium medium, const Label& label, const OpenOptions& options, Use use)
    : FilePool(std::move(medium), label, use),
      board_(file_, options.host),
      badge_(badge_of(file_.medium())),
      host_fence_(std::make_unique<HostFence>(board_, fence_command(options))) {
  require_small_cache_lines();
}

DirectPool::~DirectPool() {
  if (fork_check_.forked()) {
    // Their threads stayed in the parent, and cannot be joined.
    static_cast<void>(fencer_.release());
    static_cast<void>(host_fence_.release());
  }
  stopping_ = 1;
  system_platform().wake(&stopping_);
}

// That profile follows published measurements of real fabric memory.
Costs DirectPool::costs() const { return costs_of(latency_of(Profile::overlapped)); }

std::unique_ptr<Fabric> DirectPool::attach(Seat seat, Life life) {
  spec().require_seats(seat);
  const Host here = board_.require_here();
  upgrade();
  const Result<Revocation> requested = attempt([&] { return board_.read(Stage::requested, seat); });
  if (requested.is(Errc::corrupt) && has_a_sound_request(board_, here)) return nullptr;
  file_.admit(life, requested.value().life);
  if (board_.owner(seat) != here) return nullptr;
  if (const Attacher peer = board_.occupant(seat);
      is_repair_life(life, peer) && SeatedFabric::is_here(file_, seat, peer.life))
    return std::make_unique<SeatedFabric>(file_, board_, seat, life, nullptr);
  require_neighbours_in_reach();
  require_only_machine_of_host();
  start_fencer();
  std::unique_ptr<Presence> presence = take_seat(seat, life);
  if (!presence) return nullptr;
  auto fabric = std::make_unique<SeatedFabric>(file_, board_, seat, life, std::move(presence));
  // A revoker posts its request and then reads the occupant. This is the reverse, so one sees the other.
  if (board_.read(Stage::requested, seat).life >= life) return nullptr;
  // In the same way, of two joiners that could not fence each other, one sees the other.
  require_neighbours_in_reach();
  return fabric;
}

std::unique_ptr<Fabric> DirectPool::observe() { return std::make_unique<Unseated>(file_, true); }

std::unique_ptr<Fabric> DirectPool::administer() {
  upgrade();
  return std::make_unique<Unseated>(file_, false);
}

// A revocation that ends every life which has attached also replaces damaged words in this host's rows. No
// life can attach while one is damaged. Nothing says what a damaged request was, so the seat goes as far past
// the lives of all seats as in a restore. A damaged completion was no higher than the highest request.
void DirectPool::revoke(Seat seat, Revocation revocation) {
  spec().require_seats(seat);
  const auto damage_to_mend = [&](Stage stage) {
    const std::optional<std::uint64_t> found = board_.damage_here(stage, seat);
    return found && revocation.cause != Cause::reformatted && revocation.life >= board_.occupant(seat).life
               ? found
               : std::nullopt;
  };
  const std::optional<std::uint64_t> bad_request = damage_to_mend(Stage::requested);
  const std::optional<std::uint64_t> bad_completion = damage_to_mend(Stage::completed);
  const Life completed = board_.read(Stage::completed, seat, Damage::is_skipped).life;
  if (!bad_request && !bad_completion && completed >= revocation.life) return;
  if (taken_in_original(seat)) {
    if (revocation.cause == Cause::reformatted) return;
    fail_copied(file_.medium());
  }
  file_.begin_writing();
  const bool stands_in = !board_.here() && board_.speaks_for_owner(revocation);
  // A machine that is none of the hosts may still replace a device that nobody is using.
  if (!board_.here() && !stands_in && revocation.cause == Cause::reformatted &&
      vacated(seat, board_.occupant(seat), kRetiredLife) && !SeatLatch(file_, seat).taken()) {
    return;
  }
  const bool own_seat = stands_in || board_.owner(seat) == board_.require_here();
  if (bad_request) {
    Revocation past = revocation;
    past.life = std::max(past.life, past_lost_lives(std::max(board_.highest_life(), past.life)).life);
    if (board_.replace_damage(Stage::requested, seat, *bad_request, past)) revocation = past;
  }
  const Revocation earlier =
      board_.read(Stage::requested, seat, bad_completion ? Damage::fails : Damage::is_skipped);
  const Revocation standing = earlier.life == revocation.life ? earlier : revocation;
  board_.post(Stage::requested, seat, standing);
  // A device goes on granting until the format has revoked every peer.
  if (own_seat && revocation.cause == Cause::reformatted) end_job_in(seat, revocation, kNever);
  // A joiner that has not seen the request would write its seat over the next pool's control plane.
  const bool no_joiner = revocation.life != kRetiredLife || fence_joiner(seat, own_seat);
  const Attacher occupant = board_.occupant(seat);
  if (is_repair_life(revocation.life, occupant) && !board_.open_stores(seat).repairers().empty() &&
      !(own_seat &&
        unless_short([&] { return stalled_repairs_.stop(seat, occupant.process, revocation.life); }))) {
    return;
  }
  const bool no_occupant =
      vacated(seat, occupant, revocation.life) ||
      (own_seat && unless_short([&] { return fence_process(seat, occupant, revocation.cause); }));
  if (no_joiner && no_occupant) {
    if (bad_completion && occupant.life <= revocation.life) {
      board_.replace_damage(Stage::completed, seat, *bad_completion,
                            std::ranges::max(earlier, standing, {}, &Revocation::life));
    }
    board_.post(Stage::completed, seat, standing);
  } else if (!own_seat) {
    host_fence_->press(seat, revocation);
  }
}

void DirectPool::read_revocations(Seat first, std::span<Revocation> into) {
  spec().require_seats(first, into.size());
  board_.read(Stage::completed, first, into);
}

std::string DirectPool::revocation_obstacle(Seat seat) {
  const Life completed = revoked_through(seat);
  if (board_.read(Stage::requested, seat).life <= completed) return {};
  const Host host = board_.owner(seat);
  const ProcessName process = board_.occupant(seat).process;
  if (SeatLatch(file_, seat).taken())
    return text("no confirmed fence: a process on host ", board_.name(host), " is taking the seat");
  const std::string who = text("process ", process.number, " on host ", board_.name(host));
  if (host != board_.here()) {
    return text("no confirmed fence: nobody on that host has ended ", who, "; ", host_fence_->progress(host));
  }
  if (const ProcessFate fate = fate_of(process); fate != ProcessFate::running && !has_exited(fate))
    return text("no confirmed fence: ", who, kOutOfReach);
  return text("no confirmed fence: ", who, " has not been seen to exit",
              has_thread_named(static_cast<pid_t>(process.number), badge_)
                  ? ""
                  : ", and is not killed, since nothing shows that it has the region open");
}

void DirectPool::require_sound_revocations() {
  for (Seat seat = 0; seat < spec().seats; ++seat) {
    board_.read(Stage::requested, seat);
    board_.read(Stage::completed, seat);
    board_.occupant(seat);
  }
}

void DirectPool::end_every_life() {
  upgrade();
  board_.reset(past_lost_lives(board_.highest_life()));
}

void DirectPool::upgrade() {
  file_.upgrade([&] { board_.add_checks(); });
}

// Peers of one host must be able to end each other. Those of one namespace that are there can, so one stands
// for them all.
void DirectPool::require_neighbours_in_reach() const {
  const Host here = board_.require_here();
  const auto [first, end] = board_.seats_of(here);
  const ProcessName self = this_process();
  bool reached_one = false;
  for (Seat seat = first; seat < end; ++seat) {
    const Attacher occupant = board_.occupant(seat);
    const ProcessName& other = occupant.process;
    const bool vouched_for = reached_one && other.kernel == self.kernel && other.clock == self.clock;
    if (other == self || vouched_for || vacated(seat, occupant, kRetiredLife) || has_gone(seat, occupant))
      continue;
    const ProcessFate fate = fate_of(other);
    reached_one |= fate == ProcessFate::running;
    if (fate == ProcessFate::running || has_exited(fate)) continue;
    if (other.kernel != self.kernel && goes_soon(seat, occupant)) continue;
    fail(Errc::invalid_argument, "process ", other.number, " on host ", board_.name(here), kOutOfReach,
         ", so this one could not fence it: give each a host name of its own");
  }
}

// While the host's pulse goes on, there is nothing to wait for.
bool DirectPool::goes_soon(Seat seat, const Attacher& occupant) const {
  if (!showed_presence_here(seat, occupant)) return false;
  const auto gone = [&] {
    return has_gone(seat, occupant) || vacated(seat, board_.occupant(seat), occupant.life);
  };
  try_for(kPresencePatience, [&, before = board_.pulse()] { return gone() || board_.pulse() != before; });
  return gone();
}

// A peer of another boot is taken for dead, unless its host's pulse goes on.
void DirectPool::require_only_machine_of_host() {
  if (only_machine_of_host_) return;
  const Host here = board_.require_here();
  const auto [first, end] = board_.seats_of(here);
  const std::uint64_t boot = this_process().boot;
  bool restarted = false;
  for (Seat seat = first; seat < end; ++seat) {
    const Attacher occupant = board_.occupant(seat);
    restarted |= occupant.process.boot != boot && !vacated(seat, occupant, kRetiredLife);
  }
  if (restarted && try_for(kPulsePatience, [&, before = board_.pulse()] {
        const Pulse now = board_.pulse();
        return now != before && now.boot != static_cast<std::uint32_t>(this_boot());
      })) {
    fail(Errc::invalid_argument, "another machine is running as host ", board_.name(here));
  }
  only_machine_of_host_ = true;
}

// No file is used across a restart. There, another boot is a container that has made one up.
bool DirectPool::has_exited(ProcessFate fate) const {
  return fate == ProcessFate::exited || (fate == ProcessFate::other_boot && file_.medium().is_device());
}

// Unlike its number, an occupant's presence can be looked for from any namespace of its kernel.
bool DirectPool::has_gone(Seat seat, const Attacher& occupant) const {
  return showed_presence_here(seat, occupant) && Presence::is_absent(file_.medium(), seat);
}

bool DirectPool::showed_presence_here(Seat seat, const Attacher& occupant) const {
  return SeatLatch(file_, seat).note().presence ==
             presence_note(file_.medium(), occupant.life, occupant.process) &&
         occupant.process.boot == this_process().boot;
}

// A format posts its requests and then looks at the latch. This is the reverse, so one sees the other.
std::unique_ptr<Presence> DirectPool::take_seat(Seat seat, Life life) {
  SeatLatch latch(file_, seat);
  ProcessName self = this_process();
  self.machine = this_machine().word();
  if (!latch.try_take(self) || board_.read(Stage::requested, seat).life == kRetiredLife) return nullptr;
  const Attacher last = board_.occupant(seat);
  const Life revoked = revoked_through(seat);
  if (last.life > revoked) {
    // A joiner that died before it was seen would otherwise keep the seat for ever.
    if (last.detached || has_gone(seat, last) || has_exited(fate_of(last.process)))
      revoke(seat, {last.life, kNoSeat, Cause::exited});
    return nullptr;
  }
  if (life <= revoked) return nullptr;
  auto presence = std::make_unique<Presence>(file_.medium(), seat);
  latch.leave_note({presence->shown() ? presence_note(file_.medium(), life, self) : 0, this_program()});
  board_.open_stores(seat).clear();
  board_.occupy(seat, life, self);
  return presence;
}

// Whether none of the seat's lives up to `through` is attached.
bool DirectPool::vacated(Seat seat, const Attacher& occupant, Life through) const {
  return occupant.detached || occupant.life > through ||
         board_.read(Stage::completed, seat, Damage::is_skipped).life >= occupant.life;
}

// A copy of a file names the processes and hosts that use the original, which a revocation would fence. A
// joiner stamps the file before it takes a seat, so the stamp is read after the seat. Format 1 stamped
// nothing, and its files are taken for copies only while the process may live.
bool DirectPool::taken_in_original(Seat seat) const {
  const Attacher occupant = board_.occupant(seat);
  if (vacated(seat, occupant, kRetiredLife) && !SeatLatch(file_, seat).taken()) return false;
  return may_be_backup(file_.medium()) ||
         (is_copy(file_.medium()) && fate_of(occupant.process) != ProcessFate::exited);
}

// Whether nobody is taking the seat any more.
bool DirectPool::fence_joiner(Seat seat, bool own_seat) const {
  SeatLatch latch(file_, seat);
  if (own_seat) latch.end_holder(badge_);
  return !latch.taken();
}

bool DirectPool::fence_process(Seat seat, const Attacher& occupant, Cause cause) const {
  if (occupant.process == this_process()) {
    while (!SeatedFabric::quiet(file_, seat, occupant.life)) system_platform().yield();
    return true;
  }
  // A peer that is leaving completes its own revocation. One that has gone may be another program by now.
  const bool spared = cause == Cause::left || has_gone(seat, occupant);
  // One whose threads are known to be ending may be in the middle of an exec(2). The next program ends the
  // old life before it wears the badge, and this looks in the reverse order.
  const auto is_due = [&] {
    return cause != Cause::exited && !vacated(seat, board_.occupant(seat), occupant.life);
  };
  const ProcessFate fate = spared ? fate_of(occupant.process) : end_process(occupant.process, badge_, is_due);
  if (!has_exited(fate) && !has_gone(seat, occupant)) return false;
  board_.open_stores(seat).write_back(file_);
  return true;
}

// Those of the program that this process was before an exec(2).
void DirectPool::end_former_lives() {
  const ProcessName self = this_process();
  const auto [first, end] = board_.seats_of(board_.require_here());
  for (Seat seat = first; seat < end; ++seat) {
    const Attacher occupant = board_.occupant(seat);
    if (occupant.process != self || vacated(seat, occupant, kRetiredLife)) continue;
    if (SeatLatch(file_, seat).note().program == this_program()) continue;
    board_.open_stores(seat).write_back(file_);
    revoke(seat, {occupant.life, kNoSeat, Cause::exited});
  }
}

}  // namespace fablock::detail
