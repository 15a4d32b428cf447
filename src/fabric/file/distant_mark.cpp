#include "fabric/file/distant_mark.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <fstream>
#include <map>

#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

// After its page a distant mark has, as text, its Subject.
constexpr off_t kSubjectAt = kMarkBytes;
// One of them may only have been set aside, or come back with a snapshot.
constexpr std::size_t kForerunnersKept = 4;
// A file whose folder has been moved looks deleted, until it is used again.
constexpr std::size_t kVanishedFilesKept = 32;
constexpr std::string_view kMarkSuffix = ".fablock-mark", kStripeSuffix = ".stripe";

// The path, or the nearest folder above it that is not known to be missing.
fs::path nearest_existing(fs::path path) {
  while (path.has_relative_path() && access(path.c_str(), F_OK) != 0 && errno == ENOENT)
    path = path.parent_path();
  return path;
}

// 0 if that cannot be told.
dev_t device_at(const fs::path& path) {
  struct stat found {};
  return stat(nearest_existing(path).c_str(), &found) == 0 ? found.st_dev : 0;
}

// What a mark is about.
struct Subject {
  dev_t device = 0;
  std::string beside{};
  std::uint64_t site = 0;  // Tells apart the machines and containers that have this path.

  bool operator==(const Subject&) const = default;

  // A region whose disk is not mounted here and now may come back, and that is when its mark is needed.
  bool is_deleted() const {
    return access(beside.c_str(), F_OK) != 0 && errno == ENOENT && device_at(beside) == device &&
           access(beside.substr(0, beside.rfind(kMarkSuffix)).c_str(), F_OK) != 0;
  }
};

Subject subject_at(const std::string& beside) {
  const std::string host = system_platform().host_name();
  const fs::path above = fs::path(beside).parent_path().parent_path();
  return {device_at(beside), beside, hash(std::span(host), identity_of(above))};
}

std::optional<Subject> subject_of(const fs::path& mark) {
  std::ifstream file(mark);
  Subject subject;
  file.seekg(kSubjectAt) >> subject.device >> std::ws;
  if (!std::getline(file, subject.beside, '\0')) return std::nullopt;
  file >> subject.site;
  return subject;
}

// Deletes the marks of deleted regions, and those of all but the last few that `next` has replaced. Where the
// marks follow their files, the last few of either kind stay.
void clear_away(const fs::path& folder, const Subject& next, bool follow_files) {
  std::error_code another_was_first;
  std::multimap<fs::file_time_type, fs::path> forerunners;
  for (const fs::directory_entry& mark : fs::directory_iterator(folder)) {
    const std::optional<Subject> subject =
        mark.is_regular_file(another_was_first) ? subject_of(mark) : std::nullopt;
    const bool deleted = subject && subject->is_deleted();
    if (subject == next || (deleted && follow_files)) {
      forerunners.emplace(mark.last_write_time(another_was_first), mark);
    } else if (deleted) {
      fs::remove(mark, another_was_first);
    }
  }
  while (forerunners.size() > (follow_files ? kVanishedFilesKept : kForerunnersKept))
    fs::remove(forerunners.extract(forerunners.begin()).mapped(), another_was_first);
}

const char* folder_name(DistantMark::Of subject) {
  using enum DistantMark::Of;
  return subject == place ? "marks" : subject == path ? "marks/paths" : "files";
}

std::optional<std::uint32_t> stripe_of(const fs::path& beside) {
  const std::string suffix = beside.extension();
  if (!suffix.starts_with(kStripeSuffix)) return std::nullopt;
  return static_cast<std::uint32_t>(std::strtoul(&suffix[kStripeSuffix.size()], nullptr, 10));
}

}  // namespace

SecondMark second_mark_of(const Medium& medium) {
  if (euidaccess(medium.absolute_path().c_str(), W_OK) != 0) return SecondMark::unknown;
  const fs::path folder = state_folder();
  if (folder.empty()) return SecondMark::not_kept;
  const fs::path marks = nearest_existing(fs::absolute(folder) / "marks");
  if (euidaccess((marks / "").c_str(), W_OK | X_OK) != 0) return SecondMark::not_kept;
  struct statvfs room {};
  std::ignore = statvfs(marks.c_str(), &room);
  if ((room.f_blocks != 0 && room.f_bavail == 0) || (room.f_files != 0 && room.f_favail == 0))
    return SecondMark::not_kept;
  return device_at(marks) == medium.status().st_dev ? SecondMark::same_disk : SecondMark::apart;
}

DistantMark::DistantMark(const fs::path& folder, std::string beside, std::uint64_t key, Of subject)
    : beside_(std::move(beside)),
      subject_(subject),
      name_(text(std::hex, subject == Of::file ? key : hash(std::span(beside_), key))),
      path_(folder.empty() ? folder : folder / folder_name(subject) / name_) {}

DistantMark DistantMark::in_memory(const FileAccess& region) const {
  DistantMark twin = *this;
  if (subject_ == Of::file) {
    twin.access_ = region;
  } else if (!path_.empty()) {
    twin.name_ = text(std::hex, hash(std::span(path_)));
  }
  const fs::path folder = memory_folder(folder_name(subject_));
  twin.path_ = folder.empty() ? folder : folder / twin.name_;
  return twin;
}

std::vector<DistantMark> DistantMark::in_others_memory(const FileAccess& region) const {
  std::vector<DistantMark> twins;
  for (const fs::path& folder : others_memory_folders(folder_name(subject_)))
    twins.push_back(shared_in(folder, region));
  return twins;
}

DistantMark DistantMark::lasting(const FileAccess& region) const {
  return shared_in(lasting_folder(folder_name(subject_)), region);
}

std::vector<DistantMark> DistantMark::all_lasting(const FileAccess& region) const {
  std::vector<DistantMark> twins;
  for (const fs::path& folder : all_lasting_folders(folder_name(subject_)))
    twins.push_back(shared_in(folder, region));
  return twins;
}

DistantMark DistantMark::shared_in(const fs::path& folder, const FileAccess& region) const {
  DistantMark twin = *this;
  twin.path_ = folder.empty() ? folder : folder / name_;
  twin.access_ = region;
  return twin;
}

// It asks to write, since for a mere read the owner of the mark's folder would be believed too.
Descriptor DistantMark::open() const {
  if (access(path_.c_str(), F_OK) != 0 && errno == ENOENT) return Descriptor();
  Result<Descriptor> file = attempt([&] { return access_.open_companion(path_, O_RDWR); });
  return file ? *std::move(file) : Descriptor();
}

std::optional<Mark> DistantMark::read() const {
  const Result<std::optional<Mark>> mark = attempt([&] {
    if (!is_shared()) return read_mark(path_, access_);  // The state folder may be read-only.
    const Descriptor file = open();
    return file ? read_mark(file, path_) : std::nullopt;
  });
  return mark ? *mark : std::nullopt;
}

Descriptor DistantMark::write(const Mark& mark) const {
  if (path_.empty()) return Descriptor();
  Result<Descriptor> file = attempt([&] {
    // Root gives a twin to the region's owner, who may have lost the region since.
    if (is_shared() && !access_.rights_of(FileAccess(path_).owner()).write) unlink(path_.c_str());
    if (access(path_.c_str(), F_OK) != 0) make_room();
    Descriptor opened = open_mark_for(mark, path_, access_);
    access_.give_to(opened.get());
    if (subject_of(path_).value_or(Subject{}).beside == beside_) return opened;
    const Subject subject = subject_at(beside_);
    const std::string said = text(subject.device, ' ', subject.beside, '\0', subject.site, '\n');
    if (pwrite(opened.get(), said.data(), said.size(), kSubjectAt) < 0) fail_errno(path_);
    return opened;
  });
  return file && put_mark(*file, mark) ? *std::move(file) : Descriptor();
}

void DistantMark::make_room() const {
  const fs::path folder = fs::path(path_).parent_path();
  fs::create_directories(folder);
  if (is_shared()) chmod(folder.c_str(), S_IRWXU | S_IXGRP | S_IXOTH);
  if (subject_ != Of::path) clear_away(folder, subject_at(beside_), subject_ == Of::file);
}

std::vector<FoundMark> find_marks_of_pool(std::uint64_t pool_id, const FileAccess& region,
                                          std::vector<fs::path> folders) {
  if (const fs::path state = state_folder(); !state.empty()) {
    for (const DistantMark::Of subject : {DistantMark::Of::place, DistantMark::Of::file})
      folders.push_back(state / folder_name(subject));
  }
  std::vector<FoundMark> found;
  for (const fs::path& folder : folders) {
    std::error_code unreadable;
    for (fs::directory_iterator next(folder, unreadable), end; next != end; next.increment(unreadable)) {
      const std::string name = next->path().filename();
      const bool is_beside = name.find(kMarkSuffix) != std::string::npos;
      if (!is_beside && name.find_first_not_of("0123456789abcdef") != std::string::npos) continue;
      const Result<std::optional<Mark>> mark = attempt([&] { return read_mark(next->path(), region); });
      if (!mark || !*mark || (*mark)->pool_id != pool_id) continue;
      const std::string beside = is_beside ? name : subject_of(next->path()).value_or(Subject{}).beside;
      found.push_back({**mark, next->path(), stripe_of(beside)});
    }
  }
  return found;
}

}  // namespace fablock::detail
