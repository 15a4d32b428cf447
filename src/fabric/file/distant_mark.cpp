#include "fabric/file/distant_mark.hpp"

#include <fcntl.h>

#include <fstream>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

// After its page a distant mark has, as text, the device and the path of the mark beside the file.
constexpr off_t kSubjectAt = kMarkBytes;

// The device of the path, or of the nearest folder above it that exists. 0 if that cannot be told.
dev_t device_at(fs::path path) {
  struct stat found {};
  while (stat(path.c_str(), &found) != 0) {
    if (errno != ENOENT || !path.has_relative_path()) return 0;
    path = path.parent_path();
  }
  return found.st_dev;
}

// A region whose disk is not mounted here and now may come back, and that is when its mark is needed.
bool region_is_deleted(const fs::path& mark) {
  std::ifstream file(mark);
  dev_t device = 0;
  std::string beside;
  if (!(file.seekg(kSubjectAt) >> device >> std::ws) || !std::getline(file, beside, '\0')) return false;
  return access(beside.c_str(), F_OK) != 0 && errno == ENOENT && device_at(beside) == device &&
         access(beside.substr(0, beside.rfind(".fablock-mark")).c_str(), F_OK) != 0;
}

// A folder that is away looks deleted too. The original of a restored region may come back in its place.
bool tells_of_a_restore(const fs::path& mark) {
  const Result<std::optional<Mark>> read = attempt([&] { return read_mark(mark, {}); });
  return read && *read && (*read)->floors.epoch != 0;
}

}  // namespace

DistantMark::DistantMark(const fs::path& folder, std::string beside, std::uint64_t key)
    : beside_(std::move(beside)) {
  if (!folder.empty()) path_ = folder / "marks" / text(std::hex, hash(std::span(beside_), key));
}

// Anybody may have taken the folder's name.
DistantMark DistantMark::in_memory() const {
  DistantMark twin = *this;
  twin.is_twin_ = true;
  if (path_.empty()) return twin;
  const std::string folder = "/dev/shm/fablock-marks-" + std::to_string(geteuid());
  mkdir(folder.c_str(), S_IRWXU);
  struct stat found {};
  const bool own = lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
  twin.path_ = own ? text(folder, '/', std::hex, hash(std::span(path_))) : "";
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
  std::error_code another_was_first;
  for (const fs::directory_entry& mark : fs::directory_iterator(folder)) {
    if (mark.is_regular_file(another_was_first) && region_is_deleted(mark) &&
        (is_twin_ || !tells_of_a_restore(mark)))
      fs::remove(mark, another_was_first);
  }
  const Descriptor file = open_mark(path_, {});
  const std::string subject = std::to_string(device_at(beside_)) + ' ' + beside_;
  if (pwrite(file.get(), subject.data(), subject.size(), kSubjectAt) < 0) fail_errno(path_);
}

}  // namespace fablock::detail
