#include "fabric/file/latest.hpp"

#include <fcntl.h>

#include <algorithm>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/label.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kMirrors = 3;
constexpr const char* kAnyHost = "/";  // No host has that name.

// Servers may share a home and a path, but not a host's name and a mirror's number too.
std::string on_this_host(std::optional<std::uint32_t> mirror) {
  return text(system_platform().host_name(), mirror ? text('/', *mirror) : "");
}

std::uint64_t place_of(const Medium& medium, const fs::path& mark) {
  const std::array identities{medium.identity(), identity_of(mark.parent_path())};
  const std::string name = mark.filename();
  return hash(std::span(name), hash(std::span(identities))) | 1;
}

// It stands for this very file under any name. A snapshot that is tried out beside it has another volume.
std::uint64_t key_of_file(const Medium& medium, std::uint64_t pool_id, std::optional<std::uint32_t> stripe,
                          std::uint64_t place) {
  const std::array<std::uint64_t, 4> words{medium.has_birth_time() ? medium.identity() : place,
                                           medium.volume(), pool_id, stripe ? *stripe + 1 : 0};
  return hash(std::span(words));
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

// Whatever cannot be read is left out.
std::vector<Testimony> hear_all(const Medium& medium, std::uint32_t stripes) {
  std::vector<Testimony> all;
  const Result<Label> label = attempt([&] { return read_label(medium); });
  const auto hear = [&](std::optional<std::uint32_t> stripe) {
    std::ignore = attempt([&] { all.push_back(Marks(medium, label ? label->id : 0, stripe).read()); });
  };
  hear(std::nullopt);
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) hear(stripe);
  return all;
}

// A mark knows where its place's epochs began, and not how far they went. But positions rise in whole steps,
// one for each restore that is below the epoch. So a restore that knew of the last one here is above in both.
// Format 1's restores raised no position. There the epochs tell, since each restore adds over 2^39 of them.
bool repeats(const RestoredTo& file, const RestoredTo& place) {
  constexpr std::uint64_t kLeastStep = std::uint64_t{1} << 39;
  if (file.epoch == 0) return false;
  if (place.epoch >= kLeastStep && place.position < kLeastStep) return file.epoch <= place.epoch + kLeastStep;
  return file.epoch <= place.epoch || (place.position != 0 && file.position <= place.position);
}

}  // namespace

Claim::Has Claim::has_last_write(const Mark& mark) const {
  const auto [stint, count] = mark.written;
  if (mark.rank.restore != rank.restore || stint == 0 || count == 0) return Has::yes;
  const auto counted = std::ranges::find(stints, stint, &Stint::name);
  if (counted == stints.end())
    return stints.size() == Stint::kRemembered && count <= stints[0].first ? Has::forgotten : Has::no;
  return count <= (counted + 1 == stints.end() ? rank.count : counted[1].first) ? Has::yes : Has::no;
}

std::optional<Doubt> Testimony::doubt(const Claim& file) const {
  using enum Doubt::Kind;
  if (file.rank < highest) {
    const bool lacks_writes = highest == CopyRank{file.rank.restore, CopyRank::kCondemned};
    return Doubt{lacks_writes ? condemned : outranked, highest_mark};
  }
  if (file.rank.restore == 0 && file.entry < entry) return Doubt{outranked, path};
  for (const auto& [mark, its_path] : of_this_pool) {
    // The others may have missed any number of starts.
    const bool is_recent = its_path == path && mark.renewed;
    const Claim::Has has = file.has_last_write(mark);
    if (has == Claim::Has::no || (has == Claim::Has::forgotten && is_recent)) return Doubt{parted, its_path};
  }
  // A restore elsewhere gets a later number whether or not it knew of those that were made here.
  if (beside && beside->rank.restore < file.rank.restore && repeats(file.floors, beside->floors))
    return Doubt{repeating, path};
  if (this->damaged) return Doubt{Doubt::Kind::damaged, path};
  if (!beside && file.marked_at != 0 && file.marked_at == place) return Doubt{unmarked, path};
  return std::nullopt;
}

bool OpenMarks::put(const Mark& mark) const {
  for (const auto& [where, file] : distant) {
    if (file) put_mark(file, mark);
  }
  return put_mark(beside, mark);
}

void OpenMarks::make_missing(const Mark& mark) {
  for (auto& [where, file] : distant) {
    if (!file) file = where.write(mark);
  }
}

SecondMark OpenMarks::second_mark() const {
  struct stat first {};
  struct stat second {};
  if (fstat(beside.get(), &first) != 0 || fstat(distant.front().second.get(), &second) != 0)
    return SecondMark::not_kept;
  return first.st_dev == second.st_dev ? SecondMark::same_disk : SecondMark::apart;
}

Marks::Marks(const Medium& medium, std::uint64_t pool_id, std::optional<std::uint32_t> stripe,
             std::optional<std::uint32_t> mirror)
    : medium_(medium),
      pool_id_(pool_id),
      of_server_(stripe.has_value()),
      mirror_(mirror),
      path_(path_for(medium.path(), stripe)),
      place_(place_of(medium, path_)),
      file_(key_of_file(medium, pool_id, stripe, place_)),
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
    if (mark.floors.epoch > said.floors.epoch) said.floors_mark = path;
    said.floors = said.floors.raised_to(mark.floors);
    if (mark.pool_id == pool_id_) said.of_this_pool.emplace_back(mark, path);
    CopyRank rank = mark.rank;
    // Another pool's count says nothing of this one. Files of earlier formats have no restore numbers to go
    // by, so the one that was upgraded here stays the latest.
    const bool upgraded = mark.pool_id != 0 && mark.rank.restore == 0 && !mark.format_2;
    if (mark.pool_id != pool_id_) rank.count = upgraded ? CopyRank::kCondemned - 1 : 0;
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
  if (reach != Reach::near) {
    hear(of_place().read().value_or(Mark{}), of_place().path());
    const DistantMark second = of_file();
    hear(said.counting.emplace_back(second.read().value_or(Mark{}), second).first, second.path());
    for (const DistantMark& mark : of_path_to_hear()) hear(mark.read().value_or(Mark{}), mark.path());
  }
  if (medium_.in_memory()) return said;
  const auto hear_twin = [&](const DistantMark& twin) {
    const std::optional<Mark> mark = twin.read();
    if (!mark) return false;
    hear(*mark, twin.path());
    said.counting.emplace_back(*mark, twin);
    return true;
  };
  const FileAccess access = medium_.access();
  said.has_twin_of_place = hear_twin(of_place().in_memory(access));
  hear_twin(of_file().in_memory(access));
  if (reach == Reach::near) return said;
  std::ranges::for_each(of_file().in_others_memory(access), hear_twin);
  if (!has_lasting_twin()) return said;
  if (reach == Reach::all) {
    std::ranges::for_each(of_file().all_lasting(access), hear_twin);
  } else {
    hear_twin(of_file().lasting(access));
  }
  return said;
}

// With an access list, the group's bits are its mask.
bool Marks::is_shared() const {
  return (medium_.status().st_mode & (S_IWGRP | S_IWOTH)) != 0 && !medium_.in_memory();
}

// Root may write any file, and so shares it with its owner.
bool Marks::has_lasting_twin() const {
  return is_shared() || (medium_.status().st_uid != 0 && !medium_.in_memory());
}

std::array<Descriptor, 2> Marks::open_of_file() const {
  return {of_file().open(), is_shared() ? of_file().lasting(medium_.access()).open() : Descriptor()};
}

std::optional<DistantMark> Marks::of_path(std::string_view user) const {
  const std::uint64_t table_id = stamped_table_id(medium_);
  if (table_id == 0) return std::nullopt;
  return DistantMark(state_folder_, path_, hash(std::span(user), table_id), DistantMark::Of::path);
}

// A container has a new host name each time, so that counts only where it must keep mirrors or machines
// apart.
std::optional<DistantMark> Marks::own_of_path() const {
  return of_path(!mirror_ && is_of_this_machine_alone(state_folder_) ? kAnyHost : on_this_host(mirror_));
}

// A mirror's rank says nothing of another mirror's file.
std::vector<DistantMark> Marks::of_path_to_hear() const {
  std::vector<DistantMark> marks;
  const auto add = [&](std::string_view user) {
    if (std::optional<DistantMark> mark = of_path(user)) marks.push_back(*std::move(mark));
  };
  if (is_of_this_machine_alone(state_folder_)) add(kAnyHost);
  add(on_this_host(std::nullopt));
  for (std::uint32_t mirror = 0; of_server_ && mirror < kMirrors; ++mirror) {
    if (mirror_.value_or(mirror) == mirror) add(on_this_host(mirror));
  }
  return marks;
}

OpenMarks Marks::write_distant(const Mark& mark) const {
  OpenMarks open;
  for (const DistantMark& second : {of_place(), of_file()}) open.add(second, mark);
  if (has_lasting_twin()) open.add(of_file().lasting(medium_.access()), mark);
  // What has been written over a condemned file may be another table, or an older copy.
  if (mark.rank.count == CopyRank::kCondemned) return open;
  if (of_server_) {
    if (const std::optional<DistantMark> own = own_of_path()) open.add(*own, mark);
  } else if (mark.rank.restore == 0 || mark.floors.epoch != 0) {  // Or no earlier file has this table.
    // By path a copy needs a restore, so there is nothing to count.
    mark_path({mark.pool_id, {mark.rank.restore}, mark.floors});
  }
  return open;
}

void Marks::mark_path(const Mark& mark) const {
  if (const std::optional<DistantMark> own = own_of_path()) own->write(mark);
}

OpenMarks Marks::write(const Mark& mark, Sync sync, Reach reach) const {
  // First, since they are those that can be written when the file's disk has gone.
  OpenMarks open = reach != Reach::near ? write_distant(mark) : OpenMarks{};
  const FileAccess access = medium_.access();
  if (!medium_.in_memory()) {
    for (const DistantMark& second : {of_place(), of_file()}) open.add(second.in_memory(access), mark);
  }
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

RestoredTo highest_marked_floors(const Medium& medium, std::uint32_t stripes) {
  RestoredTo highest;
  for (const Testimony& said : hear_all(medium, stripes)) highest = highest.raised_to(said.floors);
  return highest;
}

std::uint64_t highest_marked_restore(const Medium& medium, std::uint32_t stripes) {
  std::uint64_t highest = 0;
  for (const Testimony& said : hear_all(medium, stripes)) highest = std::max(highest, said.highest.restore);
  return highest;
}

std::uint64_t fresh_restore_number(const Medium& medium) {
  const std::uint64_t highest = highest_marked_restore(medium, read_label(medium).spec.stripes);
  return next_restore_number(std::max(highest, restore_number(medium)));
}

// It outranks every file, since it may take the place of a mark whose loss had one refused.
void stage_marks(const Medium& medium) {
  const std::uint64_t pool_id = read_label(medium).id;
  const Marks marks(medium, pool_id);
  const Testimony said = marks.read();
  if (said.beside) return;
  marks.write(
      {.pool_id = pool_id, .rank = {fresh_restore_number(medium)}, .floors = said.floors, .staged = true},
      Marks::Sync::yes);
}

}  // namespace fablock::detail
