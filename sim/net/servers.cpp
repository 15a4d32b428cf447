#include "sim/net/servers.hpp"

#include "server/core/area.hpp"
#include "server/core/commands.hpp"
#include "server/core/lone.hpp"
#include "server/core/recovery.hpp"
#include "server/mirror/mirror.hpp"
#include "sim/device.hpp"
#include "sim/process.hpp"
#include "wire/url.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
namespace server = detail::server;
namespace word = detail::word;

constexpr Machine kFirstServer = 2'000'000;
constexpr std::size_t kLogBytes = 16 << 20;

std::string address_of(std::uint32_t stripe, std::uint32_t mirror) {
  return detail::text("stripe", stripe, "mirror", mirror, ":1");
}

detail::Label label_for(Core& core) {
  const std::uint32_t mirrors = core.options.servers->mirrors;
  if (mirrors != 1 && mirrors != server::mirror::kMirrors)
    throw std::invalid_argument("a stripe has 1 server or 3");
  detail::Label label{core.device->spec(), core.chance.next() | 1, true};
  label.mirrored = mirrors > 1;
  return label;
}

}  // namespace

class Servers::Memory final : public detail::Fabric {
 public:
  explicit Memory(Servers& servers) : servers_(servers) {}

  void load(Address address, std::span<std::byte> into) override {
    servers_.core_.device->memory().load(address, into);
  }
  void store(Address address, std::span<const std::byte> bytes) override {
    const std::shared_ptr<detail::Pool> pool = servers_.operator_process().pool();
    const std::unique_ptr<Fabric> fabric = pool->administer();
    fabric->store(address, bytes);
    fabric->complete();
  }
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address /*address*/, std::size_t /*size*/) override {}
  void fence() override {}
  void complete() override {}

 private:
  Servers& servers_;
};

Server::Server(Servers& servers, std::uint32_t stripe, std::uint32_t mirror)
    : servers_(servers),
      stripe_(stripe),
      mirror_(mirror),
      machine_(kFirstServer + stripe * word::kMaxMirrors + mirror),
      disk_(servers.core_.chance.next()) {}

server::StoreOptions Server::store_options() {
  server::StoreOptions options{servers_.label_, stripe_, servers_.core_.options.servers->memory, boot_};
  options.note_apply = [this](const server::Entry& entry) { servers_.note_applied(*this, entry); };
  return options;
}

std::string Server::address() const { return address_of(stripe_, mirror_); }

void Server::empty_disk() {
  disk_ = server::MemoryDisk(servers_.core_.chance.next());
  server::Store::create(disk_, store_options(), kLogBytes, server::blank_state(servers_.label_),
                        server::Fault::Kind::empty);
  damaged_ = false;
}

void Server::damage_disk() {
  Chance& chance = servers_.core_.chance;
  const server::Area area(servers_.label_, stripe_);
  const std::array places{area.page_at(0), area.page_at(chance.below(area.pages())),
                          area.state_at(chance.below(2)), area.log_at() + chance.below(1 << 16),
                          area.directory_at(1, 0, 0)};
  const std::uint64_t offset = disk_.next_data(places.at(chance.below(places.size()))) +
                               chance.below(server::MemoryDisk::kSectorBytes);
  if (offset >= area.end()) return;
  std::byte byte{};
  disk_.read(offset, {&byte, 1});
  byte ^= std::byte{0x10};
  disk_.write_through(offset, {&byte, 1});
  damaged_ = true;
}

bool Server::whole() const {
  const auto* const mirror = dynamic_cast<const server::mirror::Mirror*>(consensus_.get());
  return mirror != nullptr && mirror->status().numbers.whole != 0;
}

bool Server::serving() const {
  const auto* const mirror = dynamic_cast<const server::mirror::Mirror*>(consensus_.get());
  return mirror != nullptr && mirror->status().numbers.serving != 0;
}

void Server::start() {
  disk_.repair();
  if (std::exchange(needs_restart_, false)) kill();
  if (running()) return;
  Core& core = servers_.core_;
  core.timeline.add(Timeline::kNoProcess, address_of(stripe_, mirror_) + " STARTS");
  process_ = std::make_shared<ServerProcess>(core, servers_.wires_, machine_, address_of(stripe_, mirror_));
  if (servers_.label_.mirrored) {
    server::mirror::MirrorOptions options{
        .self = static_cast<server::mirror::Number>(mirror_), .addresses = {}, .seed = core.chance.next()};
    for (std::uint32_t other = 0; other < options.addresses.size(); ++other)
      options.addresses.at(other) = address_of(stripe_, other);
    options.machine_times = [this](const server::mirror::MirrorWork&) {
      const Duration all = servers_.core_.scheduler.now().time_since_epoch();
      return server::mirror::MachineTimes{.stalled = stalled_, .stolen = stolen_, .idle = all - stolen_};
    };
    options.other_leads = [this] { return other_leads; };
    options.report = [this](const std::string& line) { news.push_back(line); };
    options.on_lead = [this](server::Term term) { on_lead(term); };
    consensus_ = std::make_unique<server::mirror::Mirror>(*process_, *process_, disk_, store_options(),
                                                          std::move(options));
  } else {
    consensus_ = std::make_unique<server::Lone>(*process_, disk_, store_options(),
                                                server::LoneOptions{.seed = core.chance.next()});
  }
  front_end_.emplace(*process_, *process_, *consensus_,
                     server::FrontEndOptions{.spec = servers_.label_.spec,
                                             .stripe = stripe_,
                                             .has_steward = servers_.core_.options.servers->has_steward});
}

void Server::kill() {
  if (!running()) return;
  servers_.core_.timeline.add(Timeline::kNoProcess, address_of(stripe_, mirror_) + " KILLED");
  process_->end();
  front_end_.reset();
  consensus_.reset();
  process_.reset();
}

void Server::stop_on_purpose() {
  if (!running()) return;
  const auto exit = [this, process = std::weak_ptr(process_)] {
    if (process.lock() == process_) kill();
  };
  process_->post([this, exit] { consensus_->leave([this, exit] { servers_.wires_.at({}, exit); }); });
}

void Server::cut_power() {
  servers_.wires_.reset(machine_, /*quietly=*/true);
  disk_.fail_after(servers_.core_.chance.below(4));
  if (running()) process_->run_current_jobs();
  kill();
  disk_.lose_power();
  ++boot_;
}

void Server::pause_for(Duration duration) {
  stalled_ += duration;
  overwork_for(duration);
}

void Server::overwork_for(Duration duration) {
  if (running()) process_->pause_for(duration);
}

void Server::steal_for(Duration duration) {
  stolen_ += duration;
  overwork_for(duration);
}

void Server::stall_disk_for(Duration duration) {
  if (running()) process_->stall_disk_for(duration);
}

void Server::cut_off_for(Duration duration) {
  servers_.wires_.cut(machine_, kAnyMachine, duration);
  servers_.wires_.cut(kAnyMachine, machine_, duration);
}

void Server::reset_connections() { servers_.wires_.reset(machine_); }

void Server::fail_writes(Errc code) {
  disk_.fail_after(servers_.core_.chance.below(4), code);
  needs_restart_ = code != Errc::no_space;
}

Servers::Servers(Core& core)
    : core_(core),
      label_(label_for(core)),
      wires_(core, core.options.servers->round_trip),
      url_(word::kScheme),
      stripes_(label_.spec.stripes),
      memory_(std::make_unique<Memory>(*this)),
      history_(core.options.servers->judged ? std::make_unique<History>(label_.spec.stripes) : nullptr) {
  for (std::uint32_t stripe = 0; stripe < stripes_.size(); ++stripe) {
    for (std::uint32_t mirror = 0; mirror < core.options.servers->mirrors; ++mirror) {
      url_ += detail::text(mirror > 0 ? "+" : stripe > 0 ? "," : "", address_of(stripe, mirror));
      servers_.emplace_back(*this, stripe, mirror);
    }
  }
  fill_disks();
  start_all();
}

Servers::~Servers() = default;

void Servers::stop() {
  servers_.clear();
  wires_.stop();
}

Server& Servers::server(std::uint32_t stripe, std::uint32_t mirror) {
  return servers_.at(stripe * core_.options.servers->mirrors + mirror);
}

std::string_view Servers::strike_at_random(Duration length) {
  Chance& chance = core_.chance;
  Server& victim =
      chance.one_in(2) ? leader(chance.below(stripes_.size())) : servers_[chance.below(servers_.size())];
  const std::uint32_t mirrors = core_.options.servers->mirrors;
  std::vector<std::pair<std::string_view, std::function<void()>>> faults{
      {"server.killed", [&] { victim.kill(); }},
      {"server.lost_power", [&] { victim.cut_power(); }},
      {"server.paused", [&] { victim.pause_for(length); }},
      {"server.cut_off", [&] { victim.cut_off_for(length); }},
      {"server.disk_stalled", [&] { victim.stall_disk_for(length); }},
      {"server.connections_reset", [&] { victim.reset_connections(); }}};
  if (mirrors > 1) {
    faults.emplace_back("server.all_lost_power", [&] {
      for (std::uint32_t mirror = 0; mirror < mirrors; ++mirror) server(victim.stripe_, mirror).cut_power();
    });
    faults.emplace_back("server.write_failed", [&] { victim.fail_writes(Errc::system); });
    faults.emplace_back("server.disk_full", [&] { victim.fail_writes(Errc::no_space); });
  }
  if (mirrors > 1 && may_spoil(victim)) {
    faults.emplace_back("server.empty_disk", [&] { victim.kill(), victim.empty_disk(); });
    faults.emplace_back("server.damaged_disk", [&] { victim.kill(), victim.damage_disk(); });
    if (victim.old_disk_)
      faults.emplace_back("server.old_disk", [&] { victim.kill(), victim.disk_ = *victim.old_disk_; });
  }
  const auto& [name, strike] = faults.at(chance.below(faults.size()));
  core_.timeline.add(Timeline::kNoProcess,
                     detail::text(address_of(victim.stripe_, victim.mirror_), " ", name));
  strike();
  for (std::uint32_t mirror = 0; mirrors > 1 && mirror < mirrors; ++mirror) {
    Server& each = server(victim.stripe_, mirror);
    if (!each.damaged_ && !each.needs_restart_ && (!each.old_disk_ || chance.one_in(3))) {
      each.old_disk_ = each.disk_;
      each.old_disk_->repair();
    }
  }
  return name;
}

void Servers::start_all() {
  for (Server& server : servers_) server.start();
}

// Only one disk of a stripe may be wrong at a time.
bool Servers::may_spoil(const Server& victim) {
  return std::ranges::all_of(servers_, [&](const Server& other) {
    return other.stripe_ != victim.stripe_ || &other == &victim || (other.whole() && !other.damaged_);
  });
}

Process& Servers::operator_process() {
  if (operators_.empty() || !operators_.back()->alive()) {
    operators_.push_back(std::make_unique<Process>(core_, Timeline::kNoProcess, Timeline::kNoProcess));
  }
  return *operators_.back();
}

void Servers::revoke(Seat seat, const detail::Revocation& revocation) {
  Process& process = operator_process();
  process.spawn("operator", [&process, seat, revocation, &device = *core_.device] {
    for (std::shared_ptr<detail::Pool> pool; device.revocation(seat).life < revocation.life;
         process.sleep_for(1ms)) {
      std::ignore = detail::attempt([&] {
        if (!pool) pool = process.pool();
        pool->revoke(seat, revocation);
      });
    }
  });
}

Life Servers::shut_out_through(std::uint32_t stripe, Seat seat) {
  return std::min(stripes_.at(stripe).ended[seat], stripes_.front().ended[seat]);
}

void Servers::shut_down() {
  if (!operators_.empty()) operators_.back()->kill();
}

void Servers::fill_disks() {
  core_.device->memory().for_each_page([&](Address address, std::span<const Line> lines) {
    std::vector<Line> stored(lines.begin(), lines.end());
    for (std::size_t word = 0; word < stored.size() * 8; ++word) {
      stored[word / 8][word % 8] ^= label_.garbage(address + word * word::kWordBytes);
    }
    // A real format leaves zeros in the file for the slots that it does not write.
    for (std::size_t line = 0; core_.options.for_servers && line < lines.size(); ++line) {
      if (lines[line] == core_.device->memory().garbage(address + line * kLineBytes)) stored[line] = {};
    }
    for (Server& server : servers_) {
      if (server.stripe_ != address / label_.spec.stripe_bytes) continue;
      server.disk_.write(detail::kRegionOffset + address, std::as_bytes(std::span(stored)));
    }
  });
  for (Server& server : servers_) {
    server::Store::create(server.disk_, server.store_options(), kLogBytes);
    server.disk_.sync();
  }
}

std::function<void()> Servers::snapshot_revocations() {
  return [this, before = core_.device->revocations()] {
    core_.device->revocations() = before;
    for (Stripe& stripe : stripes_) stripe.ended.clear();
  };
}

// Only stripe 0's revocations of peers are complete.
void Servers::note_applied(const Server& server, const server::Entry& entry) {
  Stripe& stripe = stripes_[server.stripe_];
  if (history_) history_->note_entry(server.stripe_, entry);
  if (entry.position.index <= stripe.applied) return;
  stripe.applied = entry.position.index;
  stripe.leader = server.mirror_;
  if (entry.kind != server::Entry::kCommands) return;
  for (server::CommandReader commands(entry); !commands.done();) {
    const server::Command command = commands.take();
    if (const auto* const revoke = std::get_if<server::RevokeCommand>(&command)) {
      if ((server.stripe_ == 0 && revoke->ended.is_complete()) || detail::is_office_seat(revoke->seat))
        core_.device->complete_revocation(revoke->seat, revoke->ended.revocation());
      Life& ended = stripes_[server.stripe_].ended[revoke->seat];
      ended = std::max(ended, revoke->ended.life);
    }
    const auto* const run = std::get_if<server::RunCommand>(&command);
    if (run == nullptr) continue;
    if (history_) history_->note_run(server.stripe_, *run);
    for (word::AccessReader accesses(run->accesses); !accesses.done();) {
      const word::Access access = accesses.take();
      if (access.reads()) continue;
      if (access.operation == word::Operation::discard) {
        core_.device->memory().discard(access.address, access.size);
      } else {
        core_.device->land(run->life == 0 ? detail::kNoSeat : run->seat, run->life, access.address,
                           {access.written, access.size});
      }
      if (history_) history_->note_write(access, core_.device->memory());
    }
  }
}

}  // namespace fablock::sim
