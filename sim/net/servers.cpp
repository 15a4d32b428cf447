#include "sim/net/servers.hpp"

#include "fabric/word/url.hpp"
#include "server/core/commands.hpp"
#include "server/core/lone.hpp"
#include "server/core/recovery.hpp"
#include "server/mirror/mirror.hpp"
#include "sim/device.hpp"
#include "sim/process.hpp"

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

void Server::empty_disk() {
  disk_ = server::MemoryDisk(servers_.core_.chance.next());
  server::Store::create(disk_, store_options(), kLogBytes, server::blank_state(servers_.label_),
                        server::Fault::Kind::empty);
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
  if (running()) return;
  Core& core = servers_.core_;
  core.timeline.add(Timeline::kNoProcess, address_of(stripe_, mirror_) + " STARTS");
  process_ = std::make_shared<ServerProcess>(core, servers_.wires_, machine_, address_of(stripe_, mirror_));
  if (servers_.label_.mirrored) {
    server::mirror::MirrorOptions options{
        .self = static_cast<server::mirror::Number>(mirror_), .addresses = {}, .seed = core.chance.next()};
    for (std::uint32_t other = 0; other < options.addresses.size(); ++other)
      options.addresses.at(other) = address_of(stripe_, other);
    consensus_ = std::make_unique<server::mirror::Mirror>(*process_, *process_, disk_, store_options(),
                                                          std::move(options));
  } else {
    consensus_ = std::make_unique<server::Lone>(*process_, disk_, store_options());
  }
  front_end_.emplace(*process_, *process_, *consensus_,
                     server::FrontEndOptions{servers_.label_.spec, stripe_});
}

void Server::kill() {
  if (!running()) return;
  servers_.core_.timeline.add(Timeline::kNoProcess, address_of(stripe_, mirror_) + " KILLED");
  process_->end();
  front_end_.reset();
  consensus_.reset();
  process_.reset();
}

void Server::cut_power() {
  servers_.wires_.reset(machine_, /*quietly=*/true);
  kill();
  disk_.lose_power();
  ++boot_;
}

void Server::pause_for(Duration duration) {
  if (running()) process_->pause_for(duration);
}

void Server::stall_disk_for(Duration duration) {
  if (running()) process_->stall_disk_for(duration);
}

void Server::cut_off_for(Duration duration) {
  servers_.wires_.cut(machine_, kAnyMachine, duration);
  servers_.wires_.cut(kAnyMachine, machine_, duration);
}

void Server::reset_connections() { servers_.wires_.reset(machine_); }

Servers::Servers(Core& core)
    : core_(core),
      label_(label_for(core)),
      wires_(core, core.options.servers->round_trip),
      url_(word::kScheme),
      stripes_(label_.spec.stripes),
      memory_(std::make_unique<Memory>(*this)) {
  for (std::uint32_t stripe = 0; stripe < stripes_.size(); ++stripe) {
    for (std::uint32_t mirror = 0; mirror < core.options.servers->mirrors; ++mirror) {
      url_ += detail::text(mirror > 0 ? "+" : stripe > 0 ? "," : "", address_of(stripe, mirror));
      servers_.emplace_back(*this, stripe, mirror);
    }
  }
  fill_disks();
  for (Server& server : servers_) server.start();
}

Servers::~Servers() = default;

void Servers::stop() {
  servers_.clear();
  wires_.stop();
}

Server& Servers::server(std::uint32_t stripe, std::uint32_t mirror) {
  return servers_.at(stripe * core_.options.servers->mirrors + mirror);
}

Server& Servers::strike_at_random(Duration length) {
  Chance& chance = core_.chance;
  Server& victim =
      chance.one_in(2) ? leader(chance.below(stripes_.size())) : servers_[chance.below(servers_.size())];
  const std::array<std::function<void()>, 6> faults{[&] { victim.kill(); },
                                                    [&] { victim.cut_power(); },
                                                    [&] { victim.pause_for(length); },
                                                    [&] { victim.cut_off_for(length); },
                                                    [&] { victim.stall_disk_for(length); },
                                                    [&] { victim.reset_connections(); }};
  faults.at(chance.below(faults.size()))();
  return victim;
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

void Servers::shut_down() {
  if (!operators_.empty()) operators_.back()->kill();
}

void Servers::fill_disks() {
  core_.device->memory().for_each_page([&](Address address, std::span<const Line> lines) {
    std::vector<Line> stored(lines.begin(), lines.end());
    for (std::size_t word = 0; word < stored.size() * 8; ++word) {
      stored[word / 8][word % 8] ^= label_.garbage(address + word * word::kWordBytes);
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

// Only stripe 0's revocations are complete.
void Servers::note_applied(const Server& server, const server::Entry& entry) {
  Stripe& stripe = stripes_[server.stripe_];
  if (entry.position.index <= stripe.applied) return;
  stripe = {entry.position.index, server.mirror_};
  if (entry.kind != server::Entry::kCommands) return;
  for (server::CommandReader commands(entry); !commands.done();) {
    const server::Command command = commands.take();
    if (const auto* const revoke = std::get_if<server::RevokeCommand>(&command);
        revoke != nullptr && server.stripe_ == 0) {
      core_.device->complete_revocation(revoke->seat, revoke->ended.revocation());
    }
    const auto* const run = std::get_if<server::RunCommand>(&command);
    for (word::AccessReader accesses(run != nullptr ? run->accesses : View{}); !accesses.done();) {
      const word::Access access = accesses.take();
      if (access.operation == word::Operation::discard)
        core_.device->memory().discard(access.address, access.size);
      if (access.operation != word::Operation::write) continue;
      core_.device->land(run->life == 0 ? detail::kNoSeat : run->seat, run->life, access.address,
                         {access.written, access.size});
    }
  }
}

}  // namespace fablock::sim
