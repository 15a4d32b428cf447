#include "server/machine/courier.hpp"

namespace fablock::detail::server::machine {

using namespace std::chrono_literals;

// A machine that has been drained is probably gone, so it is tried only once for each change.
std::vector<Atlas> Courier::go_round(const Atlas& atlas, std::uint64_t edition,
                                     const std::string& own_address) {
  const Time now = std::chrono::steady_clock::now();
  const std::vector<std::string> members = atlas.machines();
  std::vector<Atlas> brought;
  for (const std::string& address : atlas.machines_ever()) {
    Addressee& to = addressees_[address];
    if (to.answer.valid()) {
      if (to.answer.wait_for(0s) != std::future_status::ready) continue;
      const Result<Atlas> answer = to.answer.get();
      if (answer) brought.push_back(*answer);
      if (answer || !std::ranges::binary_search(members, address)) to.told = to.telling;
      to.pause = answer ? 0s : std::clamp<Duration>(2 * to.pause, 100ms, 5s);
      to.next_try = now + to.pause;
    }
    if (address == own_address || to.told == edition || now < to.next_try) continue;
    to.telling = edition;
    to.answer = std::async(std::launch::async, [machine = RemoteMachine(address, secret_, region_), atlas] {
      return attempt([&] { return machine.tell(atlas); });
    });
  }
  return brought;
}

}  // namespace fablock::detail::server::machine
