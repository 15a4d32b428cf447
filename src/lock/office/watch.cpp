#include "lock/office/watch.hpp"

#include "lock/office/records.hpp"
#include "lock/office/term_heartbeat.hpp"

namespace fablock::detail {

OfficeWatch::OfficeWatch(Platform& platform, Pool& pool, Fabric& fabric, const OfficeMap& map, Seat seat)
    : platform_(platform),
      pool_(pool),
      fabric_(fabric),
      map_(map),
      seat_(seat),
      flags_(platform, pool, fabric, map),
      stream_(open_stream(fabric, map.stripe())),
      batch_(pool.spec(), map.stripe()),
      heartbeat_(batch_.read_volatile(map.heartbeat(), kLineBytes)) {}

OfficeState OfficeWatch::look_only() {
  const BatchTicket asked = stream_->post(batch_);
  request_line(fabric_, map_.term());
  request_line(fabric_, map_.steward_flag());
  fabric_.fence();
  OfficeState state{load_term(fabric_, map_)};
  const SeatedLife holder = state.term.holder;
  const SeatedLife steward{map_.own_seat(), load_flag(fabric_, map_, map_.own_seat()).value_or(0)};
  if (asked.wait({.deadline = fabric_.deadline()}) != WaitEnd::done)
    fail(Errc::timeout, "stripe ", map_.stripe(), " has not answered a read of its steward's heartbeat");

  listen_to(steward);
  if (!state.term.open || holder.life == 0) return state;
  if (holder.seat == steward.seat) {
    state.held = silence_ && holder == steward;
  } else if (!flags_.unrevoked({holder}).empty()) {
    request_line(fabric_, flag_line(map_, holder.seat));
    fabric_.fence();
    state.held = load_flag(fabric_, map_, holder.seat) == holder.life;
  }
  return state;
}

// A life that has beaten since the last look is taken to be unrevoked, which can only make a caller wait.
void OfficeWatch::listen_to(SeatedLife steward) {
  if (!silence_ || silence_->life() != steward.life)
    silence_.emplace(steward.life, steward_lease(Rank::sender));
  const Beat beat = decode_heartbeat(map_, line_of(batch_, heartbeat_));
  const bool has_beaten = std::exchange(last_beat_, beat).value_or(beat) != beat && beat.life == steward.life;
  silence_->observe(beat, platform_.now(), pool_.recovered_at());
  if (steward.life == 0 || (!has_beaten && flags_.unrevoked({steward}).empty())) silence_.reset();
}

// A stand-in has no heartbeat, so the count of terms is its sign of life. False if none has stalled.
bool OfficeWatch::revoke_stalled_stand_ins(const TermLine& term) {
  std::vector<SeatedLife> raised = flags_.read_raised();
  std::erase_if(raised, [](const SeatedLife& who) { return who.life == last_ended(who.life); });
  raised = flags_.unrevoked(std::move(raised));
  std::erase_if(stand_ins_, [&](const auto& known) { return std::ranges::count(raised, known.first) == 0; });
  bool any = false;
  for (const SeatedLife& who : raised) {
    Silence& silence = stand_ins_.try_emplace(who, who.life, steward_lease(Rank::passer_by)).first->second;
    silence.observe({.count = static_cast<std::uint32_t>(term.number)}, platform_.now(),
                    pool_.recovered_at());
    silence.allow(kTripsToStandIn * pool_.costs().access);
    if (!silence.dead()) continue;
    platform_.mark("office.revoking", map_.shard());
    pool_.revoke(who.seat, {who.life, seat_, Cause::silent});
    any = true;
  }
  return any;
}

// A deposed leader still answers volatile reads, with a heartbeat that has stopped. But no strict read
// succeeds there, and finding the next leader starts a grace. So the verdict is made again after such a read.
OfficeState OfficeWatch::look() {
  const auto seems_dead = [&] {
    return silence_ && silence_->dead() && platform_.now() >= pool_.recovered_at() + kRecoverySpread;
  };
  OfficeState state = look_only();
  if (pool_.lacks(map_.own_seat()) && !state.served() && revoke_stalled_stand_ins(state.term))
    state = look_only();
  if (seems_dead()) state = look_only();
  if (!seems_dead()) return state;
  platform_.mark("office.revoking", map_.shard());
  pool_.revoke(map_.own_seat(), {silence_->life(), seat_, Cause::silent});
  return look_only();
}

}  // namespace fablock::detail
