// What the mirrors of a served region say about themselves. It needs no stripe to be in service.
#pragma once

#include <optional>

#include "cli/command.hpp"
#include "cli/machines.hpp"
#include "cli/output.hpp"
#include "wire/secret.hpp"

namespace fablock::cli {

struct MirrorReport {
  std::uint32_t stripe = 0;
  std::uint32_t mirror = 0;
  std::string address;
  // "leader", "follower", "candidate", "copying", "starting", "stopped" or "unreachable".
  std::string role = "unreachable";
  bool serving = false;
  std::uint64_t term = 0;
  std::optional<std::uint64_t> applied{};
  std::optional<std::uint64_t> lag{};  // Entries that it has yet to store.
  std::uint64_t copied_bytes = 0;
  std::string note{};
  std::string version = "-";

  bool reachable() const { return applied.has_value(); }
};

using MirrorReports = std::vector<MirrorReport>;

struct ClusterReport {
  MirrorReports mirrors;
  MachineReports machines{};  // Empty if each address is that of one mirror.
};

// Asks them all at once. Empty if the region is not mirrored.
ClusterReport ask_mirrors(const RegionArguments& region);

// The id of the region that the mirror at this address serves.
std::uint64_t region_of_mirror(const std::string& address, const detail::word::Secret& secret);
// The URL with the present address of each of that region's mirrors that has moved.
std::string url_after_moves(const std::string& url, std::uint64_t region, const detail::word::Secret& secret);
// The URL with the addresses of those reports.
std::string url_of(const MirrorReports& mirrors);

// For each stripe, whether one of its mirrors serves it.
std::vector<bool> stripes_in_service(const MirrorReports& mirrors);

// A table. If it would have more than `limit` rows, the mirrors that need attention come first.
std::vector<std::string> draw(const MirrorReports& mirrors, std::size_t limit);
// Without the stripes after the first whose mirrors are all in order.
MirrorReports first_and_troubled(const MirrorReports& mirrors);
Json to_json(const MirrorReports& mirrors);

}  // namespace fablock::cli
