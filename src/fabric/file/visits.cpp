#include "fabric/file/visits.hpp"

#include <fcntl.h>

#include "fabric/file/boot_stamp.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

std::byte* page_of_counts(const Mapping& mapping) {
  mapping.reserve(kVisitsOffset, kMarkBytes, Intent::write);
  return mapping.data() + kVisitsOffset;
}

}  // namespace

Visits::Visits(const Medium& medium, const Mapping& mapping, const Label& label)
    : medium_(medium),
      mapping_(mapping),
      label_(label),
      marks_(medium, label.id),
      counts_(reinterpret_cast<CountLine*>(page_of_counts(mapping)), kCountLines) {}

void Visits::require_latest(Vouched vouched) const { testimony_for_latest(vouched, Marks::Reach::all); }

Testimony Visits::testimony_for_latest(Vouched vouched, Marks::Reach reach) const {
  const std::uint64_t marked_at = vouched == Vouched::yes ? 0 : mark_place(medium_);
  Testimony said = marks_.read(reach);
  if (const std::optional<Doubt> doubt = doubt_by(said, marked_at)) refuse(*doubt);
  return said;
}

std::optional<Doubt> Visits::doubt_by(const Testimony& said, std::uint64_t marked_at) const {
  const CopyRank rank{restore_number(medium_), true_count()};
  const RestoredTo floors = restored_to(medium_);
  const std::array stints{Stint{stamped_identity(medium_)}};
  std::optional<Doubt> doubt = said.doubt({rank, marked_at, 0, stints, floors});
  if (doubt && doubt->shows_later_state()) return doubt;
  if (said.beside && lacks_writes(*said.beside, said.path)) return Doubt{Doubt::Kind::outranked, said.path};
  for (const auto& heard : said.counting) {
    const Result<bool> lacks = attempt([&] { return lacks_writes(heard.first, heard.second.open()); });
    if (lacks && *lacks) return Doubt{Doubt::Kind::outranked, heard.second.path()};
  }
  // The restores of format 2 took no number.
  if (rank.restore == 0 && floors.epoch < said.floors.epoch)
    return Doubt{Doubt::Kind::outranked, said.floors_mark};
  return doubt;
}

std::optional<std::string> Visits::mark_of_later_state() const {
  const Testimony said = marks_.read();
  // Another pool's marks know nothing of this one's writes, and nor does a place that has never been used.
  const auto tells_of_use = [](const auto& heard) { return !heard.first.staged; };
  const bool has_witness =
      std::ranges::any_of(said.of_this_pool, tells_of_use) && !(said.beside && said.beside->staged);
  std::optional<Doubt> doubt = has_witness ? doubt_by(said, 0) : std::nullopt;
  if (!doubt || !doubt->shows_later_state()) doubt = doubt_by_servers();
  return doubt ? std::optional(doubt->mark) : std::nullopt;
}

// A mark that a restore of some copy has left, or a format, tells of no use.
std::optional<std::string> Visits::mark_of_later_copy(std::vector<std::filesystem::path> folders) const {
  const CopyRank rank{restore_number(medium_), true_count()};
  for (const FoundMark& found : find_marks_of_pool(label_.id, medium_.access(), std::move(folders))) {
    if (found.mark.staged || found.mark.rank.count == 0) continue;
    if (found.stripe ? found.mark.rank.restore >= rank.restore : rank < found.mark.rank) return found.path;
    const Result<bool> lacks = attempt([&] { return lacks_writes(found.mark, found.path); });
    if (lacks && *lacks) return found.path;
  }
  return std::nullopt;
}

bool Visits::lacks_writes(const Mark& mark, const std::string& path) const {
  return lacks_writes(mark, medium_.access().open_companion(path, O_RDONLY));
}

bool Visits::lacks_writes(const Mark& mark, const Descriptor& file) const {
  return mark.pool_id == label_.id && mark.rank.restore == restore_number(medium_) &&
         has_later_writes(file, mark, counts_);
}

void Visits::require_never_served() const {
  if (const std::optional<Doubt> doubt = doubt_by_servers()) refuse(*doubt);
}

std::optional<Doubt> Visits::doubt_by_servers() const {
  const Claim file{.rank = {restore_number(medium_)}, .floors = restored_to(medium_)};
  for (std::uint32_t stripe = 0; stripe < label_.spec.stripes; ++stripe) {
    const Result<Testimony> said = attempt([&] { return Marks(medium_, label_.id, stripe).read(); });
    const std::optional<Doubt> doubt = said ? said->doubt(file) : std::nullopt;
    if (!doubt || !doubt->shows_later_state()) continue;
    return doubt->kind == Doubt::Kind::repeating ? *doubt : Doubt{Doubt::Kind::outranked, doubt->mark};
  }
  return std::nullopt;
}

void Visits::refuse(const Doubt& doubt) const {
  const std::string& file = medium_.path();
  switch (doubt.kind) {
    case Doubt::Kind::outranked:
      fail(Errc::bad_region, file, " is an older copy of the region that ", doubt.mark,
           " remembers, and lacks later writes: put the right file back, or run `fablock restore` on this "
           "one");
    case Doubt::Kind::parted:
      fail(Errc::bad_region, file, " is another copy than the one that ", doubt.mark,
           " remembers, and lacks its writes: put the right file back, or run `fablock restore` on this one");
    case Doubt::Kind::repeating:
      fail(Errc::bad_region, file, " was restored to epochs that its place has had already, as ", doubt.mark,
           " remembers: run `fablock restore` on it here");
    case Doubt::Kind::condemned:
      fail(Errc::bad_region, file, " has lost writes, or an older copy was written over it, as ", doubt.mark,
           " remembers: run `fablock restore` on it");
    default:
      fail(Errc::bad_region, doubt.mark, doubt.kind == Doubt::Kind::damaged ? " is damaged" : " is missing",
           ", so ", file, " may be an older copy: run `fablock restore` on it");
  }
}

std::uint64_t Visits::true_count() const {
  const std::uint64_t visits = count();
  mapping_.require_intact();
  return visits;
}

Mark Visits::mark_after(const Testimony& said) const {
  const std::uint64_t visits = true_count();
  return {label_.id,
          {restore_number(medium_), visits},
          restored_to(medium_).raised_to(said.floors),
          {stamped_identity(medium_), visits}};
}

// A write that was held up may lower the mark, so each writer goes on until its count is the latest.
void Visits::add(Vouched vouched, Marks::Reach reach) const {
  const Testimony said = testimony_for_latest(vouched, reach);
  // A new container has its host's boot id, but no twin that would show a rollback. So that is a start too.
  if (!said.has_twin_of_place && reach == Marks::Reach::all && !medium_.in_memory()) stamp_new_start(medium_);
  Mark mark = mark_after(said);
  mark.written.count = mark.rank.count = ++counts_[0].count;
  mapping_.require_intact();
  const OpenMarks open = marks_.write(mark, Marks::Sync::no, reach);
  while (mark.rank.count < count()) {
    mark.rank.count = true_count();
    if (!open.put(mark)) fail_errno(marks_.path());
  }
  beside_.follow(open.beside, mark);
  if (!medium_.in_memory()) std::ignore = attempt([&] { twin_.follow(open.twin_of_file(), mark); });
  const std::uint64_t place = marks_.place();
  if (mark_place(medium_) == place) return;
  // A closed file outlasts a power loss, and must not then miss the mark that it speaks of.
  std::ignore = attempt([&] {
    if (fdatasync(open.beside.get()) == 0) sync_folder_of(marks_.path());
  });
  stamp_mark_place(medium_, place);
}

void Visits::tell_state_folder() const {
  marks_.write_distant(mark_after(testimony_for_latest(Vouched::yes, Marks::Reach::joined)));
}

void Visits::reach_state_folder() const {
  std::array<Descriptor, 2> opened = marks_.open_of_file();
  for (std::size_t i = 0; i < opened.size(); ++i) {
    if (opened[i]) distant_[i] = std::move(opened[i]);
  }
}

void Visits::tell_state_folder_of_writes() const {
  std::ignore = attempt([&] { reach_state_folder(); });
  for (const Descriptor& file : distant_) {
    if (file) put_write_counts(file, {.pool_id = label_.id, .rank = {restore_number(medium_)}}, counts_);
  }
}

void Visits::hand_over() const { marks_.write(mark_after(marks_.read()), Marks::Sync::yes); }

bool Visits::count_write(Seat seat) const {
  const std::size_t line = 1 + seat % (kCountLines - 1);
  const std::uint64_t seen_beside = beside_.peek(line), seen_twin = twin_.peek(line);
  const std::uint64_t count = ++counts_[line].count;
  return beside_.raise(line, seen_beside, count) && twin_.raise(line, seen_twin, count);
}

void Visits::condemn() const {
  const Result<Testimony> said = attempt([&] { return marks_.read(); });
  Mark mark = mark_after(said ? *said : Testimony{});
  // What has been written over the file may have an earlier restore number than the file had.
  if (said) mark.rank.restore = std::max(mark.rank.restore, said->highest.restore);
  mark.rank.count = CopyRank::kCondemned;
  marks_.write(mark, Marks::Sync::yes);
}

void Visits::start_afresh() const {
  const Testimony said = marks_.read();
  stamp_restore_number(medium_, fresh_restore_number(medium_));
  medium_.sync();
  Mark mark = mark_after(said);
  mark.staged = said.beside && said.beside->staged;
  marks_.write(mark, Marks::Sync::yes);
  stamp_mark_place(medium_, marks_.place());
}

}  // namespace fablock::detail
