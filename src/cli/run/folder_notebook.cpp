#include "cli/run/folder_notebook.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <future>

#include "platform/fail.hpp"
#include "platform/folder.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"
#include "platform/threads.hpp"

namespace fablock::cli {

using namespace detail;
namespace fs = std::filesystem;

namespace {

// Nothing can kill a write to a frozen file system. In a thread it would keep this process from ending.
void replace_in_child(const fs::path& file, const std::string& contents) {
  const std::vector<fs::path> folders = folders_above(file);
  const std::string draft = fmt::format("{}.{:x}", file.string(), system_platform().random());
  run_in_child(ChildFiles::none, [&] {
    for (const fs::path& folder : folders) syscall(SYS_mkdirat, AT_FDCWD, folder.c_str(), ACCESSPERMS);
    const long opened =
        syscall(SYS_openat, AT_FDCWD, draft.c_str(), O_WRONLY | O_CREAT | O_EXCL, DEFFILEMODE);
    if (syscall(SYS_write, opened, contents.data(), contents.size()) == std::ssize(contents))
      syscall(SYS_renameat2, AT_FDCWD, draft.c_str(), AT_FDCWD, file.c_str(), 0);
    syscall(SYS_unlinkat, AT_FDCWD, draft.c_str(), 0);
  });
}

}  // namespace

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
  constexpr std::chrono::milliseconds kPatience{250};
  if (path_.empty()) return;
  std::string lines = fmt::format("{}\n", clock());
  for (const auto& [seat, one] : sightings)
    lines += fmt::format("{} {} {} {}\n", seat, one.life, one.count, one.since.time_since_epoch().count());
  const auto writing =
      std::make_shared<std::packaged_task<void()>>([file = path_, lines] { replace_in_child(file, lines); });
  const std::future<void> written = writing->get_future();
  if (attempt([&] { start_system_thread("fablock-notes", [writing] { (*writing)(); }).detach(); }))
    written.wait_for(kPatience);
}

}  // namespace fablock::cli
