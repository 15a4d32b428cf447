#include "fabric/file/create.hpp"

#include <fcntl.h>

#include <algorithm>
#include <optional>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/mapping.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr mode_t kPermissionBits = 0777;

// Another format may have replaced the file while this one waited for the lock.
bool still_named(const Medium& medium) {
  struct stat named {};
  const struct stat opened = medium.status();
  return stat(medium.path().c_str(), &named) == 0 && named.st_dev == opened.st_dev &&
         named.st_ino == opened.st_ino;
}

bool is_blank(const Medium& medium) {
  if (const auto label = attempt([&] { return read_label(medium); })) return !label->ready;
  if (!medium.is_device()) return medium.next_data(0) >= medium.size();
  std::array<std::byte, kControlOffset> start{};
  medium.read_start(start);
  return std::ranges::all_of(start, [](std::byte byte) { return byte == std::byte{0}; });
}

void evict(const Medium& medium, bool overwrite, const MediumVisitor& retire) {
  const auto label = attempt([&] { return read_label(medium); });
  if (!overwrite) {
    fail(Errc::already_exists, medium.path(), " already holds ", label ? "a table" : "other data",
         ", and overwriting was not asked for");
  }
  if (locked_from(medium, kRegionOffset)) {
    fail(Errc::already_exists, medium.path(), " is in use by a word server: stop that first");
  }
  // Nobody can have mapped a file of any other length.
  if (label && (medium.is_device() || medium.size() == label->medium_bytes())) {
    retire(Medium(medium.path()), *label);
  }
}

void remove_file(const Medium& medium) {
  std::error_code error;
  const auto target = std::filesystem::canonical(medium.path(), error);
  if (!error) std::filesystem::remove(target, error);
  if (error) fail(Errc::system, "cannot replace ", medium.path(), ": ", error.message());
}

void inherit_access(const Medium& medium, const struct stat& old) {
  if (fchown(medium.descriptor(), old.st_uid, old.st_gid) != 0 && errno != EPERM) fail_errno(medium.path());
  if (fchmod(medium.descriptor(), old.st_mode & kPermissionBits) != 0) fail_errno(medium.path());
}

void check_fit(const Medium& medium, const Label& label) {
  if (!medium.is_device()) return;
  if (label.spec.backend != Backend::direct) {
    fail(Errc::invalid_argument, medium.path(), " is a DAX device, which needs the direct back end");
  }
  if (label.medium_bytes() > medium.size()) {
    fail(Errc::invalid_argument, medium.path(), " has room for a region of at most ",
         medium.size() - std::min(medium.size(), kRegionOffset), " bytes, not ", label.spec.size());
  }
}

// Leaves the control plane zeroed. The region may hold anything.
void clear(const Medium& medium, const Label& label) {
  if (medium.is_device()) {
    const Mapping start(medium, kRegionOffset);
    const std::span control(start.data() + kControlOffset, kRegionOffset - kControlOffset);
    std::ranges::fill(control, std::byte{0});
    processor_invalidate(control);
    processor_fence();
  } else if (ftruncate(medium.descriptor(), kControlOffset) != 0 ||
             ftruncate(medium.descriptor(), static_cast<off_t>(label.medium_bytes())) != 0) {
    fail_errno(text("cannot make ", medium.path(), " ", label.medium_bytes(), " bytes long"));
  }
}

void format(const Medium& medium, Label label, const MediumVisitor& fill) {
  write_label(medium, label);
  clear(medium, label);
  fill(Medium(medium.path()), label);
  label.ready = true;
  write_label(medium, label);
  stamp_this_boot(medium);
}

}  // namespace

void create_medium(const std::string& path, const PoolSpec& spec, bool overwrite, const MediumVisitor& retire,
                   const MediumVisitor& fill) {
  check_spec(spec, Errc::invalid_argument, path);
  const Label label{.spec = spec, .id = system_platform().random() | 1};
  for (std::optional<struct stat> replaced;;) {
    const Medium medium(path, O_CREAT);
    const ByteLock formatting(medium, kFormatLockByte, ByteLock::Mode::exclusive);
    if (!still_named(medium)) continue;
    check_fit(medium, label);
    const bool blank = is_blank(medium);
    if (!blank) evict(medium, overwrite, retire);
    if (blank || medium.is_device()) {
      if (replaced) inherit_access(medium, *replaced);
      format(medium, label, fill);
      return;
    }
    replaced = medium.status();
    remove_file(medium);
  }
}

}  // namespace fablock::detail
