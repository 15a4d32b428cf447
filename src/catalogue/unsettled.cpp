#include "catalogue/unsettled.hpp"

#include "fabric/silence_limit.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// It has the place that the root has on stripe 0.
Address receipt_word(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + kRootLine;
}

// The count of creations rises when a change is given up, and then stands still until that is settled.
std::uint64_t receipt_for(const Layout& layout, const Root& root) {
  const std::array<std::uint64_t, 3> covered{root.creations, root.unsettled.seat, root.unsettled.life};
  return hash(std::span(covered), layout.salt());
}

std::vector<std::uint32_t> each_but_first(const Layout& layout, Stripes stripes) {
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t stripe = 1; stripe < layout.geometry().stripes; ++stripe) {
    if ((stripes & only_stripe(stripe)) != 0) numbers.push_back(stripe);
  }
  return numbers;
}

template <class Ask>
auto unless_silent(const Member& member, Ask&& ask) {
  const UnlessSilent briefly(member.platform, member.fabric);
  const auto answer = attempt(ask);
  if (answer.is(Errc::timeout) || answer.is(Errc::unavailable)) throw StripeNotReady();
  return answer.value();
}

void leave_unsettled(const Member& member, Root& root, Stripes stripes) {
  Fabric& fabric = member.fabric;
  ++root.creations;
  root.unsettled = {stripes, member.seat, member.life};
  for (const std::uint32_t stripe : each_but_first(member.layout, stripes)) {
    fabric.follow(0);
    write_word(fabric, receipt_word(member.layout, stripe), receipt_for(member.layout, root));
  }
  fabric.follow(0);
  write_root(fabric, member.layout, root);
}

}  // namespace

Time end_of_a_failover(const Member& member) {
  return member.platform.now() + (member.fabric.trouble().empty() ? kLongestSilence : Duration{});
}

Result<> prepare_or_leave_unsettled(Member& member, Root& root, Stripes stripes,
                                    const std::function<void()>& prepare) {
  stripes &= ~only_stripe(0);
  // The root has room for one writer.
  if (stripes == 0 || root.unsettled.stripes != 0) {
    prepare();
    return {};
  }
  Result<> prepared = attempt([&] {
    const SeenThrough through_a_failover(member.platform, member.fabric, end_of_a_failover(member));
    prepare();
  });
  if (prepared.is(Errc::timeout)) {
    member.or_end([&] { leave_unsettled(member, root, stripes); });
  } else {
    prepared.value();
  }
  return prepared;
}

void require_settled(Member& member, const Root& root) {
  const Unsettled& left = root.unsettled;
  for (const std::uint32_t stripe : each_but_first(member.layout, left.stripes)) {
    const bool settled = unless_silent(member, [&] {
      const Address receipt = receipt_word(member.layout, stripe);
      return read_word(member.fabric, receipt) == receipt_for(member.layout, root) ||
             member.ask_revoked(left.seat, left.life);
    });
    if (settled) continue;
    member.obstacles.add(left.seat, stripe);  // If only the writer is cut off, this has it revoked.
    throw StripeNotReady();
  }
}

void require_every_stripe(const Member& member) {
  if (!member.pool.costs().network) return;
  for (const std::uint32_t stripe : each_but_first(member.layout, kEveryStripe))
    unless_silent(member, [&] { return read_word(member.fabric, receipt_word(member.layout, stripe)); });
}

}  // namespace fablock::detail
