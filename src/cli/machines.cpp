#include "cli/machines.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace fablock::cli {
namespace {

namespace machine = detail::server::machine;

void add_holdings(MachineReport& report, const machine::Listing& listing) {
  report.free_bytes = listing.free_bytes;
  for (const auto& [holding, status, stored_bytes, load] : listing.mirrors) {
    (holding.listens ? report.listeners : report.mirrors).push_back(holding.stripe);
    if (status.numbers.serving != 0) report.leads.push_back(holding.stripe);
    if (holding.listens)
      report.note +=
          fmt::format("{}stripe {}: {}", report.note.empty() ? "" : "; ", holding.stripe, status.note);
  }
}

std::string list_of(const std::vector<std::uint32_t>& stripes) {
  return stripes.empty() ? "-" : fmt::format("{}", fmt::join(stripes, ","));
}

}  // namespace

MachineReports describe_machines(const machine::Survey& survey) {
  MachineReports reports;
  for (const auto& [address, listing] : survey.machines) {
    const bool is_another_port =
        listing && listing->address != address && survey.machines.contains(listing->address);
    if (is_another_port) continue;
    MachineReport& report = reports.emplace_back(MachineReport{address});
    if (listing) {
      add_holdings(report, *listing);
      continue;
    }
    report.note = listing.error().what();
    for (std::uint32_t stripe = 0; stripe < survey.atlas.stripes.size(); ++stripe) {
      if (std::ranges::count(survey.atlas.addresses(stripe), address) != 0) report.mirrors.push_back(stripe);
    }
  }
  return reports;
}

std::vector<std::string> draw(const MachineReports& machines) {
  std::vector<Cells> rows{{"MACHINE", "FREE", "MIRRORS", "LEADS", ""}};
  for (const MachineReport& one : machines) {
    rows.push_back({printable(one.address), one.free_bytes ? human_bytes(*one.free_bytes) : "-",
                    list_of(one.mirrors), list_of(one.leads), printable(one.note)});
  }
  return align(rows);
}

Json to_json(const MachineReports& machines) {
  Json json = Json::array();
  for (const MachineReport& one : machines) {
    json.push_back({{"address", one.address},
                    {"up", one.free_bytes.has_value()},
                    {"free_bytes", one.free_bytes ? Json(*one.free_bytes) : Json()},
                    {"mirrors", one.mirrors},
                    {"leads", one.leads},
                    {"listeners", one.listeners},
                    {"note", one.note}});
  }
  return json;
}

}  // namespace fablock::cli
