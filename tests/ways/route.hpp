// The rows of the table: every way that a row can go, and a scene in which a sender's rows take it.
#pragma once

#include "submit/submitter.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {

enum class Carrier : std::uint8_t { guard, visit, own_steward, other_steward };

struct Route {
  const char* name;
  Carrier carrier;
  bool network;
};

inline void PrintTo(const Route& route, std::ostream* out) { *out << route.name; }  // NOLINT: GoogleTest's.

inline constexpr auto kRoutes = std::to_array<Route>({
    {"GuardOnMemory", Carrier::guard, false},
    {"GuardThroughServer", Carrier::guard, true},
    {"VisitOnMemory", Carrier::visit, false},
    {"VisitThroughServer", Carrier::visit, true},
    {"OwnStewardOnMemory", Carrier::own_steward, false},
    {"OwnStewardThroughServer", Carrier::own_steward, true},
    {"OtherStewardOnMemory", Carrier::other_steward, false},
    {"OtherStewardThroughServer", Carrier::other_steward, true},
});

// One region between two restores. The `sender`'s rows take the route, and the `helper` sends
// one before each of them. The `owner` does everything else.
class Stage {
 public:
  // With a `backup`, the region is restored from that.
  Stage(const Route& route, std::uint64_t seed, const std::string& backup = {});
  Stage(const Stage&) = delete;
  ~Stage() { world.shut_down(); }

  // Has the helper send one row by `prime`. Then it runs `send` as the sender. With `stalled`, any other
  // process that carries them is paused until that ends.
  std::pair<Submission, Receipt> carry(const std::function<Submission()>& prime,
                                       const std::function<Receipt()>& send, bool stalled);
  // How many of the sender's rows have gone by the route.
  std::uint64_t carried() const;
  // Until a steward would take a column again that has just been locked.
  void calm_down() { world.run_for(has_steward() ? 2100ms : 30ms); }

  const Route route;
  sim::World world;
  const Peer owner, sender, helper;
  std::uint64_t under_guards = 0;

 private:
  bool has_steward() const { return route.carrier >= Carrier::own_steward; }
  Peer join();
  Peer join_restored(const std::string& backup);

  std::optional<TestSteward> steward_;
};

}  // namespace fablock::test
