// The region that `fablock restore --to` makes.
#pragma once

#include "cli/command.hpp"
#include "restore/restore.hpp"

namespace fablock::cli {

// Whatever is 0 or empty stays as it is in the source.
struct NewRegion {
  std::string path;
  std::uint32_t peers = 0, domains = 0, stripes = 0, mirrors = 0;
  std::uint64_t size = 0;
  std::string fabric;
  std::vector<std::string> hosts;
  // There is no gain to measure. It is off because it destroys the device's table. Turn it on to go back to a
  // backup. See journal/reshaping.md.
  bool replaces_a_device = false;
};

void add_new_region(CLI::App& command, NewRegion& wanted);

// Fails for what can be seen to be wrong before the source is read.
void check_new_region(const NewRegion& wanted);

// `restored` shows the source's table as a restore leaves it. These two copy that table into the new shape. A
// file is then a backup, which needs a restore of its own, and a device is in service. `hosts` are the
// source's.
void write_new_file(const NewRegion& wanted, detail::Pool& restored, const std::vector<std::string>& hosts);
detail::Restored write_new_device(const NewRegion& wanted, detail::Pool& restored,
                                  const std::vector<std::string>& hosts,
                                  const detail::RestoreOptions& options);

}  // namespace fablock::cli
