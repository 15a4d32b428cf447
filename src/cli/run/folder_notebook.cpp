#include "cli/run/folder_notebook.hpp"

#include <fmt/core.h>

#include <fstream>

#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::cli {

using namespace detail;
namespace fs = std::filesystem;

FolderNotebook::FolderNotebook(const Member& member) : Notebook(member) {
  if (const fs::path folder = state_folder(); !folder.empty())
    path_ = folder / fmt::format("{:016x}.{}.beats", member.layout.salt(), member.platform.host_name());
}

void FolderNotebook::recall(Sightings& sightings) const {
  const Sightings own = read_folder();
  Notebook::recall(sightings);
  for (auto& [seat, seen] : sightings) {
    if (const auto known = own.find(seat); known != own.end() && known->second.is_of_same_beat(seen)) {
      seen.since = std::min(seen.since, known->second.since);
      seen.foreign = false;
    }
  }
}

void FolderNotebook::keep(const Sightings& sightings, Time until) const {
  write_folder(sightings);
  Notebook::keep(sightings, until);
}

Sightings FolderNotebook::read_folder() const {
  std::ifstream file(path_);
  Sightings sightings;
  if (std::uint64_t name = 0; !(file >> name) || name != clock()) return sightings;
  Seat seat = 0;
  Duration::rep since = 0;
  for (Sighting one; file >> seat >> one.life >> one.count >> since && file.get() == '\n';)
    sightings[seat] = {one.life, one.count, Time(Duration(since))};
  return sightings;
}

void FolderNotebook::write_folder(const Sightings& sightings) const {
  if (path_.empty()) return;
  std::error_code ignored;
  fs::create_directories(path_.parent_path(), ignored);
  const fs::path draft = fmt::format("{}.{:x}", path_.string(), system_platform().random());
  std::ofstream file(draft);
  file << clock() << '\n';
  for (const auto& [seat, one] : sightings)
    file << fmt::format("{} {} {} {}\n", seat, one.life, one.count, one.since.time_since_epoch().count());
  file.close();
  if (file) fs::rename(draft, path_, ignored);
  fs::remove(draft, ignored);
}

}  // namespace fablock::cli
