#include "server/machine/survey.hpp"

#include <future>

namespace fablock::detail::server::machine {
namespace {

// Null if none has answered.
const Listing* of_commonest_region(const Listings& listings) {
  std::map<std::uint64_t, int> answers;
  const Listing* best = nullptr;
  for (const auto& [address, listing] : listings) {
    if (!listing) continue;
    const int count = ++answers[listing->label.id];
    if (best == nullptr || count > answers[best->label.id]) best = &*listing;
  }
  return best;
}

void merge_listings(Survey& survey) {
  for (auto& [address, listing] : survey.machines) {
    if (listing && listing->label.id != survey.label.id)
      listing = Error(Errc::refused, text("the server at ", address, " is one of another region"));
    if (listing) survey.atlas.merge(listing->atlas);
  }
}

void require_witnesses(const Survey& survey, const std::vector<std::string>& named) {
  const std::vector<std::string> known = survey.atlas.machines_ever();
  const auto is_witness = [&](const std::string& address) {
    return survey.machines.at(address) || std::ranges::binary_search(known, address);
  };
  if (2 * std::ranges::count_if(named, is_witness) > std::ssize(named)) return;
  fail(Errc::refused,
       "most of the URL's addresses are unknown to the servers that answer, which are those of ",
       word::url_of({survey.atlas.all_addresses().front()}));
}

}  // namespace

void add_listings(Listings& listings, const std::vector<std::string>& addresses, const word::Secret& secret,
                  RemoteMachine::Measure measure) {
  std::map<std::string, std::future<Result<Listing>>> awaited;
  for (const std::string& address : addresses) {
    if (listings.contains(address)) continue;
    awaited[address] = std::async(std::launch::async, [&] {
      return attempt([&] { return RemoteMachine(address, secret).list(std::chrono::seconds(1), measure); });
    });
  }
  for (auto& [address, answer] : awaited) listings.emplace(address, answer.get());
}

mirror::Status ask_mirror(const std::string& address, std::uint32_t stripe, const word::Secret& secret) {
  constexpr std::chrono::seconds kPatience{1};
  mirror::Status first = mirror::Status::ask(address, secret, kPatience);
  if (first.numbers.report.stripe == stripe) return first;
  const Result<Listing> listing =
      attempt([&] { return RemoteMachine(address, secret).list(kPatience, RemoteMachine::Measure::no); });
  return listing && listing->find(stripe) != nullptr ? listing->find(stripe)->status : first;
}

bool serves(const std::string& address, const Holding& mirror, std::uint64_t region,
            const word::Secret& secret) {
  const Result<mirror::Status> status = attempt([&] { return ask_mirror(address, mirror.stripe, secret); });
  if (!status || status->label.id != region) return false;
  const mirror::Report& report = status->numbers.report;
  return report.stripe == mirror.stripe && report.mirror == mirror.mirror &&
         report.standing != mirror::Standing::stopped;
}

Survey survey(const std::string& url, const word::Secret& secret, RemoteMachine::Measure measure,
              Listings known) {
  if (!word::is_remote(url)) fail(Errc::invalid_argument, "a cluster is named by a tcp:// URL, not by ", url);
  const std::vector<std::string> named = word::distinct_addresses(word::parse_url(url));
  Survey found{{}, {}, std::move(known)};
  add_listings(found.machines, named, secret, measure);
  const Listing* const meant = of_commonest_region(found.machines);
  found.label = (meant != nullptr ? *meant : found.machines.at(named.front()).value()).label;
  merge_listings(found);
  require_witnesses(found, named);
  for (std::size_t asked = 0; std::exchange(asked, found.machines.size()) != found.machines.size();) {
    add_listings(found.machines, found.atlas.machines(), secret, measure);
    merge_listings(found);
  }
  const std::vector<std::string> machines = found.atlas.machines();
  std::erase_if(found.machines,
                [&](const auto& it) { return !std::ranges::binary_search(machines, it.first); });
  return found;
}

}  // namespace fablock::detail::server::machine
