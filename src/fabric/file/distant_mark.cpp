#include "fabric/file/distant_mark.hpp"

#include <fcntl.h>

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
           access(beside.substr(0, beside.rfind(".fablock-mark")).c_str(), F_OK) != 0;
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

// Deletes the marks of deleted regions, and those of all but the last few that `next` has replaced.
void clear_away(const fs::path& folder, const Subject& next) {
  std::error_code another_was_first;
  std::multimap<fs::file_time_type, fs::path> forerunners;
  for (const fs::directory_entry& mark : fs::directory_iterator(folder)) {
    const std::optional<Subject> subject =
        mark.is_regular_file(another_was_first) ? subject_of(mark) : std::nullopt;
    if (subject == next) {
      forerunners.emplace(mark.last_write_time(another_was_first), mark);
    } else if (subject && subject->is_deleted()) {
      fs::remove(mark, another_was_first);
    }
  }
  while (forerunners.size() > kForerunnersKept)
    fs::remove(forerunners.extract(forerunners.begin()).mapped(), another_was_first);
}

}  // namespace

SecondMark second_mark_of(const Medium& medium) {
  if (euidaccess(medium.absolute_path().c_str(), W_OK) != 0) return SecondMark::unknown;
  const fs::path folder = state_folder();
  if (folder.empty()) return SecondMark::not_kept;
  const fs::path marks = nearest_existing(fs::absolute(folder) / "marks");
  if (euidaccess((marks / "").c_str(), W_OK | X_OK) != 0) return SecondMark::not_kept;
  return device_at(marks) == medium.status().st_dev ? SecondMark::same_disk : SecondMark::apart;
}

DistantMark::DistantMark(const fs::path& folder, std::string beside, std::uint64_t key, Kept kept)
    : beside_(std::move(beside)), kept_(kept) {
  if (folder.empty()) return;
  path_ = folder / (kept == Kept::for_good ? "marks/paths" : "marks") /
          text(std::hex, hash(std::span(beside_), key));
}

DistantMark DistantMark::in_memory() const {
  DistantMark twin = *this;
  if (path_.empty()) return twin;
  const fs::path folder = memory_folder("marks");
  twin.path_ = folder.empty() ? "" : folder / text(std::hex, hash(std::span(path_)));
  return twin;
}

std::optional<Mark> DistantMark::read() const {
  const Result<std::optional<Mark>> mark = attempt([&] { return read_mark(path_, {}); });
  return mark ? *mark : std::nullopt;
}

Descriptor DistantMark::write(const Mark& mark) const {
  if (path_.empty()) return Descriptor();
  Result<Descriptor> file = attempt([&] {
    if (access(path_.c_str(), F_OK) != 0) create();
    return open_mark_for(mark, path_, {});
  });
  return file && put_mark(*file, mark) ? *std::move(file) : Descriptor();
}

void DistantMark::create() const {
  const fs::path folder = fs::path(path_).parent_path();
  fs::create_directories(folder);
  const Subject subject = subject_at(beside_);
  if (kept_ == Kept::with_its_region) clear_away(folder, subject);
  const Descriptor file = open_mark(path_, {});
  const std::string said = text(subject.device, ' ', subject.beside, '\0', subject.site);
  if (pwrite(file.get(), said.data(), said.size(), kSubjectAt) < 0) fail_errno(path_);
}

}  // namespace fablock::detail
