#include "sim/core.hpp"

#include "platform/fail.hpp"
#include "sim/device.hpp"
#include "sim/net/servers.hpp"

namespace fablock::sim {

Core::Core(const WorldOptions& options)
    : options(options), chance(options.seed), timeline(scheduler, options.timeline_events) {}

Core::~Core() = default;

Duration Core::vary(Duration price) {
  using std::chrono::microseconds;
  if (price == Duration::zero()) return price;
  Duration time = chance.between(price - price / 10, price + price / 10);
  // A line that rides in a batch is only a fraction of an access. Otherwise wide scans would pay for many
  // stalls.
  const auto lines_per_access = static_cast<std::uint32_t>(std::max<std::int64_t>(1, Duration(600) / price));
  if (chance.one_in(options.stall_one_in * lines_per_access))
    time += chance.between(microseconds(2), microseconds(20));
  return time;
}

void Core::revoke(Seat seat, Life life) const {
  const detail::Revocation revocation{.life = life, .cause = detail::Cause::by_operator};
  if (servers) return servers->revoke(seat, revocation);
  device->revoke(seat, revocation);
}

void Core::maybe_time_out() {
  if (scheduler.now() < scheduler.current().pool_deadline || !chance.one_in(late_timeout_one_in)) return;
  timeline.add(Timeline::kNoProcess, "TIMES OUT");
  detail::fail(Errc::timeout, "the pool did not answer in time");
}

}  // namespace fablock::sim
