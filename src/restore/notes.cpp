#include "restore/notes.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "fabric/locate.hpp"
#include "platform/descriptor.hpp"
#include "platform/folder.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSuffix = ".fablock-restores";

struct Note {
  std::uint64_t table_id = 0;
  Floors floors{};
  std::uint64_t inode = 0;
  std::uint64_t checksum = 0;

  std::uint64_t sum() const {
    const std::array words{table_id, floors.epoch, floors.position, inode};
    return hash(std::span(words));
  }
};

// A note that a restore has made is original only once a region has been used beside it. Until then it names
// its inode with every bit flipped, and earlier releases take it for a copy.
enum class Standing : std::uint8_t { copy, staged, original };

struct Found {
  Note note;
  Standing standing = Standing::copy;
};

fs::path region_of(fs::path note) { return note.replace_extension(); }

Floors floors_beside(const fs::path& note, const FileAccess& asker) {
  const RestoredTo floors = restores_at(region_of(note), asker).floors;
  return {floors.epoch, floors.position};
}

Standing standing_at(const fs::path& note, const FileAccess& asker) {
  return restores_at(region_of(note), asker).used ? Standing::original : Standing::staged;
}

// A damaged note is as good as none, and so is a stranger's.
std::optional<Found> read_note(const fs::path& path, const FileAccess& asker) {
  const Result<Descriptor> file = attempt([&] { return asker.open_companion(path, O_RDONLY); });
  Note note;
  if (!file || read(file->get(), &note, sizeof note) != sizeof note || note.checksum != note.sum()) return {};
  const std::uint64_t inode = identity_of(file->get());
  if (note.inode != ~inode) return Found{note, note.inode == inode ? Standing::original : Standing::copy};
  return Found{note, standing_at(path, asker)};
}

bool sync_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return opened && fsync(opened.get()) == 0;
}

// Each version gets a new inode, so an older one that is written over it is known for a copy.
bool write_note(const fs::path& path, Note note, Standing standing) {
  std::string fresh = path.string() + ".XXXXXX";
  const Descriptor file(mkostemp(fresh.data(), O_CLOEXEC));
  if (!file) return false;
  FileAccess(region_of(path)).give_to(file.get());
  const std::uint64_t inode = identity_of(file.get());
  note.inode = standing == Standing::copy ? 0 : standing == Standing::staged ? ~inode : inode;
  note.checksum = note.sum();
  if (write(file.get(), &note, sizeof note) == sizeof note && fsync(file.get()) == 0 &&
      rename(fresh.c_str(), path.c_str()) == 0) {
    return sync_folder(path.parent_path());
  }
  unlink(fresh.c_str());
  return false;
}

void raise_note(const fs::path& path, const FileAccess& asker, const Floors& floors, NoteFiles::Vouch vouch) {
  const std::optional<Found> found = read_note(path, asker);
  if (!found) return;
  const Standing standing = vouch == NoteFiles::Vouch::yes ? found->standing : Standing::copy;
  if (!write_note(path, {found->note.table_id, found->note.floors.raised_to(floors)}, standing))
    fail(Errc::system, "cannot replace ", path.string(),
         ", which later restores would trust: free some space, run this as its owner, or delete it");
}

fs::path in_state_folder(const std::string& name) {
  const fs::path folder = state_folder();
  return folder.empty() ? folder : folder / name;
}

// What this user's last restore did. Somebody else may have gone higher since, so it is only a lower bound.
fs::path own_note(std::uint64_t table_id) { return in_state_folder(text("restores-", std::hex, table_id)); }

}  // namespace

NoteFiles::NoteFiles(const std::string& region, Vouch vouch) : vouch_(vouch) {
  std::error_code unknown;
  if (region.starts_with("tcp://") || fs::is_character_file(region, unknown)) return;
  file_ = fs::weakly_canonical(fs::absolute(region, unknown), unknown);
  if (!file_.empty()) beside_ = fs::path(file_) += kSuffix;
  access_ = FileAccess(file_);
}

NoteFiles::~NoteFiles() = default;

std::vector<fs::path> NoteFiles::search() const {
  std::set<fs::path> notes{beside_};
  for (const fs::path& file : files_in(file_.parent_path())) {
    if (file.extension() == kSuffix) notes.insert(file);
  }
  std::error_code no_link;
  for (const fs::path& link : files_in(in_state_folder("regions")))
    notes.insert(fs::read_symlink(link, no_link));
  return {notes.begin(), notes.end()};
}

std::vector<std::string> NoteFiles::folders() const {
  std::set<std::string> folders;
  for (const fs::path& note : search()) folders.insert(note.parent_path());
  return {folders.begin(), folders.end()};
}

std::vector<fs::path> NoteFiles::originals(std::uint64_t table_id) const {
  std::vector<fs::path> paths = search();
  std::erase_if(paths, [&](const fs::path& path) {
    const std::optional<Found> found = read_note(path, access_);
    return !found || found->standing == Standing::copy || found->note.table_id != table_id;
  });
  return paths;
}

std::optional<Floors> NoteFiles::left_beside() const {
  const std::optional<Found> found = read_note(beside_, access_);
  return found ? std::optional(found->note.floors.raised_to(floors_beside(beside_, access_))) : std::nullopt;
}

// Servers may be on other machines, where their restores reach no note here. A lone server raises the note
// beside its own file, and mirrors raise none.
bool NoteFiles::may_vouch(const fs::path& note) const {
  const RestoresAt here = restores_at(file_, access_);
  return here.source == BackupSource::path ||
         (here.source == BackupSource::lone_servers && here.served && note == beside_);
}

Recalled NoteFiles::recall(std::uint64_t table_id) const {
  Recalled recalled{.floors =
                        left_beside().value_or(beside_.empty() ? Floors{} : floors_beside(beside_, access_))};
  const fs::path own = own_note(table_id);
  std::vector<fs::path> paths = search();
  paths.push_back(own);
  for (const fs::path& path : paths) {
    const std::optional<Found> found = read_note(path, access_);
    if (!found || found->note.table_id != table_id) continue;
    recalled.floors = recalled.floors.raised_to(found->note.floors);
    if (path == own) continue;
    recalled.floors = recalled.floors.raised_to(floors_beside(path, access_));
    // Where copies are only restored, nothing tells of the restores that are made where they are used.
    const bool staged = restores_at(region_of(path), access_).staged;
    if (found->standing == Standing::original && !staged && !file_.empty() && vouch_ == Vouch::yes &&
        may_vouch(path))
      recalled.complete = true;
  }
  return recalled;
}

void NoteFiles::keep(std::uint64_t table_id, const Floors& floors) const {
  const std::vector<fs::path> paths = originals(table_id);
  for (const fs::path& path : paths) raise_note(path, access_, floors, vouch_);
  if (std::ranges::count(paths, beside_) == 0) {
    const std::optional<Found> other = read_note(beside_, access_);
    if (other && other->note.table_id != table_id) outdate(other->note.table_id);
    if (!beside_.empty())
      write_note(beside_, {table_id, floors},
                 vouch_ == Vouch::yes ? standing_at(beside_, access_) : Standing::copy);
  }
  // Its mark may have been deleted, and the one that this restore leaves must not look like that of a use.
  if (const std::optional<Found> own = read_note(beside_, access_); own && own->standing == Standing::staged)
    note_staged_at(file_);
  if (!file_.empty()) note_restore_in(file_, table_id, {floors.epoch, floors.position});
  link();
  if (const fs::path own = own_note(table_id); !own.empty()) {
    std::error_code optional;
    fs::create_directories(own.parent_path(), optional);
    write_note(own, {table_id, floors}, Standing::copy);
  }
}

void NoteFiles::outdate(std::uint64_t table_id) const {
  const std::optional<Found> beside = read_note(beside_, access_);
  for (const std::uint64_t id : {table_id, beside ? beside->note.table_id : table_id}) {
    for (const fs::path& path : originals(id)) raise_note(path, access_, {}, Vouch::no);
  }
}

void NoteFiles::begin(std::uint64_t table_id, const Floors& floors) const {
  if (!beside_.empty())
    write_note(beside_, {table_id, floors}, vouch_ == Vouch::yes ? Standing::original : Standing::copy);
}

void NoteFiles::link() const {
  const fs::path folder = in_state_folder("regions");
  if (beside_.empty() || folder.empty()) return;
  std::error_code optional;
  fs::create_directories(folder, optional);
  for (const fs::path& link : files_in(folder)) {
    if (fs::status(link, optional).type() == fs::file_type::not_found) fs::remove(link, optional);
  }
  fs::create_symlink(beside_, folder / text(std::hex, hash(std::span(beside_.native()))), optional);
}

}  // namespace fablock::detail
