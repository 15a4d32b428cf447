#include "cli/viewer.hpp"

#include <fmt/format.h>

#include <map>
#include <thread>

#include "catalogue/side_by_side.hpp"
#include "cli/report_json.hpp"
#include "inspect/columns.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestFailover = 1s;

std::string stripes_down(const MirrorReports& mirrors) {
  const std::vector<bool> served = stripes_in_service(mirrors);
  std::string list;
  for (std::size_t stripe = 0; stripe < served.size(); ++stripe) {
    if (!served[stripe]) list += fmt::format("{}{}", list.empty() ? "" : ", ", stripe);
  }
  return list;
}

bool any_reachable(const MirrorReports& mirrors) {
  return std::ranges::any_of(mirrors, &MirrorReport::reachable);
}

double fullest_fill(const inspect::Region& region, const inspect::Report& report) {
  const auto is_live = [&](const detail::SeatedLife& one) {
    return std::ranges::any_of(report.peers, [&](const inspect::PeerReport& peer) {
      return peer.who.seat == one.seat && peer.who.life == one.life;
    });
  };
  const auto columns = fullest(report, report.domains.size());
  double highest = 0;
  side_by_side(detail::system_platform(), *region.pool, columns.size(), [&](std::size_t i) {
    const double fill = columns[i]->fill();
    if (fill > highest && !makes_its_own_room(region, columns[i]->entry, is_live))
      highest = std::max(highest, fill);
  });
  return highest;
}

// It names those who differ from the most.
void add_versions(std::vector<std::string>& lines, const Sight& sight) {
  std::map<std::string, std::vector<std::string>> users;
  for (const MirrorReport& mirror : sight.mirrors) {
    if (mirror.reachable() && std::ranges::count(users[mirror.version], printable(mirror.address)) == 0)
      users[mirror.version].push_back(printable(mirror.address));
  }
  if (sight.table) {
    for (const inspect::PeerReport& peer : sight.table->peers)
      users[detail::version_text(peer.version)].push_back(fmt::format("seat {}", peer.who.seat));
  }
  if (users.empty()) return;
  const auto usual =
      users.extract(std::ranges::max_element(users, {}, [](const auto& each) { return each.second.size(); }));
  std::string& line = lines.emplace_back("version: " + usual.key());
  for (const auto& [version, names] : users)
    line += fmt::format("; {} for {}", version, fmt::join(names, ", "));
}

}  // namespace

std::vector<std::string> Sight::draw(bool all, const RowLimits& limits) const {
  std::vector<std::string> lines = table ? cli::draw(region, *table, all, limits)
                                         : std::vector{printable(region), "! " + printable(trouble)};
  if (!machines.empty()) {
    lines.emplace_back();
    std::ranges::move(cli::draw(machines), std::back_inserter(lines));
  }
  if (!mirrors.empty()) {
    lines.emplace_back();
    const MirrorReports shown = all || machines.empty() ? mirrors : first_and_troubled(mirrors);
    std::ranges::move(cli::draw(shown, limits.peers), std::back_inserter(lines));
    if (shown.size() < mirrors.size())
      lines.emplace_back("the other stripes are in order, and `status --all` lists them");
  }
  add_versions(lines, *this);
  return lines;
}

bool Sight::reached() const { return table || any_reachable(mirrors); }

Json Sight::to_json(bool all) const {
  Json json = table ? cli::to_json(region, *table, all) : Json{{"region", region}, {"unavailable", trouble}};
  if (!mirrors.empty()) json["mirrors"] = cli::to_json(mirrors);
  if (!machines.empty()) json["machines"] = cli::to_json(machines);
  return json;
}

Viewer::Viewer(RegionArguments region) : name_(region.path), arguments_(std::move(region)) {
  find_mirrors();
  const auto until = std::chrono::steady_clock::now() + kLongestFailover;
  // If none answers, open() does the waiting.
  while (any_reachable(mirrors_) && !stripes_down(mirrors_).empty() &&
         std::chrono::steady_clock::now() < until) {
    std::this_thread::sleep_for(50ms);
    find_mirrors();
  }
  open();
}

// As for any client, it takes two of stripe 0's known addresses to speak for the region. A stray server at
// one would lead to its own.
void Viewer::find_mirrors() {
  ClusterReport cluster = ask_mirrors(arguments_);
  mirrors_ = std::move(cluster.mirrors);
  machines_ = std::move(cluster.machines);
  if (mirrors_.empty()) return;
  const std::vector<std::string> known = detail::word::parse_url(arguments_.path).front();
  if (!machines_.empty()) return follow_machines(known);
  const auto vouches = [&](const MirrorReport& mirror) {
    return mirror.stripe == 0 && mirror.reachable() && std::ranges::count(known, mirror.address) != 0;
  };
  if (std::ranges::count_if(mirrors_, vouches) >= 2) arguments_.path = url_of(mirrors_);
}

// Positions are remembered by the URL, so that stays as it is until one of its machines has been drained.
void Viewer::follow_machines(const std::vector<std::string>& named) {
  const auto is_member = [this](const std::string& address) {
    return std::ranges::count(machines_, address, &MachineReport::address) != 0;
  };
  if (std::ranges::any_of(named, is_member) && !std::ranges::all_of(named, is_member))
    arguments_.path = url_of(mirrors_);
}

void Viewer::open() {
  if (const std::string down = stripes_down(mirrors_); !down.empty() && any_reachable(mirrors_)) {
    watch_.reset();
    trouble_ = "the table cannot be read, since no mirror serves stripe " + down;
  } else if (!watch_) {
    watch([this] { watch_.emplace(region_.emplace(arguments_.path, arguments_.options)); });
  }
}

void Viewer::watch(const std::function<void()>& step) {
  const Result<> done = detail::attempt(step);
  if (done) return;
  watch_.reset();
  trouble_ = done.error().what();
  find_mirrors();
  const bool all_down = !mirrors_.empty() && done.is(Errc::unavailable);
  if (!any_reachable(mirrors_) && !all_down) done.value();
}

void Viewer::listen(std::chrono::nanoseconds length) {
  watch_ ? watch([&] { watch_->listen(length); }) : std::this_thread::sleep_for(length);
}

Sight Viewer::look() {
  Sight sight = last_look({});
  if (!watch_) open();
  return sight;
}

Sight Viewer::last_look(Extras extras) {
  Sight sight{name_};
  if (watch_) watch([&] { sight.table = watch_->report(); });
  std::vector<detail::DomainEntry> entries;
  if (watch_ && (extras.contents || extras.consumers)) {
    for (const inspect::DomainReport& domain : sight.table->domains) entries.push_back(domain.entry);
  }
  if (watch_ && extras.contents) watch([&] { sight.contents = read_contents(*region_, entries); });
  if (watch_ && extras.consumers) watch([&] { sight.consumers = read_consumers(*region_, entries); });
  if (watch_ && extras.fullest_fill)
    watch([&] { sight.fullest_fill = fullest_fill(*region_, *sight.table); });
  find_mirrors();
  sight.trouble = trouble_;
  sight.mirrors = mirrors_;
  sight.machines = machines_;
  return sight;
}

Sight look_once(const RegionArguments& region, std::chrono::nanoseconds window, Extras extras) {
  Viewer viewer(region);
  viewer.listen(window);
  return viewer.last_look(extras);
}

}  // namespace fablock::cli
