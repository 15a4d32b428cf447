#include "bench/rivals/makers.hpp"
#include "platform/fail.hpp"

namespace fablock::bench {
namespace {

struct Rival {
  std::string_view name;
  std::unique_ptr<detail::Protocol> (*make)(const RivalSetting&);
};

constexpr auto kRivals = std::to_array<Rival>({{"bakery", make_bakery},
                                               {"tournament", make_tournament},
                                               {"triangle", make_triangle},
                                               {"request", make_request},
                                               {"tuned", make_tuned},
                                               {"ticket", make_ticket},
                                               {"home", make_home}});

}  // namespace

std::vector<std::string_view> rival_names() {
  std::vector<std::string_view> names;
  names.reserve(kRivals.size());
  for (const Rival& rival : kRivals) names.push_back(rival.name);
  return names;
}

std::unique_ptr<detail::Protocol> make_rival(std::string_view name, const RivalSetting& setting) {
  for (const Rival& rival : kRivals) {
    if (rival.name == name) return rival.make(setting);
  }
  detail::fail(Errc::invalid_argument, "there is no rival named '", name, "'");
}

}  // namespace fablock::bench
