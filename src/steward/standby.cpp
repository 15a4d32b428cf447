#include "steward/standby.hpp"

#include "lock/office/candidacy.hpp"
#include "lock/office/records.hpp"
#include "platform/signal.hpp"
#include "steward/steward.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// The first rows after a minute with none may wait for this.
constexpr Duration kLookEvery = 20ms;
constexpr Duration kLookForUpgradeEvery = 1s;
constexpr Duration kLongestLook = 1s, kLongestTake = 10s, kLongestResignation = 5s;

// A file that it has open to write can be neither restored nor served.
Duration idle_limit(const Pool& pool) { return pool.costs().network ? 60s : 1s; }

class Watcher {
 public:
  Watcher(const Standby& standby, const std::stop_token& stop)
      : standby_(standby),
        platform_(standby.platform),
        map_(standby.map),
        stop_(stop),
        observer_(standby.pool.observe()),
        stream_(open_stream(*observer_, map_.stripe(), StreamKind::main)) {}

  void run() {
    const std::stop_callback on_stop(stop_, [this] { stopped_.raise(); });
    while (goes_on()) {
      const Result<> turn = attempt([&] {
        if (is_in_use()) standby_.with_pool([&](Pool& pool) { serve(pool); });
      });
      if (!turn.is(Errc::timeout) && !turn.is(Errc::unavailable) && !turn.is(Errc::revoked)) turn.value();
      if (turn.is(Errc::revoked)) was_revoked_ = true;
      pause(standby_.pool.has_office_seats(map_.stripe()) ? kLookEvery : kLookForUpgradeEvery);
    }
  }

 private:
  bool goes_on() const { return !stop_.stop_requested() && standby_.is_entitled(); }

  void pause(Duration length) {
    const std::uint32_t ticket = stopped_.ticket();
    if (!stop_.stop_requested()) stopped_.wait(ticket, platform_.now() + length);
  }

  bool is_in_use() {
    const Time deadline = platform_.now() + kLongestLook;
    if (!standby_.pool.has_office_seats(map_.stripe())) {
      const ScopedDeadline bounded(*observer_, deadline);
      read_line(*observer_, map_.term());  // Only a request hears of the last mirror's upgrade.
      if (!standby_.pool.has_office_seats(map_.stripe())) return false;
    }
    AccessBatch batch(standby_.pool.spec(), map_.stripe());
    const ReadSlot slot = batch.read_relaxed(map_.term(), kLineBytes);
    const ReadSlot nominee = batch.read_volatile(map_.nominee(), kLineBytes);
    if (stream_->post(batch).wait({.deadline = deadline}) != WaitEnd::done) return false;
    const TermLine term = decode_term(map_, line_of(batch, slot));
    return term.open ? term.rank != Rank::passer_by : line_of(batch, nominee)[0] == nomination_after(term.id);
  }

  void serve(Pool& pool) {
    const std::unique_ptr<Stewardship> held = take(pool);
    if (!held) return;
    was_revoked_ = false;
    Steward steward(held->term(), standby_.machine);
    steward.run(stop_, idle_limit(pool));
    if (standby_.is_entitled()) steward.resign(platform_.now() + kLongestResignation);
  }

  std::unique_ptr<Stewardship> take(Pool& pool) {
    Candidacy candidacy(platform_, pool, *observer_, map_, standby_.rank);
    if (was_revoked_) candidacy.ask_for_patience();
    for (; goes_on(); pause(OfficeWatch::kInterval)) {
      const ScopedDeadline bounded(*observer_, platform_.now() + kLongestTake);
      if (std::unique_ptr<Stewardship> held = candidacy.try_take()) return held;
      if (!is_in_use()) break;
    }
    return nullptr;
  }

  const Standby& standby_;
  Platform& platform_;
  const OfficeMap& map_;
  const std::stop_token& stop_;
  Signal stopped_{platform_};
  const std::unique_ptr<Fabric> observer_;
  const std::shared_ptr<BatchStream> stream_;
  bool was_revoked_ = false;
};

}  // namespace

void Standby::run(const std::stop_token& stop) const { Watcher(*this, stop).run(); }

}  // namespace fablock::detail
