#include "fabric/file/create.hpp"

#include <fcntl.h>

#include <algorithm>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/claimed_byte.hpp"
#include "fabric/file/latest.hpp"
#include "fabric/file/writers_lock.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

bool looks_like_an_address(std::string_view path) {
  const std::size_t colon = path.rfind(':');
  const bool has_port = colon != std::string_view::npos && colon + 1 < path.size() &&
                        path.find_first_not_of("0123456789", colon + 1) == std::string_view::npos;
  return has_port && path.find('/') == std::string_view::npos;
}

// Among the devices, that is, and not in a file system that is mounted there.
bool lies_in_dev(const fs::path& path) {
  std::error_code unknown;
  const std::string real = fs::weakly_canonical(fs::absolute(path), unknown);
  struct stat folder {};
  struct stat devices {};
  return real.starts_with("/dev/") && !real.starts_with("/dev/shm/") &&
         stat(fs::path(real).parent_path().c_str(), &folder) == 0 && stat("/dev", &devices) == 0 &&
         folder.st_dev == devices.st_dev;
}

// A new file of such a name would be a region that only this host sees.
void refuse_mistaken_name(const std::string& path) {
  if (std::error_code unknown; path.empty() || fs::exists(path, unknown)) return;
  if (looks_like_an_address(path)) {
    fail(Errc::invalid_argument, path, " looks like an address: write tcp://", path, " for a server, or ./",
         path, " for a file");
  }
  if (lies_in_dev(path)) fail(Errc::not_found, "there is no device ", path);
}

bool is_blank(const Medium& medium) {
  if (const auto label = attempt([&] { return read_label(medium); })) return !label->ready;
  medium.reveal_writes();
  if (!medium.is_device()) return medium.next_data(0) >= medium.size();
  std::array<std::byte, kControlOffset> start{};
  medium.read_start(start);
  return std::ranges::all_of(start, [](std::byte byte) { return byte == std::byte{0}; });
}

[[noreturn]] void fail_occupied(const Medium& medium) {
  fail(Errc::already_exists, medium.path(), " already holds ",
       holds_a_table(medium) ? "a table" : "other data", ", and overwriting was not asked for");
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

void zero_device(const Medium& device, std::uint64_t from, std::uint64_t to) {
  constexpr std::uint64_t kBytesAtOnce = 1 << 20;  // They are flushed while they are still in the cache.
  const Mapping mapping(device, to);
  for (; from < to; from += kBytesAtOnce) {
    const std::span part(mapping.data() + from, std::min(kBytesAtOnce, to - from));
    std::ranges::fill(part, std::byte{0});
    processor_invalidate(part);
  }
  processor_fence();
}

// Leaves the control plane zeroed. The region may hold anything.
void clear(const Medium& medium, const Label& label) {
  if (medium.is_device()) {
    zero_device(medium, kControlOffset, kRegionOffset);
  } else if (ftruncate(medium.descriptor(), kLineBytes) != 0 ||
             ftruncate(medium.descriptor(), static_cast<off_t>(label.medium_bytes())) != 0) {
    fail_errno(text("cannot make ", medium.path(), " ", label.medium_bytes(), " bytes long"));
  }
}

// What a format or a restore changes. It is all zeros where there is no label.
using Edition = std::array<std::uint64_t, 4>;

Edition edition_of(const Medium& medium) {
  const auto label = attempt([&] { return read_label(medium); });
  if (!label) return {};
  if (medium.is_device()) return {label->id, label->ready ? 1U : 0U};
  return {label->id, label->ready ? 1U : 0U, restore_number(medium), restored_to(medium).epoch};
}

class Format {
 public:
  Format(const PoolSpec& spec, const FormatSteps& steps)
      : label_{.spec = spec, .id = system_platform().random() | 1}, steps_(steps) {}

  const Label& label() const { return label_; }

  void in_place(const Medium& medium) const {
    write_table(medium);
    finish(medium, medium);
  }

  // Nothing is given up until every old peer has been seen to end. Should another join after that and hold
  // the format up, the device says that it is half formatted.
  void over_device(const Medium& medium, OldPool* old) const {
    if (old != nullptr) {
      Label unready = read_label(medium);
      if (std::exchange(unready.ready, false)) old->empty();
      write_label(medium, unready);
      old->retire();
      // While the label still says how far the old rows reach.
      zero_device(medium, kRegionOffset, std::min(unready.medium_bytes(), medium.size()));
    }
    in_place(medium);
  }

  // The new file takes the old one's name before any peer is revoked, and is opened only after.
  void over_file(const Medium& medium, OldPool* old) const {
    const std::string target = fs::canonical(medium.path());
    const Medium draft = make_draft(target, ".fablock-new");
    const std::string& draft_path = draft.path();
    const ByteLock formatting(draft, kFormatLockByte);
    const Result<> replaced = attempt([&] {
      medium.access().give_to(draft.descriptor());
      write_table(draft);
      if (rename(draft_path.c_str(), target.c_str()) != 0) fail_errno("cannot replace " + medium.path());
    });
    if (!replaced) unlink(draft_path.c_str());
    replaced.value();
    // Those that are missed find their file gone.
    if (old != nullptr) std::ignore = attempt([&] { old->retire(); });
    finish(draft, Medium(target));
    Marks(medium, label_.id).mark_path({label_.id, {restore_number(draft)}});
  }

  // While it is open, no restore by path can begin.
  std::unique_ptr<OldPool> open_old(const Medium& medium) const {
    const auto label = attempt([&] { return read_label(medium); });
    // Nobody can have mapped a file of any other length.
    if (!label || (!medium.is_device() && medium.size() != label->medium_bytes())) return nullptr;
    return steps_.open_old(Medium(medium.path()), *label);
  }

 private:
  void write_table(const Medium& medium) const {
    write_label(medium, label_);
    clear(medium, label_);
    steps_.fill(Medium(medium.path()), label_);
    medium.sync();
  }

  // The mark and the writers' lock are made now, while there is room and by the file's owner.
  void finish(const Medium& medium, const Medium& by_name) const {
    if (!medium.is_device()) {
      const std::uint64_t number = next_restore_number(highest_marked_restore(by_name, label_.spec.stripes));
      const Marks marks(by_name, label_.id);
      marks.write({label_.id, {number}}, Marks::Sync::yes, Marks::Reach::near);
      stamp_restore_number(medium, number);
      stamp_mark_place(medium, marks.place());
      WritersLock::make_file(by_name);
    }
    Label ready = label_;
    ready.ready = true;
    write_label(medium, ready);
    medium.sync();
  }

  const Label label_;
  const FormatSteps& steps_;
};

}  // namespace

Medium open_to_replace(const std::string& path) {
  struct stat name {};
  if (lstat(path.c_str(), &name) != 0 || !S_ISLNK(name.st_mode)) return Medium(path, O_CREAT | O_NOFOLLOW);
  if (!is_stranger(name.st_uid)) return Medium(path, O_CREAT);
  Result<Medium> target = attempt([&] { return Medium(path); });
  if (target && attempt([&] { return read_label(*target); })) return *std::move(target);
  fail(Errc::already_exists, path, " is a link of user ", name.st_uid, " that leads to no region: remove it");
}

Medium make_draft(const std::string& path, std::string_view suffix) {
  const std::string name = text(path, suffix);
  unlink(name.c_str());
  return Medium(name, O_CREAT | O_EXCL);
}

void create_medium(const std::string& path, const PoolSpec& spec, bool overwrite, const FormatSteps& steps) {
  check_spec(spec, Errc::invalid_argument, path);
  refuse_mistaken_name(path);
  const Format format(spec, steps);
  for (;;) {
    const auto seen = attempt([&] { return edition_of(Medium(path)); });
    steps.look();
    const Medium medium = open_to_replace(path);
    check_fit(medium, format.label());
    // Every start of many programs comes this way, and one that is stopped here must hold no lock.
    if (!overwrite && holds_a_table(medium)) fail_occupied(medium);
    const ClaimedByte formatting(medium);
    if (!medium.still_named()) continue;  // Another format has replaced it meanwhile.
    const bool blank = is_blank(medium);
    if (!blank && !overwrite) fail_occupied(medium);
    if (const uid_t owner = medium.status().st_uid; !overwrite && !medium.is_device() && is_stranger(owner))
      fail(Errc::already_exists, path, " belongs to user ", owner, ", and overwriting was not asked for");
    if (!blank && !medium.is_device()) refuse_served(medium);
    const std::unique_ptr<OldPool> old = blank && !medium.is_device() ? nullptr : format.open_old(medium);
    if (edition_of(medium) != (seen ? *seen : Edition{})) continue;
    if (medium.is_device()) return format.over_device(medium, old.get());
    Marks(medium, format.label().id).make_room();
    if (blank) WritersLock::outwait_forerunner(medium);
    return blank ? format.in_place(medium) : format.over_file(medium, old.get());
  }
}

}  // namespace fablock::detail
