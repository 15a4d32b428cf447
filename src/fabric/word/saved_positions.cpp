#include "fabric/word/saved_positions.hpp"

#include <algorithm>
#include <mutex>
#include <set>

#include "platform/system.hpp"
#include "platform/threads.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kFirstSaveAfter = 100ms, kSaveEvery = 1s;
// For the state folder, if the machine's memory has nothing, as after its restart.
constexpr Duration kColdReadPatience = 1s;
constexpr Duration kPatience = 250ms;

using Flag = std::atomic<std::uint32_t>;

void set(Flag& flag) {
  flag = 1;
  system_platform().wake(&flag);
}

// False if it is still clear by then.
bool await(const Flag& flag, Duration patience) {
  Platform& platform = system_platform();
  const Time until = platform.now() + patience;
  while (flag == 0 && !platform.expired(until)) platform.wait(flag, 0, until);
  return flag != 0;
}

// Stripes that have the same addresses in the URL, or are not in it, are told apart by their numbers.
std::vector<PositionPaths> paths_of(const fs::path& state_folder, const StripeAddresses& url,
                                    std::size_t stripes) {
  std::vector<PositionPaths> paths;
  std::set<std::set<std::string>> named;
  for (std::size_t stripe = 0; stripe < stripes; ++stripe) {
    std::vector<std::string> names = url[url.size() == 1 ? 0 : stripe];
    if (!named.emplace(names.begin(), names.end()).second) names.push_back(text("stripe ", stripe));
    paths.push_back(PositionPaths::of(state_folder, std::move(names)));
  }
  return paths;
}

// So many clients of one machine write no more often than one.
bool was_just_saved(const fs::path& file) {
  std::error_code missing;
  const fs::file_time_type written = fs::last_write_time(file, missing);
  return !missing && std::chrono::abs(fs::file_time_type::clock::now() - written) < kSaveEvery / 2;
}

// Restore numbers come from clocks, so a lower one is old only if a client has seen it give way.
std::uint64_t latest_restore(std::span<const SavedPosition> earlier, std::uint64_t served) {
  std::uint64_t latest = served;
  for (const SavedPosition& line : earlier) {
    if (std::ranges::count(line.replaced, served) > 0) latest = std::max(latest, line.region.restore);
  }
  return latest;
}

// The highest that are below `restore`. The rest is filled with `restore` itself, which accuses nobody.
auto replaced_by(std::uint64_t restore, std::span<const SavedPosition> earlier) {
  std::set<std::uint64_t, std::greater<>> known;
  for (const SavedPosition& line : earlier) {
    known.insert(line.region.restore);
    known.insert(line.replaced.begin(), line.replaced.end());
  }
  decltype(SavedPosition::replaced) replaced;
  auto next = known.upper_bound(restore);
  for (std::uint64_t& number : replaced) number = next == known.end() ? restore : *next++;
  return replaced;
}

// What a line has in place of the region's id. It names the stripe too, since addresses may pass to another.
std::uint64_t id_of_stripe(const RegionId& region, std::size_t stripe) { return region.format + 1 + stripe; }

// A line with the plain id was stored by an earlier release, and counts for any stripe.
void keep_only_stripe(std::vector<SavedPosition>& lines, const RegionId& region, std::size_t stripe) {
  for (SavedPosition& line : lines) {
    if (line.region.format == id_of_stripe(region, stripe)) line.region.format = region.format;
  }
  std::erase_if(lines, [&](const SavedPosition& line) { return line.region.format != region.format; });
}

Seen furthest_in(std::span<const SavedPosition> lines, const RegionId& region) {
  Seen furthest;
  for (const SavedPosition& line : lines) {
    if (line.region == region && line.seen.index > furthest.index) furthest = line.seen;
  }
  return furthest;
}

}  // namespace

// What the thread has, and keeps if it is left behind.
class SavedPositions::Saver {
 public:
  Saver(const std::vector<PositionPaths>& paths, std::uint64_t writer)
      : writer_(writer), unsaved_(paths.size()) {
    for (const PositionPaths& record : paths) files_.push_back(record.on_disk);
  }

  void run() {
    for (const fs::path& file : files_) earlier.push_back(read_positions(file));
    set(has_read);
    for (Duration pause = kFirstSaveAfter; !await(closing, pause); pause = kSaveEvery) save(/*last=*/false);
    save(/*last=*/true);
    set(has_ended);
  }

  void note(std::size_t record, const SavedPosition& position) {
    const std::lock_guard lock(mutex_);
    unsaved_[record] = position;
  }

  std::vector<std::vector<SavedPosition>> earlier;  // Complete once `has_read` is set.
  Flag has_read{0}, closing{0}, has_ended{0};

 private:
  void save(bool last) try {
    std::vector<PositionToSave> due;
    for (std::size_t record = 0; record < files_.size(); ++record) {
      if (!last && was_just_saved(files_[record])) continue;
      std::unique_lock lock(mutex_);
      const std::optional<SavedPosition> position = std::exchange(unsaved_[record], std::nullopt);
      lock.unlock();
      if (position) due.push_back({files_[record], *position});
    }
    save_positions(due, writer_);
  } catch (const std::bad_alloc&) {
    // As with a full state folder, these positions are not saved.
  }

  const std::uint64_t writer_;
  std::vector<fs::path> files_;
  std::mutex mutex_;
  std::vector<std::optional<SavedPosition>> unsaved_;
};

SavedPositions::SavedPositions(fs::path state_folder, std::string_view url, ByTheFile saves)
    : state_folder_(std::move(state_folder)),
      url_(parse_url(url)),
      writer_(system_platform().random()),
      saves_(saves) {}

SavedPositions::~SavedPositions() {
  if (!thread_.joinable()) return;
  const NoCancel no_cancel;
  set(saver_->closing);
  await(saver_->has_ended, kPatience) ? thread_.join() : thread_.detach();
}

std::vector<std::vector<SavedPosition>> SavedPositions::read_records() {
  std::vector<std::vector<SavedPosition>> records;
  for (const PositionPaths& paths : paths_) {
    records.push_back(read_positions(paths.in_memory));
    mapped_.emplace_back(paths.in_memory, writer_);
  }
  saver_ = std::make_shared<Saver>(paths_, writer_);
  const auto start = [&] {
    thread_ = start_system_thread("fablock-seen", [saver = saver_] { saver->run(); });
  };
  if (state_folder_.empty() || !attempt(start)) return records;
  if (!await(saver_->has_read, records[0].empty() ? kColdReadPatience : kPatience)) return records;
  for (std::size_t record = 0; record < records.size(); ++record)
    std::ranges::copy(saver_->earlier[record], std::back_inserter(records[record]));
  return records;
}

SavedPositions::Recalled SavedPositions::recall(const Welcome& welcome, std::size_t stripes) {
  stripes_ = stripes;
  paths_ = paths_of(state_folder_, url_, stripes);
  const RegionId& served = welcome.region;
  // Mirrors that do not name their founding count as one copy of their region.
  const std::uint32_t copy = welcome.copy_name == 0 && welcome.from_mirror() ? 1 : welcome.copy_name;
  for (std::size_t stripe = 0; copy != 0 && stripe < stripes_; ++stripe) {
    paths_.push_back(
        PositionPaths::of(state_folder_, {text(served.format, ' ', served.restore, ' ', copy, ' ', stripe)}));
  }
  std::vector<std::vector<SavedPosition>> records = read_records();
  records.resize(2 * stripes_);
  for (std::size_t record = 0; record < records.size(); ++record)
    keep_only_stripe(records[record], served, record % stripes_);
  latest_.region = {served.format, latest_restore(records[0], served.restore)};
  latest_.replaced = replaced_by(latest_.region.restore, records[0]);

  Recalled recalled{latest_.region, {}, {}};
  for (std::size_t stripe = 0; stripe < stripes_; ++stripe) {
    recalled.here.push_back(furthest_in(records[stripe], latest_.region));
    recalled.anywhere.push_back(furthest_in(records[stripes_ + stripe], latest_.region));
  }
  return recalled;
}

void SavedPositions::note(std::uint32_t stripe, const Seen& seen) {
  SavedPosition position = latest_;
  position.region.format = id_of_stripe(latest_.region, stripe);
  position.seen = seen;
  const std::size_t records = saves_ == ByTheFile::yes ? paths_.size() : stripes_;
  for (std::size_t record = stripe; record < records; record += stripes_) {
    mapped_[record].write(position);
    saver_->note(record, position);
  }
}

}  // namespace fablock::detail::word
