#include "lock/local_contender.hpp"
#include "lock/relay_lock.hpp"
#include "lock/remote_contender.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

template <class Ask>
std::optional<Grant> RelayLock::contend(Time deadline, Ask&& ask) {
  const ScopedDeadline bounded(board_.member().fabric, deadline);
  LocalContender local(board_, splitter_, habits_, record_, deadline);
  RemoteContender remote(board_, splitter_, habits_, record_, deadline);
  Contender& contender = board_.over_network() ? static_cast<Contender&>(remote) : local;
  const Result<std::optional<Record>> entered = attempt([&] { return ask(contender); });
  if (!entered || !*entered) {
    record_.biased = false;
    habits_.turned_away();
    const Result<> withdrawn = attempt([&] { contender.withdraw(); });
    if (!withdrawn.is(Errc::timeout)) withdrawn.value();
    if (!entered.is(Errc::timeout)) entered.value();
    return std::nullopt;
  }
  // Or this life's own write could tear against an older one, or a revoked life take its successor's grant.
  board_.secure_record();
  board_.restart_slot_age();
  record_ = **entered;
  by_splitter_ = !record_.owned;
  serving_ = false;
  foresight_ = contender.foresight();
  successor_ = contender.successor();
  entered_at_ = board_.member().platform.now();
  habits_.visited(record_.holder_epoch(), entered_at_);
  return Grant{record_.holder_epoch(), record_.dirty, record_.cargo};
}

std::optional<Grant> RelayLock::acquire(Time deadline) {
  return contend(deadline, [](Contender& contender) { return contender.run(); });
}

Visit RelayLock::visit(Time deadline, Epoch since) {
  Visit visit;
  visit.grant =
      contend(deadline, [&](Contender& contender) { return contender.visit(since, stillness_, visit); });
  if (visit.contended) habits_.turned_away();
  return visit;
}

}  // namespace fablock::detail
