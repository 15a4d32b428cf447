// How a machine with no file, or one that joins, learns from the others what it is to hold.
#include "fabric/file/boot_stamp.hpp"
#include "server/io/stripe_file.hpp"
#include "server/machine/claims.hpp"
#include "server/machine/survey.hpp"
#include "server/mirror/blank_file.hpp"

namespace fablock::detail::server::mirror {
namespace {

using namespace std::chrono_literals;
using machine::Assignment;
using machine::Atlas;
using machine::Claims;
using machine::Listing;

// What the others have said.
struct Hearsay {
  std::vector<Listing> answers;
  std::string troubles;
};

// A server of an earlier release has no listing, and speaks only for its own stripe.
Listing listing_of(const Status& status, Atlas atlas) {
  const Report& report = status.numbers.report;
  if (report.stripe < atlas.stripes.size()) atlas.merge(status);
  return {"", status.label, status.table_id, 0, {{{report.stripe, report.mirror}, status}}, std::move(atlas)};
}

// Until the cluster has grown, each of its servers must be what the URL says.
void require_as_named(const Listing& listing, const std::string& address, const Assignment& first) {
  const auto number = std::ranges::find(first.addresses, address) - first.addresses.begin();
  if (number == kNobody || listing.atlas.has_grown() || listing.mirrors.empty()) return;
  const Listing::Entry* const found = listing.find(first.holding.stripe);
  if (found != nullptr && found->holding.mirror == number) return;
  const machine::Holding& other = (found != nullptr ? *found : listing.mirrors.front()).holding;
  fail(Errc::refused, "the server at ", address, " is mirror ", other.mirror, " of stripe ", other.stripe);
}

Hearsay ask_others(const Place& place, const Claims& claims, const word::Secret& secret) {
  const word::StripeAddresses url = word::parse_url(place.cluster);
  const bool asks_all = place.joins || word::shares_addresses(url);
  std::vector<std::string> others =
      asks_all ? word::distinct_addresses(url) : url.at(claims.mirrors.begin()->first);
  std::erase_if(others, [&](const std::string& address) { return claims.has_door(address); });
  machine::Listings listings;
  add_listings(listings, others, secret, machine::RemoteMachine::Measure::no);
  Hearsay heard;
  for (const std::string& address : others) {
    const Result<> answered = attempt([&] {
      const Result<Listing>& listed = listings.at(address);
      const Listing listing = listed.is(Errc::refused) && !place.joins
                                  ? listing_of(Status::ask(address, secret, 1s), claims.atlas)
                                  : listed.value();
      if (!place.joins) require_as_named(listing, address, claims.mirrors.begin()->second);
      heard.answers.push_back(listing);
    });
    if (!answered) heard.troubles += text("; ", answered.error().what());
  }
  return heard;
}

// The unit of a machine that a mirror has left may start again after the file was taken away. That must not
// pass for a move back, which would stop a sound mirror. One that was moved by hand may be moved back by
// hand, once its heir has stopped.
bool has_heir(const word::ServerOptions& options, const Assignment& claim, const machine::Whereabouts& heir,
              const Label& label) {
  if (heir.address == claim.address() || heir.moves == 0) return false;
  if (heir.placed) return true;
  if (options.moved || region_served_at(options.region) != label.id) return false;
  return machine::serves(heir.address, claim.holding, label.id, options.secret());
}

machine::Roster first_roster(const word::ServerOptions& options, const Place& place, const Hearsay& heard) {
  const Label& label = heard.answers.front().label;
  const Claims claims(place, options.listen, label.spec.stripes);
  machine::Roster roster;
  for (const Listing& listing : heard.answers) roster.atlas.merge(listing.atlas);
  for (std::uint32_t stripe = 0; stripe < roster.atlas.stripes.size(); ++stripe) {
    const auto& whereabouts = roster.atlas.stripes[stripe];
    for (Number number = 0; number < kMirrors; ++number) {
      if ((place.joins || whereabouts[number].placed) && claims.has_door(whereabouts[number].address))
        roster.held[stripe] = {{stripe, number}, roster.atlas.addresses(stripe)};
    }
    if (const auto claim = claims.mirrors.find(stripe); claim != claims.mirrors.end())
      roster.left[stripe] =
          has_heir(options, claim->second, whereabouts[claim->second.holding.mirror], label);
  }
  if (place.joins) {
    roster.atlas.set_member(claims.doors.front().address, true);
    roster.left.set();  // It may be one of the first machines, and be given its first command again.
    return roster;
  }
  if (roster.left.count() == claims.mirrors.size() && (place.stripe || !roster.atlas.has_grown())) {
    const machine::Holding& holding = claims.mirrors.begin()->second.holding;
    fail(Errc::invalid_argument, options.region, " was the file of mirror ", holding.mirror,
         ", and the server at ", roster.atlas.addresses(holding.stripe)[holding.mirror],
         " has replaced it. To take the number back, stop that server first, or give --moved");
  }
  return roster;
}

bool has_roster(const std::string& path) {
  const Medium file(path);
  return machine::Roster::load(file, read_ready_label(file)).has_value();
}

void make_file(const word::ServerOptions& options, const Place& place, const Hearsay& heard) {
  const Label& label = heard.answers.front().label;
  machine::Roster roster = first_roster(options, place, heard);
  if (needs_filling(options.region)) {
    const bool keeps_roster = !place.stripe && (roster.atlas.has_grown() || roster.left.any());
    const std::uint64_t table_id = std::ranges::max(heard.answers, {}, &Listing::table_id).table_id;
    return create_blank_file(options, label, table_id, [&](Disk& disk) {
      if (keeps_roster) roster.save(disk, label);
    });
  }
  if (read_ready_label(Medium(options.region)).id != label.id) {
    fail(Errc::bad_region, options.region, " holds another region than ", place.cluster,
         ". A machine that joins needs no file");
  }
  StripeFile file(options.region, 0, options.moved, options.log_bytes, options.busy_columns_in);
  roster.save(file.disk(), label);
}

}  // namespace

bool await_file(const word::ServerOptions& options, const Place& place,
                const std::function<bool()>& give_up) {
  const Claims claims(place, options.listen, std::nullopt);
  const word::Secret secret = options.secret();
  for (std::string said; needs_filling(options.region) || (place.joins && !has_roster(options.region));) {
    const Hearsay heard = ask_others(place, claims, secret);
    const auto agrees = [&](const Listing& it) { return it.label.id == heard.answers.front().label.id; };
    if (!heard.answers.empty() && std::ranges::all_of(heard.answers, agrees)) {
      make_file(options, place, heard);
      return true;
    }
    std::string news =
        place.joins ? "it waits to join " + place.cluster
                    : options.region + " holds no region, so it waits to be filled from another mirror";
    news += heard.troubles;
    if (!heard.answers.empty()) news += "; the other two hold different regions, or only one has a backup";
    if (news != std::exchange(said, news)) options.report(news);
    if (give_up()) return false;
  }
  return true;
}

}  // namespace fablock::detail::server::mirror
