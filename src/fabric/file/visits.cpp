#include "fabric/file/visits.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "fabric/file/boot_stamp.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// In a mark, a count of writes has a tag in its low bits that tells whose it is. The peers of a file that has
// been replaced go on writing there for a moment.
constexpr unsigned kTagBits = 16;
constexpr std::uint64_t kTagMask = (1 << kTagBits) - 1;

std::uint64_t tag_of(std::uint64_t pool_id, std::uint64_t restore) {
  return 1 + hash(std::span(&restore, 1), pool_id) % kTagMask;
}

std::uint64_t tagged(std::uint64_t count, std::uint64_t tag) { return count << kTagBits | tag; }

// Whether both are one file's, and the first is the later. The counts wrap.
bool is_ahead(std::uint64_t one, std::uint64_t other) {
  return ((one ^ other) & kTagMask) == 0 && static_cast<std::int64_t>(one - other) > 0;
}

std::byte* page_of_counts(const Mapping& mapping) {
  mapping.reserve(kVisitsOffset, kMarkBytes, Intent::write);
  return mapping.data() + kVisitsOffset;
}

}  // namespace

Visits::Visits(const Medium& medium, const Mapping& mapping, const Label& label)
    : medium_(medium),
      label_(label),
      marks_(medium, label.id),
      counts_(reinterpret_cast<CountLine*>(page_of_counts(mapping)), kLines) {}

Visits::~Visits() {
  if (marked_ != nullptr) munmap(marked_, kMarkBytes);
}

void Visits::require_latest(Vouched vouched) const { testimony_for_latest(vouched, Marks::Reach::both); }

Testimony Visits::testimony_for_latest(Vouched vouched, Marks::Reach reach) const {
  const std::uint64_t marked_at = vouched == Vouched::yes ? 0 : mark_place(medium_);
  Testimony said = marks_.read(reach);
  const Rank rank{restore_number(medium_), count()};
  if (const std::optional<Doubt> doubt = said.doubt({rank, marked_at})) refuse(*doubt);
  if (said.beside && lacks_writes(*said.beside)) refuse({Doubt::Kind::outranked, said.path});
  // A restore elsewhere gets a later number whether or not it knew of those that were made here.
  const std::uint64_t floor = restored_to(medium_).epoch;
  if (said.beside && said.beside->rank.restore < rank.restore && floor != 0 &&
      floor <= said.beside->floors.epoch) {
    fail(Errc::bad_region, medium_.path(), " was restored to epochs that its place has had already, as ",
         said.path, " remembers: run `fablock restore` on it here");
  }
  return said;
}

bool Visits::lacks_writes(const Mark& mark) const {
  if (mark.pool_id != label_.id || mark.rank.restore != restore_number(medium_)) return false;
  std::array<Line, kLines> lines{};
  const Descriptor file = medium_.access().open_companion(marks_.path(), O_RDONLY);
  const std::uint64_t tag = tag_of(mark.pool_id, mark.rank.restore);
  const auto any_ahead = [&] {
    if (pread(file.get(), lines.data(), sizeof lines, 0) < 0) fail_errno(marks_.path());
    for (std::size_t line = 1; line < kLines; ++line) {
      if (is_ahead(lines[line][0], tagged(counts_[line].count, tag))) return true;
    }
    return false;
  };
  // The kernel may copy a word in pieces while a peer changes it.
  return any_ahead() && any_ahead();  // NOLINT(misc-redundant-expression)
}

void Visits::require_never_served() const {
  for (std::uint32_t stripe = 0; stripe < label_.spec.stripes; ++stripe) {
    const Result<Testimony> said = attempt([&] { return Marks(medium_, label_.id, stripe).read(); });
    if (said && said->highest > Rank{restore_number(medium_)})
      refuse({Doubt::Kind::outranked, said->highest_mark});
  }
}

void Visits::refuse(const Doubt& doubt) const {
  const std::string& file = medium_.path();
  switch (doubt.kind) {
    case Doubt::Kind::outranked:
      fail(Errc::bad_region, file, " is an older copy of the region that ", doubt.mark,
           " remembers, and lacks later writes: put the right file back, or run `fablock restore` on this "
           "one");
    case Doubt::Kind::condemned:
      fail(Errc::bad_region, file, " has lost writes, or an older copy was written over it, as ", doubt.mark,
           " remembers: run `fablock restore` on it");
    default:
      fail(Errc::bad_region, doubt.mark, doubt.kind == Doubt::Kind::damaged ? " is damaged" : " is missing",
           ", so ", file, " may be an older copy: run `fablock restore` on it");
  }
}

Mark Visits::mark_after(const Testimony& said) const {
  return {label_.id,
          {restore_number(medium_), count()},
          restored_to(medium_).raised_to(said.beside.value_or(Mark{}).floors)};
}

// A write that was held up may lower the mark, so each writer goes on until its count is the latest.
void Visits::add(Vouched vouched, Marks::Reach reach) const {
  Mark mark = mark_after(testimony_for_latest(vouched, reach));
  mark.rank.count = ++counts_[0].count;
  const OpenMarks open = marks_.write(mark, Marks::Sync::no, reach);
  while (mark.rank.count < count()) {
    mark.rank.count = count();
    if (!open.put(mark)) fail_errno(marks_.path());
  }
  follow(open.beside, mark.rank.restore);
  if (mark_place(medium_) != marks_.place()) stamp_mark_place(medium_, marks_.place());
}

void Visits::hand_over() const { marks_.write(mark_after(marks_.read()), Marks::Sync::yes); }

// A mark that has been made again is mapped where the last one was, so that writers need no lock.
void Visits::follow(const Descriptor& mark, std::uint64_t restore) const {
  struct stat found {};
  if (fstat(mark.get(), &found) != 0) fail_errno(marks_.path());
  const std::scoped_lock lock(following_);
  if (marked_ != nullptr && found.st_ino == marked_inode_) return;
  void* const page = mmap(marked_, kMarkBytes, PROT_READ | PROT_WRITE,
                          MAP_SHARED | (marked_ != nullptr ? MAP_FIXED : 0), mark.get(), 0);
  if (page == MAP_FAILED) fail_errno(marks_.path());
  tag_ = tag_of(label_.id, restore);
  marked_inode_ = found.st_ino;
  marked_ = static_cast<CountLine*>(page);
}

bool Visits::count_write(Seat seat) const {
  const std::size_t line = 1 + seat % (kLines - 1);
  std::atomic<std::uint64_t>& marked = marked_.load()[line].count;
  std::uint64_t seen = marked.load();
  const std::uint64_t mine = tagged(++counts_[line].count, tag_);
  if (seen == mine || is_ahead(seen, mine)) return false;
  while (!marked.compare_exchange_weak(seen, mine) && !is_ahead(seen, mine)) continue;
  return true;
}

void Visits::condemn() const {
  const Result<Testimony> said = attempt([&] { return marks_.read(); });
  Mark mark = mark_after(said ? *said : Testimony{});
  // What has been written over the file may have an earlier restore number than the file had.
  if (said) mark.rank.restore = std::max(mark.rank.restore, said->highest.restore);
  mark.rank.count = Rank::kCondemned;
  marks_.write(mark, Marks::Sync::yes);
}

void Visits::start_afresh(bool copy) const {
  const Testimony said = marks_.read();
  const std::uint64_t highest = highest_marked_restore(medium_, label_.spec.stripes);
  stamp_restore_number(medium_, next_restore_number(std::max(highest, restore_number(medium_))));
  medium_.sync();
  Mark mark = mark_after(said);
  mark.staged = said.beside ? said.beside->staged : copy;
  marks_.write(mark, Marks::Sync::yes);
  stamp_mark_place(medium_, marks_.place());
}

}  // namespace fablock::detail
