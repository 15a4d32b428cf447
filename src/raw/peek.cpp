#include "raw/peek.hpp"

#include "column/owner.hpp"
#include "column/unlocked.hpp"
#include "fablock/raw.hpp"
#include "raw/excerpt.hpp"
#include "raw/glance.hpp"
#include "raw/plain.hpp"

namespace fablock {

using namespace detail;
using namespace std::chrono_literals;

namespace {

// A try that meets a writer costs one access, and a short hold lasts for about ten.
constexpr int kTriesOnMemory = 32;
constexpr int kTriesOverNetwork = 8;
// Each lets the steps make one more read that depends on the last.
constexpr int kMostExcerpts = 16;
constexpr Duration kLongestPause = 1ms;

// Runs the caller's steps. What they throw is their answer, unless a read has failed.
Result<> run_steps(const Steps& steps, Moment& moment) {
  try {
    steps(moment);
  } catch (const Error& error) {
    return error;
  }
  return {};
}

class Unlocked : public Moment {
 public:
  explicit Unlocked(std::atomic<Epoch>& dead_hold) : dead_hold_(dead_hold) {}

  // Empty if writers outlasted the tries.
  std::optional<Result<Seen>> run(const Steps& steps) {
    do {
      glance_ = {};
      begun_ = overtaken_ = false;
      const Result<> ran = run_steps(steps, *this);
      if (ran && !begun_) std::ignore = read({});
      if (!status_ && !overtaken_) return status_.error();
      if (status_) return ran ? Result(glance_.seen()) : ran.error();
      status_ = {};
    } while (again());
    return std::nullopt;
  }

  Result<Seen> read(std::span<const Read> reads) final {
    if (!status_) return status_.error();
    Result<bool> valid = look(glance_, reads);
    // The steps have seen nothing yet, so they need not start again.
    for (; !begun_ && valid && !*valid && again(); valid = look(glance_, reads)) glance_ = {};
    begun_ = true;
    overtaken_ = valid && !*valid;
    if (!valid) status_ = valid.error();
    if (valid && *valid && glance_.found_holder_dead()) dead_hold_ = glance_.seen().epoch;
    if (overtaken_) status_ = Error(Errc::busy, "a writer came between the steps, so they start again");
    return status_ ? Result(glance_.seen()) : status_.error();
  }

 protected:
  // A caller that comes to repair the domain hides the proof of the death, and a handle must not unsay it.
  Epoch dead_hold() const { return dead_hold_; }

 private:
  virtual Result<bool> look(Glance& glance, std::span<const Read> reads) = 0;
  // Comes before each try but the first.
  virtual bool again() = 0;

  std::atomic<Epoch>& dead_hold_;
  Glance glance_;
  Result<> status_;
  bool begun_ = false;
  bool overtaken_ = false;
};

class Seated final : public Unlocked {
 public:
  Seated(OpenDomain& domain, Time deadline)
      : Unlocked(domain.dead_hold), domain_(domain), deadline_(deadline) {}

 private:
  Result<bool> look(Glance& glance, std::span<const Read> reads) override {
    const auto read = [&](const Ring& ring, const Roster& roster) {
      return glance.read(ring, costs_, reads, {roster.lives_swept() != roster.lives_revoked(), dead_hold()});
    };
    return with_seat_and_roster(domain_, deadline_, read, /*brief=*/true);
  }
  bool again() override { return ++tries_ < (costs_.network ? kTriesOverNetwork : kTriesOnMemory); }

  OpenDomain& domain_;
  const Time deadline_;
  const Costs costs_ = domain_.peer().pool().costs();
  int tries_ = 0;
};

class Seatless final : public Unlocked {
 public:
  Seatless(const SeatlessDomain& domain, Time deadline)
      : Unlocked(domain.dead_hold), domain_(domain), deadline_(deadline) {}

 private:
  Result<bool> look(Glance& glance, std::span<const Read> reads) override {
    return domain_.call([&](const Ring& ring) {
      const ScopedDeadline bounded(ring.fabric, deadline_);
      return glance.read(ring, domain_.costs(), reads, {.known = dead_hold()});
    });
  }
  bool again() override {
    Platform& platform = domain_.platform();
    if (platform.expired(deadline_)) return false;
    if (++tries_ >= kTriesOnMemory)
      platform.sleep_until(platform.now() + Duration(platform.random() % kLongestPause.count()));
    return true;
  }

  const SeatlessDomain& domain_;
  const Time deadline_;
  std::uint64_t tries_ = 0;
};

class Locked final : public Moment {
 public:
  explicit Locked(Guard guard) : guard_(std::move(guard)) {}
  Locked(const Locked&) = delete;
  // It has only read, so not even an exception of the steps makes the domain dirty.
  ~Locked() override { Access::release_unheard(guard_); }

  Result<> copy_into(Excerpt& excerpt, Time deadline) {
    const Result<> prepared = prepare(deadline);
    return prepared ? excerpt.copy(guard_, seen()) : prepared;
  }

  Result<Seen> run(const Steps& steps, Time deadline) {
    if (const Result<> prepared = prepare(deadline); !prepared) return prepared.error();
    const Result<> ran = run_steps(steps, *this);
    if (!status_) return status_.error();
    if (!ran) return ran.error();
    return seen();
  }

  Result<Seen> read(std::span<const Read> reads) override {
    if (status_) status_ = read_held(guard_, reads);
    return status_ ? Result(seen()) : status_.error();
  }

 private:
  // A read would finish a transaction with no deadline.
  Result<> prepare(Time deadline) {
    Holding& holding = holding_of(guard_);
    const DomainEntry& entry = holding.entry();
    if (tail_of(holding.hold().grant().cargo) != entry.origin) return no_peek_at_rows(entry);
    if (phase_of(holding.hold().grant().cargo) != Phase::redo) return {};
    const SeenThrough seen_through = holding.see_through(deadline);
    return holding.call([&] { Owner(holding).repair(deadline); });
  }

  Seen seen() const { return {guard_.epoch() - 1, guard_.dirty()}; }

  Guard guard_;
  Result<> status_;
};

// For writers that never rest.
Result<Seen> peek_by_the_lock(const Steps& steps, Time deadline, const std::function<Result<Guard>()>& lock) {
  Excerpt excerpt;
  for (int copies = 0;; ++copies) {
    Result<Guard> guard = lock();
    if (!guard) return guard.error();
    const Holding& holding = holding_of(*guard);
    holding.peer().platform().mark("peek.took_lock", holding.entry().index);
    if (copies == kMostExcerpts || excerpt.is_too_large())
      return Locked(*std::move(guard)).run(steps, deadline);
    if (const Result<> copied = Locked(*std::move(guard)).copy_into(excerpt, deadline); !copied)
      return copied.error();
    const Result<> ran = run_steps(steps, excerpt);
    if (excerpt.status().is(Errc::busy)) continue;
    if (!excerpt.status()) return excerpt.status().error();
    return ran ? Result(excerpt.seen()) : ran.error();
  }
}

Steps one_step(const std::span<const Read>& reads) {
  return [&reads](Moment& moment) { std::ignore = moment.read(reads); };
}

}  // namespace

Result<Seen> detail::peek_seated(const Domain& domain, const Steps& steps, Time deadline,
                                 const std::function<Result<Guard>()>& lock) {
  OpenDomain& open = *Access::open(domain);
  if (auto answer = Seated(open, deadline).run(steps)) return *std::move(answer);
  // Once the writers that were in the way have gone, it may need no lock after all.
  Result<Guard> guard = lock();
  if (!guard) return guard.error();
  Access::give_back(*guard, deadline);
  if (auto answer = Seated(open, deadline).run(steps)) return *std::move(answer);
  return peek_by_the_lock(steps, deadline, lock);
}

Result<Seen> Domain::peek(std::span<const Read> reads, Deadline deadline) const {
  return peek(one_step(reads), deadline);
}

Result<Seen> Domain::peek(const Steps& steps, Deadline deadline) const {
  if (!steps) return Error(Errc::invalid_argument, "the steps are empty");
  const Time until = deadline.from(open_->peer().platform().now());
  return peek_seated(*this, steps, until,
                     [&] { return Access::lock_for_call(*this, until, Purpose::peruse); });
}

DomainReader detail::reader_of(std::shared_ptr<SeatlessDomain> domain) {
  return DomainReader(std::move(domain));
}

Result<DomainReader> DomainReader::open(const std::string& region, std::string_view name,
                                        const OpenOptions& options) {
  return attempt_call([&] {
    std::shared_ptr<SeatlessDomain> domain = SeatlessDomain::open(region, name, options);
    require_no_dataset(*domain->entry());
    return reader_of(std::move(domain));
  });
}

std::uint64_t DomainReader::size() const noexcept { return domain_->size(); }

Result<Seen> DomainReader::peek(std::span<const Read> reads, Deadline deadline) const {
  return peek(one_step(reads), deadline);
}

Result<Seen> DomainReader::peek(const Steps& steps, Deadline deadline) const {
  if (!steps) return Error(Errc::invalid_argument, "the steps are empty");
  const Time until = deadline.from(domain_->platform().now());
  if (auto answer = Seatless(*domain_, until).run(steps)) return *std::move(answer);
  return domain_->call([&](const Ring& ring) -> Seen {
    const ScopedDeadline bounded(ring.fabric, until);
    const Record record = read_undamaged_record(ring.fabric, ring.layout, ring.entry.index, ring.pool);
    fail(Errc::timeout, "domain '", ring.entry.name, "' was being written until the deadline, last by seat ",
         record.seat);
  });
}

}  // namespace fablock
