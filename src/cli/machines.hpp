// The machines of a cluster in which one address serves several stripes, or to which machines have been
// added.
#pragma once

#include "cli/output.hpp"
#include "server/machine/survey.hpp"

namespace fablock::cli {

struct MachineReport {
  std::string address;
  std::optional<std::uint64_t> free_bytes{};  // Empty if it does not answer.
  // Stripes. If it does not answer, the mirrors are those that it should have.
  std::vector<std::uint32_t> mirrors{}, leads{}, listeners{};
  std::string note{};
};

using MachineReports = std::vector<MachineReport>;

MachineReports describe_machines(const detail::server::machine::Survey& survey);

std::vector<std::string> draw(const MachineReports& machines);
Json to_json(const MachineReports& machines);

}  // namespace fablock::cli
