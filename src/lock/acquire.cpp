#include "lock/local_contender.hpp"
#include "lock/relay_lock.hpp"
#include "lock/remote_contender.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

Visit RelayLock::visit(const Call& call) {
  const ScopedDeadline bounded(board_.member().fabric, call.deadline);
  LocalContender local(board_, splitter_, habits_, record_, call);
  RemoteContender remote(board_, splitter_, habits_, record_, call);
  Contender& contender = board_.over_network() ? static_cast<Contender&>(remote) : local;
  const std::optional<Grant> grant = contend(contender);
  Visit visit = contender.report();
  visit.grant = grant;
  if (visit.contended && call.manner != Manner::wait) habits_.turned_away();
  return visit;
}

std::optional<Grant> RelayLock::contend(Contender& contender) {
  const Result<std::optional<Record>> entered = attempt([&] { return contender.run(stillness_); });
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

}  // namespace fablock::detail
