#include "fabric/word/position_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/descriptor.hpp"
#include "platform/folder.hpp"
#include "platform/hash.hpp"
#include "platform/state_folder.hpp"
#include "platform/threads.hpp"

namespace fablock::detail::word {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kWriters = 64;
constexpr std::size_t kFileBytes = kWriters * sizeof(SavedPosition);
constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

// Those to delete before another is made. A quarter go at once, so that few calls must look at each.
std::vector<fs::path> surplus_files(const fs::path& folder) {
  std::vector<std::pair<fs::file_time_type, fs::path>> files;
  std::error_code unreadable;
  for (fs::path& file : files_in(folder)) files.emplace_back(fs::file_time_type(), std::move(file));
  if (files.size() + std::size_t{2} * kMaxStripes <= kMaxPositionFiles) return {};
  for (auto& [written, path] : files) written = fs::last_write_time(path, unreadable);
  std::ranges::sort(files);
  std::vector<fs::path> surplus;
  for (auto& file : std::span(files).first(files.size() - kMaxPositionFiles * 3 / 4))
    surplus.push_back(std::move(file.second));
  return surplus;
}

bool is_missing(const fs::path& file) { return access(file.c_str(), F_OK) != 0; }

}  // namespace

SavedPosition SavedPosition::with_checksum() const {
  SavedPosition checked = *this;
  checked.checksum = hash(std::as_bytes(std::span(this, 1)).first<offsetof(SavedPosition, checksum)>());
  return checked;
}

PositionPaths PositionPaths::of(const fs::path& state_folder, std::vector<std::string> names) {
  std::ranges::sort(names);
  std::uint64_t name = 0;
  for (const std::string& part : names) name = hash(std::span(part), name);
  PositionPaths paths;
  if (const fs::path folder = memory_folder("seen"); !folder.empty())
    paths.in_memory = folder / text(std::hex, hash(std::span(state_folder.native()), name));
  if (!state_folder.empty()) paths.on_disk = state_folder / "seen" / text(std::hex, name);
  return paths;
}

std::vector<SavedPosition> read_positions(const fs::path& file) {
  const NoCancel no_cancel;
  std::vector<SavedPosition> lines(kWriters);
  const Descriptor opened(open(file.c_str(), O_RDONLY | kOpenFlags));
  if (!opened || pread(opened.get(), lines.data(), kFileBytes, 0) <= 0) return {};
  std::erase_if(lines,
                [](const SavedPosition& line) { return line.checksum != line.with_checksum().checksum; });
  return lines;
}

MappedPosition::MappedPosition(const fs::path& file, std::uint64_t writer) {
  if (file.empty()) return;
  const NoCancel no_cancel;
  if (is_missing(file)) {
    for (const fs::path& old : surplus_files(file.parent_path())) unlink(old.c_str());
  }
  const Descriptor opened(open(file.c_str(), O_RDWR | O_CREAT | kOpenFlags, S_IRUSR | S_IWUSR));
  if (!opened || fallocate(opened.get(), 0, 0, kFileBytes) != 0) return;
  futimens(opened.get(), nullptr);
  void* const page = mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, opened.get(), 0);
  if (page == MAP_FAILED) return;
  page_ = page;
  line_ = static_cast<std::uint64_t*>(page) + writer % kWriters * Line().size();
  fault_watch_.emplace(std::span(static_cast<std::byte*>(page), kFileBytes));
}

MappedPosition::~MappedPosition() {
  fault_watch_.reset();
  if (page_ != nullptr) munmap(page_, kFileBytes);
}

void MappedPosition::write(const SavedPosition& position) {
  if (line_ != nullptr) std::ranges::copy(std::bit_cast<Line>(position.with_checksum()), line_);
}

void save_positions(std::span<const PositionToSave> positions, std::uint64_t writer) {
  if (positions.empty()) return;
  std::vector<fs::path> folders, surplus;
  if (std::ranges::any_of(positions, is_missing, &PositionToSave::file)) {
    folders = folders_above(positions.front().file);
    surplus = surplus_files(folders.back());
  }
  // Nothing can kill a write to a frozen file system. In a thread it would keep this process from ending.
  run_in_child(ChildFiles::none, [&] {
    for (const fs::path& folder : folders) syscall(SYS_mkdirat, AT_FDCWD, folder.c_str(), ACCESSPERMS);
    for (const fs::path& old : surplus) syscall(SYS_unlinkat, AT_FDCWD, old.c_str(), 0);
    for (const auto& [file, position] : positions) {
      const SavedPosition line = position.with_checksum();
      const long opened =
          syscall(SYS_openat, AT_FDCWD, file.c_str(), O_WRONLY | O_CREAT | kOpenFlags, S_IRUSR | S_IWUSR);
      if (opened < 0) continue;
      syscall(SYS_pwrite64, opened, &line, sizeof line, writer % kWriters * sizeof line);
      syscall(SYS_close, opened);
    }
  });
}

}  // namespace fablock::detail::word
