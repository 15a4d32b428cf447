#include "fabric/file/latest.hpp"

#include <fcntl.h>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/distant_mark.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

std::uint64_t place_of(const Medium& medium, const fs::path& mark) {
  const std::array identities{medium.identity(), identity_of(mark.parent_path())};
  const std::string name = mark.filename();
  return hash(std::span(name), hash(std::span(identities))) | 1;
}

// Mirrors may share a home and a path, but not a
// host's name too.
std::optional<DistantMark> mark_of_path(const fs::path& folder, const Medium& medium,
                                        const std::string& beside) {
  const std::uint64_t table_id = stamped_table_id(medium);
  if (table_id == 0) return std::nullopt;
  const std::string host = system_platform().host_name();
  return DistantMark(folder, beside, hash(std::span(host), table_id));
}

std::string usual_name(const std::string& file) {
  return fs::weakly_canonical(file).string() + ".fablock-mark";
}

std::string spare_name(const std::string& file, uid_t owner) {
  return text(usual_name(file), ".user", owner);
}

// Anybody may leave a file of the spare name, so it counts only if it is the owner's.
std::string name_in_use(const std::string& file) {
  struct stat region {};
  struct stat spare {};
  if (stat(file.c_str(), &region) != 0) return usual_name(file);
  const std::string name = spare_name(file, region.st_uid);
  return lstat(name.c_str(), &spare) == 0 && spare.st_uid == region.st_uid ? name : usual_name(file);
}

}  // namespace

std::optional<Doubt> Testimony::doubt(const Claim& file) const {
  using enum Doubt::Kind;
  if (file.rank < highest) {
    const bool lacks_writes = highest == Rank{file.rank.restore, Rank::kCondemned};
    return Doubt{lacks_writes ? condemned : outranked, highest_mark};
  }
  if (file.rank.restore == 0 && file.entry < entry) return Doubt{outranked, path};
  if (this->damaged) return Doubt{Doubt::Kind::damaged, path};
  if (!beside && file.marked_at != 0 && file.marked_at == place) return Doubt{unmarked, path};
  return std::nullopt;
}

bool OpenMarks::put(const Mark& mark) const {
  if (distant) put_mark(distant, mark);
  if (twin) put_mark(twin, mark);
  if (of_path) put_mark(of_path, mark);
  return put_mark(beside, mark);
}

Marks::Marks(const Medium& medium, std::uint64_t pool_id, std::optional<std::uint32_t> stripe)
    : medium_(medium),
      pool_id_(pool_id),
      of_server_(stripe.has_value()),
      path_(path_for(medium.path(), stripe)),
      place_(place_of(medium, path_)),
      state_folder_(state_folder()) {}

std::string Marks::path_for(const std::string& file, std::optional<std::uint32_t> stripe) {
  return text(name_in_use(file), stripe ? text(".stripe", *stripe) : "");
}

std::uint64_t Marks::place() const { return place_of(medium_, path_); }

void Marks::make_room() const {
  const FileAccess access = medium_.access();
  const bool stuck = attempt([&] { open_mark(path_, access); }).is(Errc::system) &&
                     unlink(path_.c_str()) != 0 && errno == EPERM && medium_.status().st_uid == geteuid();
  const std::string path = stuck ? spare_name(medium_.path(), geteuid()) : path_;
  const Result<Descriptor> mark = attempt([&] { return open_mark(path, access); });
  if (!mark) fail_unusable(mark.error());
  access.give_to(mark->get());
}

void Marks::require_writable() const {
  const Result<> usable = attempt([&] {
    const Result<Descriptor> mark = attempt([&] { return medium_.access().open_companion(path_, O_RDWR); });
    if (!mark.is(Errc::not_found)) {
      mark.value();
    } else if (euidaccess(fs::path(path_).parent_path().c_str(), W_OK) != 0) {
      fail_errno(path_);
    }
  });
  if (!usable) fail_unusable(usable.error());
}

void Marks::fail_unusable(const Error& why) const {
  if (why.code() != Errc::system || why.transient()) throw Error(why);
  fail(Errc::system, why.what(), ". That mark shows whether ", medium_.path(),
       " is an old copy, so this user must be able to write it, or its folder if it is missing");
}

Testimony Marks::read(Reach reach) const {
  Testimony said{.path = path_, .place = place_};
  const auto hear = [&](const Mark& mark, const std::string& path) {
    said.floors = said.floors.raised_to(mark.floors);
    Rank rank = mark.rank;
    // Another pool's count says nothing of this one. Files of earlier formats have no restore numbers to go
    // by, so the one that was upgraded here stays the latest.
    const bool upgraded = mark.pool_id != 0 && mark.rank.restore == 0 && !mark.format_2;
    if (mark.pool_id != pool_id_) rank.count = upgraded ? Rank::kCondemned - 1 : 0;
    if (mark.format_2 && of_server_) said.entry = std::exchange(rank.count, 0);
    if (rank <= said.highest) return;
    said.highest = rank;
    said.highest_mark = path;
  };
  const Result<std::optional<Mark>> beside = attempt([&] { return read_mark(path_, medium_.access()); });
  said.damaged = beside.is(Errc::corrupt);
  if (!beside && !said.damaged) fail_unusable(beside.error());
  if (beside) said.beside = *beside;
  if (said.beside) hear(*said.beside, path_);
  const DistantMark distant(state_folder_, path_, place_);
  if (has_twin()) {
    const DistantMark twin = distant.in_memory();
    said.twin_path = twin.path();
    said.twin = twin.read();
  }
  if (reach == Reach::all) {
    hear(distant.read().value_or(Mark{}), distant.path());
    if (const std::optional<DistantMark> of_path = mark_of_path(state_folder_, medium_, path_))
      hear(of_path->read().value_or(Mark{}), of_path->path());
  }
  if (said.twin) hear(*said.twin, said.twin_path);
  return said;
}

OpenMarks Marks::write_distant(const Mark& mark) const {
  OpenMarks open{.distant = DistantMark(state_folder_, path_, place_).write(mark)};
  // What has been written over a condemned file may be another table, or an older copy.
  if (mark.rank.count == Rank::kCondemned) return open;
  Descriptor of_path = mark_path(mark);
  if (of_server_) open.of_path = std::move(of_path);
  return open;
}

// A server's file may be moved to a new disk, and the old one come back. By path a copy needs a restore.
Descriptor Marks::mark_path(const Mark& mark) const {
  const std::optional<DistantMark> of_path = mark_of_path(state_folder_, medium_, path_);
  if (!of_path) return Descriptor();
  return of_path->write({mark.pool_id, {mark.rank.restore, of_server_ ? mark.rank.count : 0}, mark.floors});
}

OpenMarks Marks::write(const Mark& mark, Sync sync, Reach reach) const {
  // First, since they are those that can be written when the file's disk has gone.
  OpenMarks open = reach == Reach::all ? write_distant(mark) : OpenMarks{};
  if (has_twin()) open.twin = DistantMark(state_folder_, path_, place_).in_memory().write(mark);
  const FileAccess access = medium_.access();
  Result<Descriptor> beside = attempt([&] { return open_mark_for(mark, path_, access); });
  if (!beside) fail_unusable(beside.error());
  open.beside = *std::move(beside);
  access.give_to(open.beside.get());
  if (!put_mark(open.beside, mark)) fail_errno(path_);
  if (sync == Sync::no) return open;
  if (fdatasync(open.beside.get()) != 0) fail_errno(path_);
  sync_folder_of(path_);
  return open;
}

std::uint64_t next_restore_number(std::uint64_t highest) {
  constexpr std::uint64_t kLeastStep = 1'000'000;  // Mirrors count their eras in milliseconds of it.
  const auto date = std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  return std::max(static_cast<std::uint64_t>(date), highest + kLeastStep);
}

std::uint64_t highest_marked_restore(const Medium& medium, std::uint32_t stripes) {
  std::uint64_t highest = 0;
  const auto hear = [&](std::optional<std::uint32_t> stripe) {
    if (const Result<Testimony> said = attempt([&] { return Marks(medium, 0, stripe).read(); }))
      highest = std::max(highest, said->highest.restore);
  };
  hear(std::nullopt);
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) hear(stripe);
  return highest;
}

}  // namespace fablock::detail
