#include "tests/discipline/monitor.hpp"

#include <map>
#include <numeric>

#include "catalogue/column_lines.hpp"
#include "catalogue/lines.hpp"
#include "fabric/access.hpp"
#include "fabric/lines.hpp"

namespace fablock::test {

using namespace detail;

namespace {

constexpr std::uint32_t kCreation = 1U << 31;  // The write that makes an entry live.

// What a write of a line says.
struct Meaning {
  std::uint32_t kinds = 0;
  bool is_one_word = false;  // It must take effect all at once.
};

// No line of a kind in `later` is stored while a write of one in `earlier` lacks its fence.
struct Order {
  std::uint32_t earlier;
  std::uint32_t later;
  std::string_view why;
};

constexpr auto kOrders = std::to_array<Order>({
    {kData | kHeadLine | kDeliveries, kRecord, "a record commits what came before it"},
    {kRecord, kData | kHeadLine, "what follows a commit must not overtake it"},
    {kRecord | kEntryState | kOfficeSlot, kCatalogueRecord,
     "the catalogue's record says which entries exist"},
    {~std::uint32_t{0}, kRoot, "the root says that a change is whole"},
    {kSources, kHeadLine | kRecord, "offsets are kept before their rows go, and openings before an unlock"},
    {kData, kDeliveries, "the count of blank lines says that those before them have been cleared"},
    {kData, kEntryState, "an entry says that its extent has been copied or erased"},
    {kEntryState, kData, "readers must be able to tell that an extent has gone, before its bytes go"},
    {kEntryState, kBucket, "a bucket leads only to entries that exist"},
    {kBucket | kHeadLine | kDeliveries | kOtherTableLine, kCreation,
     "an entry is whole once it is live, and linked only then"},
    {kOfficeSlot, kDelegation, "a repairer must find the office behind a torn record"},
    {kData, kJournal, "a journal commits the frames"},
    {kJournal, kRecord, "a record shows only rows that the journal has committed"},
    {kData | kJournal | kRecord, kSeal, "a receipt means that the record shows the row"},
    {kData | kRecord | kOfficeSlot | kJournal | kSeal | kOtherOfficeLine, kTerm,
     "a closed term has left nothing to redo"},
    {kData | kRecord | kOfficeSlot | kTerm, kOfficeFlag, "a lowered flag lets the next holder in"},
});

// What one thread has begun through one fabric.
struct Work {
  const sim::Process* process = nullptr;
  std::set<Address> requested;  // Lines that are invalidated, and lack a fence.
  std::set<Address> fresh;
  std::set<Address> loaded;  // They are fresh until the next fence.
  std::set<Address> unflushed;
  std::map<Address, const LineKinds::Part*> unfenced;
  std::set<Address> unconfirmed;  // Only complete() says that they have landed.
};

void for_each_line(Address address, std::size_t size, auto&& visit) {
  const LineRange range(address, size);
  for (Address line = range.first; line < range.end; line += kLineBytes) visit(line);
}

Line as_line(std::span<const std::byte> bytes) {
  Line line{};
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(line)).begin());
  return line;
}

}  // namespace

struct Monitor::Ledger {
  void note(const Work& work, Address line, std::string_view breach) {
    if (work.process->alive()) breaches.insert(text(kinds.part_at(line).name, " ", breach));
  }
  void note_unfinished(const Work& work) {
    for (const auto& [line, part] : work.unfenced) note(work, line, "is left with no fence");
  }
  // The pool is asked about that range behind the fabric's back.
  void note_bypass(AddressRange range) {
    for_each_of_this_thread([&](const Work& each) {
      const auto line = each.unconfirmed.lower_bound(range.begin);
      if (line != each.unconfirmed.end() && *line < range.end)
        note(each, *line, "may not have reached the pool");
    });
  }
  void for_each_of_this_thread(const std::function<void(const Work&)>& visit) const {
    for (const auto& [owner, each] : work) {
      if (owner.second == &world.scheduler().current()) visit(each);
    }
  }

  sim::World& world;
  const LineKinds kinds{world.memory(), world.layout()};
  bool has_office_seats = false;
  std::uint64_t fabrics = 0;
  std::map<std::pair<std::uint64_t, const sim::Thread*>, Work> work{};
  std::set<std::string> breaches{};
};

namespace {

class WatchedFabric final : public Fabric {
 public:
  WatchedFabric(std::shared_ptr<Monitor::Ledger> ledger, sim::Process& process, std::unique_ptr<Fabric> inner)
      : ledger_(std::move(ledger)), process_(process), inner_(std::move(inner)) {}

  void load(Address address, std::span<std::byte> into) override {
    Work& work = mine();
    for_each_line(address, into.size(), [&](Address line) {
      if (!work.fresh.contains(line) && !may_reuse(line))
        ledger_->note(work, line, "is loaded from a cache that may be stale");
      // A repair goes over one batch of slots twice, and may read others in between.
      if (ledger_->kinds.part_at(line).kind != kSlot) work.loaded.insert(line);
    });
    inner_->load(address, into);
  }
  void store(Address address, std::span<const std::byte> bytes) override {
    check_store(address, bytes);
    inner_->store(address, bytes);  // One that fails has stored nothing.
    for_each_line(address, bytes.size(), [&work = mine(), this](Address line) {
      work.unflushed.insert(line);
      work.unfenced[line] = &ledger_->kinds.part_at(line);
      work.unconfirmed.insert(line);
    });
  }
  void flush(Address address, std::size_t size) override {
    for_each_line(address, size, [&work = mine()](Address line) { work.unflushed.erase(line); });
    inner_->flush(address, size);
  }
  void invalidate(Address address, std::size_t size) override {
    for_each_line(address, size, [&work = mine()](Address line) { work.requested.insert(line); });
    inner_->invalidate(address, size);
  }
  void fence() override { check_fence(), inner_->fence(); }
  void complete() override {
    check_fence();
    mine().unconfirmed.clear();
    inner_->complete();
  }
  // Over a network it is no fence, so the rules count on none.
  void secure(Address line) override { inner_->secure(line); }
  void set_deadline(Time deadline) override { inner_->set_deadline(deadline); }
  Time deadline() const override { return inner_->deadline(); }

 private:
  Work& mine() {
    Work& work = ledger_->work[{number_, &ledger_->world.scheduler().current()}];
    work.process = &process_;
    return work;
  }

  // Over a network a sweep goes by its last look at a lock, and leaves a fresh one to the repair.
  bool may_reuse(Address line) const {
    return process_.stated_latency() && ledger_->world.scheduler().current().name == "fablock-sweep" &&
           (ledger_->kinds.part_at(line).kind & (kRecord | kCatalogueRecord | kLockLine)) != 0;
  }

  void check_store(Address address, std::span<const std::byte> bytes) {
    Work& work = mine();
    const LineKinds::Part& part = ledger_->kinds.part_at(address);
    const bool in_table = address % layout().stripe_bytes() < layout().table_bytes();
    const Meaning meaning =
        in_table && bytes.size() == kLineBytes ? meaning_of(part, as_line(bytes)) : Meaning{part.kind};
    for (const Order& order : kOrders) {
      for (const auto& [line, earlier] : work.unfenced) {
        if ((order.later & meaning.kinds) != 0 && (order.earlier & earlier->kind) != 0)
          ledger_->note(work, address, text("may land before ", earlier->name, ", but ", order.why));
      }
    }
    if (in_table && work.unfenced.contains(address))
      ledger_->note(work, address, "is written twice with no fence between");
    if (meaning.is_one_word && words_changed(address, as_line(bytes)) > 1)
      ledger_->note(work, address, "changes in several words, which a crash can part");
  }

  Meaning meaning_of(const LineKinds::Part& part, const Line& line) const {
    const auto is_live = [&] {
      return part.index <= highest_index(memory(), layout()) && domain_at(memory(), layout(), part.index);
    };
    if (part.kind == kRecord) {
      const auto record = unpack<Record>(Cell(part.range.begin, layout().salt()).look_at(line).value());
      if (phase_of(record.cargo) == Phase::writing) return {};  // It commits nothing.
      if (record.delegated()) return {kRecord | kDelegation};
    }
    if (part.kind == kHeadLine) return {kHeadLine, is_live()};
    if (part.kind == kRoot) return {kRoot, !decode_root(layout(), line).changing()};
    if (part.kind == kEntryState && decode_state(layout(), part.index, line).live && !is_live())
      return {kEntryState | kCreation, true};
    return {part.kind};
  }

  void check_fence() {
    Work& work = mine();
    for (const Address line : std::exchange(work.unflushed, {})) ledger_->note(work, line, "is not flushed");
    work.unfenced.clear();
    for (const Address line : std::exchange(work.loaded, {})) work.fresh.erase(line);
    work.fresh.merge(std::exchange(work.requested, {}));
  }

  const Layout& layout() const { return ledger_->world.layout(); }
  Fabric& memory() const { return ledger_->world.memory(); }

  int words_changed(Address line, const Line& after) const {
    const Line before = read_line(memory(), line);
    return std::transform_reduce(before.begin(), before.end(), after.begin(), 0, std::plus(),
                                 std::not_equal_to());
  }

  const std::shared_ptr<Monitor::Ledger> ledger_;
  const std::uint64_t number_ = ++ledger_->fabrics;
  sim::Process& process_;
  const std::unique_ptr<Fabric> inner_;
};

class WatchedPool final : public Pool {
 public:
  WatchedPool(std::shared_ptr<Monitor::Ledger> ledger, sim::Process& process)
      : ledger_(std::move(ledger)), process_(process) {}

  const PoolSpec& spec() const override { return inner_->spec(); }
  Costs costs() const override { return inner_->costs(); }
  bool has_office_seats(std::uint32_t /*stripe*/) const override { return ledger_->has_office_seats; }
  std::unique_ptr<Fabric> attach(Seat seat, Life life) override { return watch(inner_->attach(seat, life)); }
  std::unique_ptr<Fabric> observe() override { return watch(inner_->observe()); }
  std::unique_ptr<Fabric> administer() override { return watch(inner_->administer()); }
  void persist_part(AddressRange range) override { ledger_->note_bypass(range); }
  AddressRange next_written(AddressRange within) override {
    ledger_->note_bypass(within);
    return inner_->next_written(within);
  }
  void revoke(Seat seat, Revocation revocation) override { inner_->revoke(seat, revocation); }
  void read_revocations(Seat first, std::span<Revocation> into) override {
    inner_->read_revocations(first, into);
  }

 private:
  std::unique_ptr<Fabric> watch(std::unique_ptr<Fabric> fabric) const {
    return std::make_unique<WatchedFabric>(ledger_, process_, std::move(fabric));
  }

  const std::shared_ptr<Monitor::Ledger> ledger_;
  sim::Process& process_;
  const std::shared_ptr<Pool> inner_ = process_.pool();
};

}  // namespace

Monitor::Monitor(sim::World& world) : ledger_(std::make_shared<Ledger>(Ledger{world})) {}

std::shared_ptr<Pool> Monitor::pool_of(sim::Process& process) const {
  return std::make_shared<WatchedPool>(ledger_, process);
}

void Monitor::admit_stewards() const { ledger_->has_office_seats = true; }

void Monitor::note_return() const {
  ledger_->for_each_of_this_thread([&](const Work& work) { ledger_->note_unfinished(work); });
}

void Monitor::note_rest() const {
  for (const auto& [owner, work] : ledger_->work) ledger_->note_unfinished(work);
}

const std::set<std::string>& Monitor::breaches() const { return ledger_->breaches; }

}  // namespace fablock::test
