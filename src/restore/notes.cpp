#include "restore/notes.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "platform/descriptor.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

// The table's id, the two floors, and their checksum.
using Note = std::array<std::uint64_t, 4>;

std::uint64_t checksum(const Note& note) { return hash(std::span(note).first<3>()); }

bool sync_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return opened.get() >= 0 && fsync(opened.get()) == 0;
}

bool replace(const fs::path& path, const Note& note) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  std::string fresh = path.string() + ".XXXXXX";
  const Descriptor file(mkostemp(fresh.data(), O_CLOEXEC));
  if (file.get() < 0) return false;
  if (write(file.get(), note.data(), sizeof(note)) == sizeof(note) && fsync(file.get()) == 0 &&
      rename(fresh.c_str(), path.c_str()) == 0) {
    return sync_folder(path.parent_path());
  }
  unlink(fresh.c_str());
  return false;
}

}  // namespace

fs::path state_folder() {
  if (const char* state = secure_getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "fablock";
  const char* home = secure_getenv("HOME");
  return home != nullptr && *home != '\0' ? fs::path(home) / ".local/state/fablock" : fs::path();
}

std::vector<fs::path> NoteFiles::places(std::uint64_t table_id) const {
  std::vector<fs::path> paths;
  if (region_path_) paths.push_back(fs::weakly_canonical(fs::absolute(*region_path_)) += ".fablock-restores");
  if (const fs::path folder = state_folder(); !folder.empty())
    paths.push_back(folder / text("restores-", std::hex, table_id));
  return paths;
}

Floors NoteFiles::recall(std::uint64_t table_id) {
  Floors floors;
  for (const fs::path& path : places(table_id)) {
    std::ifstream file(path, std::ios::binary);
    if (!file) continue;
    Note note{};
    if (!file.read(reinterpret_cast<char*>(note.data()), sizeof(note)) || note[3] != checksum(note)) {
      fail(Errc::corrupt, path.string(),
           " is damaged: remove it, and give the highest epoch that was granted as --above");
    }
    if (note[0] == table_id) floors = floors.raised_to({note[1], note[2]});
  }
  return floors;
}

bool NoteFiles::keep(std::uint64_t table_id, const Floors& floors) {
  Note note{table_id, floors.epoch, floors.position};
  note[3] = checksum(note);
  bool kept = false;
  for (const fs::path& path : places(table_id)) kept = replace(path, note) || kept;
  return kept;
}

}  // namespace fablock::detail
