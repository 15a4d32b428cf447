#include "cli/mirrors.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <deque>
#include <future>
#include <map>
#include <set>

#include "server/mirror/status.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

namespace mirror = detail::server::mirror;
namespace machine = detail::server::machine;
namespace word = detail::word;
using Answer = Result<mirror::Status>;

// The first silence lasts for two round trips.
constexpr std::chrono::seconds kPatience{1};

Answer ask(const std::string& address, const word::Secret& secret) {
  return detail::attempt([&] { return mirror::Status::ask(address, secret, kPatience); });
}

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

// The region of a server, and by how much its stripe's number exceeds its place in the URL, which may name
// only some of the stripes.
using Origin = std::pair<std::uint64_t, std::uint32_t>;

Origin origin_of(const mirror::Status& status, std::uint32_t stripe) {
  return {status.label.id, status.numbers.report.stripe - stripe};
}

// What the addresses of one stripe have answered.
struct Asked {
  std::uint32_t stripe;
  std::vector<std::string> addresses;
  std::vector<Answer> answers{};
};

std::vector<Asked> ask_all(const std::string& url, const word::Secret& secret) {
  std::vector<Asked> stripes;
  std::deque<std::future<Answer>> awaited;
  for (const std::vector<std::string>& addresses : word::parse_url(url)) {
    stripes.push_back({static_cast<std::uint32_t>(stripes.size()), addresses});
    for (const std::string& address : addresses)
      awaited.push_back(std::async(std::launch::async, ask, address, secret));
  }
  for (Asked& asked : stripes) {
    for (; asked.answers.size() < asked.addresses.size(); awaited.pop_front())
      asked.answers.push_back(awaited.front().get());
  }
  return stripes;
}

// As for any client, it takes two of a stripe's addresses to speak for a region. Here one will do if its
// server knows another of them, as the last of three mirrors does.
bool is_confirmed(const std::vector<Asked>& stripes, const Origin& origin) {
  return std::ranges::any_of(stripes, [&](const Asked& asked) {
    std::set<std::string> witnesses;
    for (std::size_t place = 0; place < asked.addresses.size(); ++place) {
      const Answer& answer = asked.answers[place];
      if (!answer || origin_of(*answer, asked.stripe) != origin) continue;
      witnesses.insert(asked.addresses[place]);
      witnesses.insert(answer->addresses.begin(), answer->addresses.end());
    }
    const auto is_witness = [&](const std::string& address) { return witnesses.contains(address); };
    return std::ranges::count_if(asked.addresses, is_witness) > std::ssize(asked.addresses) / 2;
  });
}

void discard_answers(Asked& asked) {
  for (Answer& answer : asked.answers) {
    if (!answer) continue;
    answer = Error(Errc::refused, fmt::format("the server there is one of {}, which is another region unless "
                                              "those are this one's mirrors under new addresses",
                                              fmt::join(answer->addresses, "+")));
  }
}

// An old address may have gone to another region. The URL means the one that most of its addresses answer
// for, and in a tie, the one whose servers know more of them.
Origin meant_by(const std::vector<Asked>& stripes) {
  std::map<Origin, std::pair<int, int>> support;
  Origin best;
  for (const auto& [stripe, addresses, answers] : stripes) {
    for (const Answer& answer : answers) {
      if (!answer) continue;
      const Origin origin = origin_of(*answer, stripe);
      auto& [servers, known] = support[origin];
      ++servers;
      for (const std::string& address : answer->addresses)
        known += std::ranges::count(addresses, address) != 0 ? 1 : 0;
      if (support[origin] > support[best]) best = origin;
    }
  }
  return best;
}

Error wrong_server(const mirror::Status& status, const Origin& meant) {
  const mirror::Report& report = status.numbers.report;
  return {Errc::refused,
          detail::text("the server there is mirror ", report.mirror, " of stripe ", report.stripe,
                       status.label.id != meant.first ? " of another region" : "")};
}

Answer unless_foreign(Answer answer, std::uint32_t stripe, const Origin& meant) {
  if (answer && origin_of(*answer, stripe) != meant) return wrong_server(*answer, meant);
  return answer;
}

// One mirror may have moved to another's old address, and must not pass for that one.
void put_in_order(Asked& asked, const Origin& meant) {
  std::vector<Answer>& answers = asked.answers;
  const auto number_at = [&](std::size_t place) {
    return answers[place]->numbers.report.mirror % mirror::kMirrors;
  };
  for (std::size_t place = 0; place < answers.size(); ++place) {
    while (answers[place] && number_at(place) != place) {
      const std::size_t own = number_at(place);
      if (answers[own] && number_at(own) == own &&
          (takes_part(answers[own]) || !takes_part(answers[place]))) {
        answers[place] = wrong_server(*answers[place], meant);
      } else {
        std::swap(answers[place], answers[own]);
        std::swap(asked.addresses[place], asked.addresses[own]);
      }
    }
  }
}

// The URL may be from before a mirror was moved.
void follow_moves(Asked& asked, const Origin& meant, const word::Secret& secret) {
  auto& [stripe, addresses, answers] = asked;
  for (Answer& answer : answers) answer = unless_foreign(std::move(answer), stripe, meant);
  if (addresses.size() != mirror::kMirrors) return;
  put_in_order(asked, meant);
  const auto guide = std::ranges::find_if(answers, takes_part);
  if (guide == answers.end()) return;
  for (std::size_t place = 0; place < addresses.size(); ++place) {
    const std::string& moved = (*guide)->addresses.at(place);
    if (takes_part(answers[place]) || std::ranges::count(addresses, moved) != 0) continue;
    Answer there = unless_foreign(ask(moved, secret), stripe, meant);
    if (!there || there->numbers.report.mirror != place) continue;
    addresses[place] = moved;
    answers[place] = std::move(there);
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

MirrorReports describe_all(const std::vector<Asked>& stripes) {
  MirrorReports mirrors;
  for (const Asked& asked : stripes) {
    for (std::uint32_t place = 0; place < asked.addresses.size(); ++place)
      mirrors.push_back(describe({asked.stripe, place, asked.addresses[place]}, asked.answers[place]));
    add_lags(std::span(mirrors).last(asked.answers.size()), asked.answers);
  }
  return mirrors;
}

Answer answer_in(const Result<machine::Listing>& listing, std::uint32_t stripe, mirror::Number number) {
  if (!listing) return listing.error();
  const machine::Listing::Entry* const entry = listing->find(stripe);
  if (entry != nullptr && entry->holding.mirror == number) return entry->status;
  return Error(Errc::not_found, "its machine does not hold it");
}

ClusterReport describe_survey(const machine::Survey& survey) {
  std::vector<Asked> stripes;
  for (const std::vector<std::string>& addresses : survey.atlas.all_addresses()) {
    Asked& asked = stripes.emplace_back(Asked{static_cast<std::uint32_t>(stripes.size()), addresses});
    for (const std::string& address : addresses)
      asked.answers.push_back(answer_in(survey.machines.at(address), asked.stripe, asked.answers.size()));
  }
  return {describe_all(stripes), describe_machines(survey)};
}

bool shows_machines(const machine::Listings::value_type& listed) {
  const Result<machine::Listing>& listing = listed.second;
  return listing && (listing->atlas.has_grown() || word::shares_addresses(listing->atlas.all_addresses()));
}

std::string cell(const std::optional<std::uint64_t>& number) {
  return number ? std::to_string(*number) : "-";
}

Json or_null(const std::optional<std::uint64_t>& number) { return number ? Json(*number) : Json(); }

}  // namespace

// A cluster with a port for each mirror is asked port by port, since its servers may be of an earlier
// release.
ClusterReport ask_mirrors(const RegionArguments& region) {
  if (!word::is_remote(region.path)) return {};
  const word::StripeAddresses url = word::parse_url(region.path);
  const bool names_mirrors = region.path.find('+') != std::string::npos;
  if (!names_mirrors && url.size() > 1) return {};
  const word::Secret secret = word::read_secret(region.options.secret_file);
  const bool is_by_port = names_mirrors && !word::shares_addresses(url);
  std::future<std::vector<Asked>> by_port =
      std::async(is_by_port ? std::launch::async : std::launch::deferred, ask_all, region.path, secret);

  constexpr auto kMeasure = machine::RemoteMachine::Measure::no;
  machine::Listings first;
  add_listings(first, is_by_port ? url.front() : word::distinct_addresses(url), secret, kMeasure);
  if (std::ranges::any_of(first, shows_machines)) {
    const auto survey =
        detail::attempt([&] { return machine::survey(region.path, secret, kMeasure, first); });
    if (survey) return describe_survey(*survey);
  }
  if (!names_mirrors) return {};

  std::vector<Asked> stripes = by_port.get();
  const Origin meant = meant_by(stripes);
  if (!is_confirmed(stripes, meant)) std::ranges::for_each(stripes, discard_answers);
  for (Asked& asked : stripes) follow_moves(asked, meant, secret);
  return {describe_all(stripes)};
}

std::uint64_t region_of_mirror(const std::string& address, const word::Secret& secret) {
  return ask(address, secret).value().label.id;
}

std::string url_after_moves(const std::string& url, std::uint64_t region, const word::Secret& secret) {
  MirrorReports mirrors;
  for (Asked& asked : ask_all(url, secret)) {
    follow_moves(asked, {region, 0}, secret);
    for (const std::string& address : asked.addresses)
      mirrors.push_back({.stripe = asked.stripe, .address = address});
  }
  return url_of(mirrors);
}

std::string url_of(const MirrorReports& mirrors) {
  word::StripeAddresses stripes(mirrors.empty() ? 0 : mirrors.back().stripe + 1);
  for (const MirrorReport& mirror : mirrors) stripes[mirror.stripe].push_back(mirror.address);
  return word::url_of(stripes);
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

MirrorReports first_and_troubled(const MirrorReports& mirrors) {
  std::vector<bool> in_order = stripes_in_service(mirrors);
  for (const MirrorReport& mirror : mirrors) {
    if (mirror.stripe == 0 || !mirror.note.empty() || (!mirror.serving && mirror.role != "follower"))
      in_order[mirror.stripe] = false;
  }
  MirrorReports kept = mirrors;
  std::erase_if(kept, [&](const MirrorReport& mirror) { return in_order[mirror.stripe]; });
  return kept;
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
