#include "cli/mirrors.hpp"

#include <fmt/core.h>

#include <future>

#include "server/mirror/status.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

namespace mirror = detail::server::mirror;
namespace word = detail::word;
using Answer = Result<mirror::Status>;

// The first silence lasts for two round trips.
constexpr std::chrono::seconds kPatience{1};

MirrorReport describe(MirrorReport report, const Answer& answer) {
  if (!answer) {
    report.note = answer.error().what();
    return report;
  }
  const mirror::Status::Numbers& numbers = answer->numbers;
  report.mirror = numbers.report.mirror % mirror::kMirrors;
  report.role = name_of(numbers.report.standing);
  report.serving = numbers.serving != 0;
  report.term = numbers.report.term % mirror::kTermsInEra;
  report.applied = numbers.applied;
  report.copied_bytes = numbers.report.standing == mirror::Standing::copying ? numbers.copied_bytes : 0;
  report.note = answer->note;
  report.version = detail::version_text(answer->version);
  return report;
}

bool takes_part(const Answer& answer) {
  return answer && answer->numbers.report.standing != mirror::Standing::stopped;
}

// The URL may be from before a mirror was moved.
void follow_moves(std::vector<std::string>& addresses, std::vector<Answer>& answers,
                  const word::Secret& secret) {
  const auto guide = std::ranges::find_if(answers, takes_part);
  if (guide == answers.end() || addresses.size() != mirror::kMirrors) return;
  for (std::size_t place = 0; place < addresses.size(); ++place) {
    const std::string& moved = (*guide)->addresses.at(place);
    if (takes_part(answers[place]) || std::ranges::count(addresses, moved) != 0) continue;
    if (Answer there = detail::attempt([&] { return mirror::Status::ask(moved, secret, kPatience); })) {
      addresses[place] = moved;
      answers[place] = std::move(there);
    }
  }
}

// A leader knows each lag at one moment. With none, the logs are compared.
void add_lags(std::span<MirrorReport> stripe, const std::vector<Answer>& answers) {
  const mirror::Status::Numbers* leader = nullptr;
  std::uint64_t longest = 0;
  for (const Answer& answer : answers) {
    if (!answer) continue;
    const mirror::Report& report = answer->numbers.report;
    longest = std::max(longest, report.last.index);
    const bool newest = leader == nullptr || report.term > leader->report.term;
    if (report.standing == mirror::Standing::leader && newest) leader = &answer->numbers;
  }
  for (std::size_t place = 0; place < stripe.size(); ++place) {
    if (leader != nullptr) {
      stripe[place].lag = leader->lag[stripe[place].mirror % mirror::kMirrors];
    } else if (answers[place]) {
      stripe[place].lag = longest - answers[place]->numbers.report.last.index;
    }
  }
}

std::string cell(const std::optional<std::uint64_t>& number) {
  return number ? std::to_string(*number) : "-";
}

Json or_null(const std::optional<std::uint64_t>& number) { return number ? Json(*number) : Json(); }

}  // namespace

MirrorReports ask_mirrors(const RegionArguments& region) {
  if (!word::is_remote(region.path) || region.path.find('+') == std::string::npos) return {};
  const word::Secret secret = word::read_secret(region.options.secret_file);
  const std::vector<std::vector<std::string>> stripes = word::parse_url(region.path);
  std::vector<std::future<Answer>> asked;
  for (const std::vector<std::string>& addresses : stripes) {
    for (const std::string& address : addresses) {
      asked.push_back(std::async(std::launch::async, [&] {
        return detail::attempt([&] { return mirror::Status::ask(address, secret, kPatience); });
      }));
    }
  }
  MirrorReports mirrors;
  for (std::uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
    std::vector<std::string> addresses = stripes[stripe];
    std::vector<Answer> answers;
    while (answers.size() < addresses.size()) answers.push_back(asked[mirrors.size() + answers.size()].get());
    follow_moves(addresses, answers, secret);
    for (std::uint32_t place = 0; place < addresses.size(); ++place)
      mirrors.push_back(describe({stripe, place, addresses[place]}, answers[place]));
    add_lags(std::span(mirrors).last(answers.size()), answers);
  }
  return mirrors;
}

std::vector<bool> stripes_in_service(const MirrorReports& mirrors) {
  std::vector<bool> served(mirrors.empty() ? 0 : mirrors.back().stripe + 1);
  for (const MirrorReport& mirror : mirrors) {
    if (mirror.serving) served[mirror.stripe] = true;
  }
  return served;
}

std::vector<std::string> draw(const MirrorReports& mirrors, std::size_t limit) {
  MirrorReports shown = mirrors;
  if (shown.size() > limit) {
    std::stable_partition(shown.begin(), shown.end(),
                          [](const MirrorReport& mirror) { return !mirror.note.empty(); });
    shown.resize(limit);
  }
  std::vector<Cells> rows{{"STRIPE", "MIRROR", "ADDRESS", "ROLE", "TERM", "APPLIED", "LAG", ""}};
  for (const MirrorReport& mirror : shown) {
    rows.push_back({std::to_string(mirror.stripe), std::to_string(mirror.mirror), printable(mirror.address),
                    mirror.role, mirror.reachable() ? std::to_string(mirror.term) : "-", cell(mirror.applied),
                    cell(mirror.lag), printable(mirror.note)});
  }
  std::vector<std::string> lines = align(rows);
  if (shown.size() < mirrors.size()) lines.push_back(fmt::format("... and {} more", mirrors.size() - limit));
  return lines;
}

Json to_json(const MirrorReports& mirrors) {
  Json json = Json::array();
  for (const MirrorReport& mirror : mirrors) {
    json.push_back({{"stripe", mirror.stripe},
                    {"mirror", mirror.mirror},
                    {"address", mirror.address},
                    {"role", mirror.role},
                    {"term", mirror.reachable() ? Json(mirror.term) : Json()},
                    {"applied", or_null(mirror.applied)},
                    {"lag", or_null(mirror.lag)},
                    {"copied_bytes", mirror.copied_bytes},
                    {"version", mirror.reachable() ? Json(mirror.version) : Json()},
                    {"note", mirror.note}});
  }
  return json;
}

}  // namespace fablock::cli
