// A home granter: one thread on each host spins, and grants that host's share of the domains. Only it makes a
// record owned, and only the owner frees it. It cannot time out or recover.
#include <list>
#include <map>

#include "bench/rivals/bakery.hpp"
#include "bench/rivals/makers.hpp"
#include "bench/rivals/recorded.hpp"

namespace fablock::bench {

using namespace detail;

namespace {

// One call for one domain. It fits in a word, so it cannot tear, and a seat's later calls are greater.
struct Call {
  static constexpr unsigned kIndexBits = 21;
  static constexpr unsigned kNumberBits = 27;
  static constexpr unsigned kNumberAt = kIndexBits + kSeatBits;
  static constexpr unsigned kLifeAt = kNumberAt + kNumberBits;

  static Call by(const Member& member, DomainIndex index, std::uint64_t number) {
    const std::uint64_t place = std::uint64_t{member.seat} << kIndexBits | index;
    return {std::uint64_t{member.life} << kLifeAt | number << kNumberAt | place};
  }
  std::uint64_t place() const { return word & low_bits(kNumberAt); }
  DomainIndex index() const { return word & low_bits(kIndexBits); }
  Seat seat() const { return place() >> kIndexBits; }
  Life life() const { return word >> kLifeAt; }

  std::uint64_t word;
};

// Each home has one bell. They are among the catalogue's spare lines, after those of its bakery.
Address bell_of(const Layout& layout, std::uint32_t home) {
  return layout.domain(kCatalogueIndex).spare(Bakery::lines(layout.seats()) + home);
}

class Granter {
 public:
  Granter(Member& member, std::uint32_t home, std::atomic<std::uint64_t>& served)
      : member_(member),
        bell_(bell_of(member.layout, home)),
        served_(served),
        thread_(member.platform.start_thread("home-granter", [this] { run(); })) {}
  ~Granter() { served_ = 0, stopping_ = true; }

 private:
  void run() {
    while (!stopping_ && !attempt([&] { turn(); }).is(Errc::revoked)) continue;
  }

  // Looks at the bell, and then tries the first call for each domain.
  void turn() {
    hear(bell_);
    std::vector<DomainIndex> tried;
    for (auto call = queue_.begin(); call != queue_.end();) {
      const bool first = std::ranges::count(tried, call->index()) == 0;
      tried.push_back(call->index());
      call = first && grant(*call) ? queue_.erase(call) : std::next(call);
    }
  }

  void hear(Address line) {
    const Call call{read_word(member_.fabric, line)};
    std::uint64_t& newest = newest_[call.place()];
    if (call.word <= newest || member_.roster.known_revoked(call.seat(), call.life())) return;
    newest = call.word;
    queue_.push_back(call);
  }

  bool grant(Call call) {
    const DomainLines lines = member_.layout.domain(call.index());
    Cell cell(lines.record(), member_.layout.salt());
    auto record = unpack<Record>(cell.read(member_.fabric));
    if (record.owned || cell.torn()) return false;
    record.epoch += 1;
    record.owned = true;
    record.seat = call.seat();
    record.request = call.life();
    cell.post(member_.fabric, pack(record));
    member_.fabric.fence();
    // Rings overwrite each other, so a cursor goes round the slots, or a caller could starve.
    hear(lines.spare(record.epoch % member_.layout.seats()));
    return true;
  }

  Member& member_;
  Address bell_;
  std::atomic<std::uint64_t>& served_;
  std::map<std::uint64_t, std::uint64_t> newest_;  // By seat and domain.
  std::list<Call> queue_;
  std::atomic<bool> stopping_{false};
  std::unique_ptr<Activity> thread_;
};

class HomeLock : public LockInRecord {
 public:
  HomeLock(Member& member, DomainIndex index, const RivalSetting& setting)
      : LockInRecord(member, index), index_(index), setting_(setting), home_(index % setting.hosts) {}

  void sign_in() override {
    if (home_ == setting_.host) see_that_it_is_served();
  }

  std::optional<Grant> acquire(Time /*deadline*/) override {
    see_that_it_is_served();
    const Call call = Call::by(member_, index_, ++calls_);
    for (int rings = 1;; ++rings) {
      write_word(member_.fabric, bell_of(member_.layout, home_), call.word);
      if (rings == 2)
        write_word(member_.fabric, member_.layout.domain(index_).spare(member_.seat), call.word);
      for (int looks = 0; looks < kLooksForEachRing; ++looks) {
        if (granted()) return Grant{record_.epoch, record_.dirty, record_.cargo};
      }
    }
  }

  void release(const Grant& outcome) override {
    record_ = {.epoch = outcome.epoch, .seat = member_.seat, .dirty = outcome.dirty};
    commit(outcome.cargo);
  }

 private:
  static constexpr int kLooksForEachRing = 5;

  // Who serves a home is settled in private memory, for nothing. Before and after the load, few hosts run.
  void see_that_it_is_served() {
    std::atomic<std::uint64_t>& served = setting_.words[home_];
    if (served.exchange(1) == 0) granter_ = std::make_unique<Granter>(member_, home_, served);
  }

  bool granted() {
    record_ = unpack<Record>(cell_.read(member_.fabric));
    return record_.owned && record_.seat == member_.seat && !cell_.torn();
  }

  DomainIndex index_;
  const RivalSetting& setting_;
  std::uint32_t home_;
  std::uint64_t calls_ = 0;
  std::unique_ptr<Granter> granter_;
};

class Home : public SimulatedRival {
 public:
  explicit Home(const RivalSetting& setting) : SimulatedRival("the home granter", setting) {}

 private:
  std::uint32_t spare_lines(std::uint32_t seats) const override {
    return Bakery::lines(seats) + setting_.hosts;
  }
  std::unique_ptr<DomainLock> open_one(Member& member, DomainIndex index) const override {
    if (index != kCatalogueIndex) return std::make_unique<HomeLock>(member, index, setting_);
    return with_record(member, index, std::make_unique<Bakery>(Flags(member, index)));
  }
};

}  // namespace

std::unique_ptr<Protocol> make_home(const RivalSetting& setting) { return std::make_unique<Home>(setting); }

}  // namespace fablock::bench
