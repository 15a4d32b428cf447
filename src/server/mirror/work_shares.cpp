#include "server/mirror/work_shares.hpp"

namespace fablock::detail::server::mirror {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForgottenAfter = 5s;
constexpr double kBytesOfAnIdleSecond = 100'000;  // An idle mirror costs about as much as those would.
constexpr double kFollowersInALeader = 2;

}  // namespace

double WorkShares::Account::weight() const {
  return (bytes_a_second + kBytesOfAnIdleSecond) * (work.leads ? kFollowersInALeader : 1);
}

Duration WorkShares::update(std::uint32_t stripe, const MirrorWork& work, Time now, Duration process) {
  std::erase_if(accounts_, [&](const auto& each) {
    return each.first != stripe && now - each.second.at > kForgottenAfter;
  });
  Account& own = accounts_.try_emplace(stripe, Account{now, process, work}).first->second;
  // A stripe that has left this process and come back counts from zero again.
  const std::uint64_t logged = work.logged_bytes - std::min(work.logged_bytes, own.work.logged_bytes);
  if (now > own.at) own.bytes_a_second = static_cast<double>(logged) / ((now - own.at) / 1.0s);
  own.at = now;
  own.work = work;

  double all = 0;
  for (const auto& [number, other] : accounts_) all += other.weight();
  const Duration spent = process - std::exchange(own.process, process);
  own.share += std::chrono::duration_cast<Duration>(spent * own.weight() / all);
  return own.share;
}

}  // namespace fablock::detail::server::mirror
