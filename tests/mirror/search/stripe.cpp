#include "tests/mirror/search/stripe.hpp"

#include <algorithm>
#include <iostream>

#include "platform/hash.hpp"
#include "server/core/area.hpp"
#include "server/core/copy.hpp"
#include "server/core/lone.hpp"
#include "server/core/recovery.hpp"
#include "sim/fake/manual_loop.hpp"

namespace fablock::detail::server::search {
namespace {

using namespace std::chrono_literals;

constexpr Label kLabel{{Backend::shim, Profile::free, 8, 1, kStripeBytes, 4096}, 77, true};
constexpr Duration kLongestRecovery = 20s;

// Pages of zeros are left out, since a store may keep them or not.
std::optional<std::map<Address, Bytes>> pages_of(Store& store) {
  std::map<Address, Bytes> pages;
  for (Address cursor = 0;;) {
    StoredPages stored = CopySource(store).read_pages(cursor, kPageBytes);
    if (store.fault()) return std::nullopt;
    if (stored.bytes.empty()) return pages;
    cursor = stored.address + stored.bytes.size();
    if (stored.bytes != Bytes(stored.bytes.size())) pages[stored.address] = std::move(stored.bytes);
  }
}

}  // namespace

Stripe::Stripe(World& world, const Setup& setup) : world_(world), setup_(setup) {
  for (Number number = 0; number < kMirrors; ++number)
    hosts_[number] = new_host(number, setup.one_file && number > 0);
  for (Seat seat = 0; seat < kWriters; ++seat) {
    writers_.emplace_back(world, judge_, clients_.emplace_back(next_machine_++), servers_, seat);
  }
  for (Seat seat = 0; setup.relaxed && seat < kWriters; ++seat)
    senders_.emplace_back(world, judge_, clients_[seat], servers_, seat, writers_[seat]);
  revoker_.emplace(world, judge_, clients_.emplace_back(next_machine_++), servers_, writers_);
}

StoreOptions Stripe::store_options(const Host& host) const {
  Label label = kLabel;
  label.mirrored = !setup_.was_lone;
  return {.label = label, .memory = setup_.memory, .boot = host.boot, .cache_bytes = setup_.cache_bytes};
}

std::unique_ptr<Host> Stripe::new_host(Number number, bool blank) {
  auto host = std::make_unique<Host>();
  host->number = number;
  host->machine = servers_.emplace_back(next_machine_++);
  format(*host, blank);
  return host;
}

void Stripe::format(Host& host, bool blank) {
  if (!blank && setup_.was_lone) return format_with_pages(host, blank_state(kLabel), /*entries=*/1);
  host.disk = MemoryDisk(world_.below(~0ULL));
  Store::create(host.disk, store_options(host), kMinLogBytes, blank_state(kLabel),
                blank ? std::optional(Fault::Kind::empty) : std::nullopt);
}

// They lie before the board, and make a copy take some time.
void Stripe::format_with_pages(Host& host, const State& state, Index entries) {
  host.disk = MemoryDisk(world_.below(~0ULL));
  host.disk.write_through(Area(kLabel, 0).page_at(1), Bytes(kBoard - kPageBytes, std::byte{1}));
  Store::create(host.disk, store_options(host), kMinLogBytes, state, std::nullopt, entries);
}

std::vector<Machine> Stripe::machines() const {
  std::vector<Machine> machines;
  for (const auto& host : hosts_) machines.push_back(host->machine);
  machines.insert(machines.end(), clients_.begin(), clients_.end());
  return machines;
}

std::optional<Number> Stripe::leader() {
  for (Number number = 0; number < kMirrors; ++number) {
    if (host(number).up() && host(number).report().standing == mirror::Standing::leader) return number;
  }
  return std::nullopt;
}

std::string Stripe::refusal() const {
  for (const Writer& writer : writers_) {
    if (!writer.refusal().empty()) return writer.refusal();
  }
  for (const RelaxedSender& sender : senders_) {
    if (!sender.refusal().empty()) return sender.refusal();
  }
  return revoker_->refusal();
}

std::string Stripe::describe() const {
  std::string all;
  for (const auto& host : hosts_) {
    if (!host->up()) continue;
    const mirror::Status status = host->mirror->status();
    all += text("\nmirror ", host->number, ": ", name_of(status.numbers.report.standing), " at ",
                status.numbers.report.last.index, ", applied ", status.numbers.applied, ", stored ",
                host->mirror->replica().stored().index, ", term ",
                status.numbers.report.term - mirror::kFirstMirroredTerm, ", whole ", status.numbers.whole,
                ": ", status.note);
  }
  return all;
}

void Stripe::note(const std::string& news) const {
  if (setup_.trace) std::cout << (world_.now().time_since_epoch() - 1h) / 1ms << " ms: " << news << std::endl;
}

void Stripe::start(Host& it) {
  note(text("mirror ", it.number, " starts on machine ", it.machine));
  it.erased = false;
  mirror::MirrorOptions options{.self = it.number,
                                .addresses = {},
                                .listens = it.listens,
                                .seed = world_.below(~0ULL),
                                .tuning = setup_.tuning,
                                .report = [this](const std::string& news) { note(news); }};
  for (Number other = 0; other < kMirrors; ++other)
    options.addresses[other] = World::address_of((other == it.number ? it : host(other)).machine);
  it.process = world_.spawn(it.machine);
  it.mirror.emplace(*it.process, *it.process, it.disk, store_options(it), std::move(options));
  it.front_end.emplace(*it.process, *it.process, *it.mirror, FrontEndOptions{kLabel.spec});
}

void Stripe::start_all() {
  for (Number number = 0; number < kMirrors; ++number) {
    if (!host(number).up()) start(number);
  }
}

void Stripe::kill(Host& it) {
  note(text("mirror ", it.number, " is killed on machine ", it.machine));
  it.process->end(true);
  it.front_end.reset();
  it.mirror.reset();
}

void Stripe::stop(Number number) {
  Host& it = host(number);
  note(text("mirror ", number, " is told to stop"));
  bool left = false;
  it.process->post([&] { it.mirror->leave([&] { left = true; }); });
  const Time deadline = world_.now() + kLongestRecovery;
  while (!left && world_.now() < deadline) world_.run_for(1ms);
  if (!left) throw Violation("a mirror does not stop");
  kill(number);
}

void Stripe::cut_power(Host& it) {
  note(text("mirror ", it.number, " loses power on machine ", it.machine));
  it.disk.fail_after(world_.below(4));
  it.process->run_current_jobs();
  it.process->end(false);
  it.front_end.reset();
  it.mirror.reset();
  it.disk.lose_power();
  ++it.boot;
}

void Stripe::empty_disk(Number number) {
  note(text("mirror ", number, " gets an empty disk"));
  format(host(number), true);
}

void Stripe::put_backup(Number number, std::uint64_t restore) {
  State state = blank_state(kLabel);
  state.access.restore = restore;
  format_with_pages(host(number), state, /*entries=*/0);
}

void Stripe::put_lone_file(Number number, const std::vector<std::uint64_t>& terms, std::size_t idle_terms) {
  State state = blank_state(kLabel);
  Index last = kFirstPosition.index;
  for (const std::uint64_t name : terms) {
    state.lineage.open(++last, name);
    state.last_write = {++last, name};
  }
  for (; idle_terms > 0; --idle_terms) state.lineage.open(++last, ~idle_terms);
  format_with_pages(host(number), state, last - kFirstPosition.index);
}

void Stripe::start_idly(Number number, int times) {
  Host& it = host(number);
  for (; times > 0; --times) {
    ManualLoop loop;
    const std::shared_ptr<Process> network = world_.spawn(it.machine);
    Lone lone(loop, it.disk, store_options(it), {.seed = world_.below(~0ULL)});
    const FrontEnd front_end(loop, *network, lone, {kLabel.spec});
    loop.run_until_idle();
    lone.stop([](const Result<>& stopped) { stopped.value(); });
    loop.run_until_idle();
    network->end(true);
  }
}

void Stripe::damage_disk(Number number) {
  MemoryDisk& disk = host(number).disk;
  const Area area(kLabel, 0);
  const std::uint64_t near = world_.one_of(
      {area.page_at(0) + world_.below(kStripeBytes), area.ledger_at(), area.hard_state_at(), area.state_at(0),
       area.state_at(1), area.log_at() + world_.below(1 << 18), area.directory_at(1, 0, 0)});
  const std::uint64_t offset = disk.next_data(near) + world_.below(MemoryDisk::kSectorBytes);
  if (offset >= area.end()) return;
  note(text("mirror ", number, " is damaged at ", offset));
  std::byte byte{};
  disk.read(offset, {&byte, 1});
  byte ^= std::byte{0x10};
  disk.write_through(offset, {&byte, 1});
}

void Stripe::replace(Number number) {
  note(text("mirror ", number, " is replaced"));
  replaced_.push_back(std::exchange(hosts_[number], new_host(number, true)));
  start(number);
}

void Stripe::start_with_old_url(Number number, Number moved) {
  std::swap(hosts_[moved], replaced_.back());
  start(number);
  std::swap(hosts_[moved], replaced_.back());
}

Host& Stripe::add_listener(Number number) {
  Host& it = *spares_.emplace_back(new_host(number, true));
  it.listens = true;
  start(it);
  return it;
}

void Stripe::promote(Host& listener) {
  if (listener.up()) listener.mirror->promote();
}

bool Stripe::drop(Host& spare) {
  mirror::Start heir;
  for (const auto& host : hosts_) {
    const mirror::Start known = host->up() ? host->report().starts[spare.number] : mirror::Start{};
    if (known.rank() > heir.rank()) heir = known;
  }
  if (!spare.up() || !spare.mirror->give_way(heir)) return false;
  kill(spare);
  format(spare, true);
  spare.listens = spare.erased = true;
  return true;
}

void Stripe::follow_moves() {
  for (std::unique_ptr<Host>& spare : spares_) {
    const std::string address = World::address_of(spare->machine);
    for (const auto& witness : hosts_) {
      const mirror::Start known = witness->up() ? witness->report().starts[spare->number] : mirror::Start{};
      if (known.place != hash(std::as_bytes(std::span(address))) || known.moves <= host(spare->number).moves)
        continue;
      spare->moves = known.moves;
      ++moves_;
      std::swap(spare, hosts_[spare->number]);
      // Machines tell each other.
      for (const auto& other : spares_) {
        if (other->listening()) other->mirror->readdress(spare->number, address);
      }
      break;
    }
  }
}

bool Stripe::has_two_that_are_not_lost() const {
  const auto is_lost = [](const auto& host) {
    return host->erased || (host->up() && (host->listening() || host->report().lost != 0));
  };
  return std::ranges::count_if(hosts_, is_lost) < 2;
}

void Stripe::await_progress(const std::string& phase) {
  Index goal = 0;
  for (const auto& host : hosts_) goal = std::max(goal, host->up() ? host->report().last.index : 0);
  const std::uint64_t writes = judge_.writes();
  std::vector<std::uint64_t> answers;
  for (const Writer& writer : writers_) answers.push_back(writer.answers());
  const auto moved_on = [goal](const auto& host) {
    return !host->up() || (host->whole() && host->mirror->status().numbers.applied > goal);
  };
  for (const Time deadline = world_.now() + kLongestRecovery; world_.now() < deadline; world_.run_for(10ms)) {
    follow_moves();
    if (judge_.writes() > writes && std::ranges::all_of(hosts_, moved_on) &&
        std::ranges::equal(writers_, answers, std::greater(), &Writer::answers)) {
      return;
    }
  }
  note(describe());
  throw Violation("no progress " + phase);
}

bool Stripe::compare_pages() {
  std::map<Index, std::map<Address, Bytes>> by_index;
  for (const auto& host : hosts_) {
    mirror::Replica& replica = host->mirror->replica();
    if (replica.state() != mirror::Replica::State::intact) return false;
    const auto pages = pages_of(replica.store());
    if (!pages) return false;
    if (by_index.try_emplace(replica.applied(), *pages).first->second != *pages) {
      throw Violation("two mirrors have different pages after the same entry");
    }
  }
  return by_index.size() == 1;
}

}  // namespace fablock::detail::server::search
