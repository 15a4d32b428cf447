#include "fabric/file/mark.hpp"

#include <fcntl.h>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

struct StoredMark {
  std::uint64_t pool_id = 0;
  Mark mark;
  std::uint64_t checksum = 0;

  std::uint64_t sum() const { return hash(std::span(&mark, 1), pool_id); }
  bool operator==(const StoredMark&) const = default;
};

bool put(const Descriptor& file, StoredMark stored) {
  stored.checksum = stored.sum();
  return pwrite(file.get(), &stored, sizeof stored, 0) == sizeof stored;
}

bool not_allowed() { return errno == EACCES || errno == EPERM || errno == EROFS; }

}  // namespace

MarkFile::MarkFile(const Medium& medium, std::uint64_t pool_id, std::string_view suffix)
    : medium_(medium),
      pool_id_(pool_id),
      path_(text(std::filesystem::weakly_canonical(medium.path()).string(), ".fablock-mark", suffix)) {}

std::optional<Mark> MarkFile::read() const {
  const Descriptor file(open(path_.c_str(), O_RDONLY | kOpenFlags));
  if (!file && (errno == ENOENT || not_allowed())) return std::nullopt;
  if (!file) fail_errno(path_);
  // A read can meet a write half way, so only what stands still is damage.
  for (std::optional<StoredMark> earlier;;) {
    StoredMark stored;
    const ssize_t size = pread(file.get(), &stored, sizeof stored, 0);
    if (size < 0) fail_errno(path_);
    if (size == 0) return std::nullopt;
    if (stored.checksum == stored.sum())
      return stored.pool_id == pool_id_ ? std::optional(stored.mark) : std::nullopt;
    if (std::exchange(earlier, stored) == stored) {
      fail(Errc::bad_region, path_, " is damaged, so ", medium_.path(),
           " may be an older copy: run `fablock restore` on it");
    }
  }
}

bool MarkFile::write(const Mark& mark, Sync sync) const {
  Descriptor file(open(path_.c_str(), O_WRONLY | kOpenFlags));
  const bool is_new = !file && errno == ENOENT;
  if (is_new) file = Descriptor(open(path_.c_str(), O_WRONLY | O_CREAT | kOpenFlags, kNewFileMode));
  if (!file && not_allowed()) return false;
  if (!file) fail_errno(path_);
  copy_access(medium_.status(), file.get());
  if (!put(file, {pool_id_, mark})) fail_errno(path_);
  if (sync == Sync::no) return true;
  if (fdatasync(file.get()) != 0) fail_errno(path_);
  if (is_new) sync_folder_of(path_);
  return true;
}

void MarkFile::rewrite(const Mark& mark) {
  if (!kept_) kept_ = Descriptor(open(path_.c_str(), O_WRONLY | kOpenFlags));
  if (!kept_ || !put(kept_, {pool_id_, mark})) fail_errno(path_);
}

}  // namespace fablock::detail
