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

std::vector<PositionPaths> paths_of(const fs::path& state_folder, std::string_view url) {
  std::vector<PositionPaths> paths;
  for (std::vector<std::string>& mirrors : parse_url(url))
    paths.push_back(PositionPaths::of(state_folder, std::move(mirrors)));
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

}  // namespace

// What the thread has, and keeps if it is left behind.
class SavedPositions::Saver {
 public:
  Saver(const std::vector<PositionPaths>& paths, std::uint64_t writer)
      : writer_(writer), unsaved_(paths.size()) {
    for (const PositionPaths& stripe : paths) files_.push_back(stripe.on_disk);
  }

  void run() {
    for (const fs::path& file : files_) earlier.push_back(read_positions(file));
    set(has_read);
    for (Duration pause = kFirstSaveAfter; !await(closing, pause); pause = kSaveEvery) save(/*last=*/false);
    save(/*last=*/true);
    set(has_ended);
  }

  void note(std::uint32_t stripe, const SavedPosition& position) {
    const std::lock_guard lock(mutex_);
    unsaved_[stripe] = position;
  }

  std::vector<std::vector<SavedPosition>> earlier;  // Complete once `has_read` is set.
  Flag has_read{0}, closing{0}, has_ended{0};

 private:
  void save(bool last) {
    std::vector<PositionToSave> due;
    for (std::size_t stripe = 0; stripe < files_.size(); ++stripe) {
      if (!last && was_just_saved(files_[stripe])) continue;
      std::unique_lock lock(mutex_);
      const std::optional<SavedPosition> position = std::exchange(unsaved_[stripe], std::nullopt);
      lock.unlock();
      if (position) due.push_back({files_[stripe], *position});
    }
    save_positions(due, writer_);
  }

  const std::uint64_t writer_;
  std::vector<fs::path> files_;
  std::mutex mutex_;
  std::vector<std::optional<SavedPosition>> unsaved_;
};

SavedPositions::SavedPositions(const fs::path& state_folder, std::string_view url)
    : paths_(paths_of(state_folder, url)),
      writer_(system_platform().random()),
      saver_(std::make_shared<Saver>(paths_, writer_)) {
  for (const PositionPaths& paths : paths_) earlier_.push_back(read_positions(paths.in_memory));
  if (state_folder.empty()) return;
  std::ignore =
      attempt([&] { thread_ = start_system_thread("fablock-seen", [saver = saver_] { saver->run(); }); });
}

SavedPositions::~SavedPositions() {
  if (!thread_.joinable()) return;
  const NoCancel no_cancel;
  set(saver_->closing);
  await(saver_->has_ended, kPatience) ? thread_.join() : thread_.detach();
}

SavedPositions::Recalled SavedPositions::recall(const RegionId& served) {
  const bool has_read =
      thread_.joinable() && await(saver_->has_read, earlier_[0].empty() ? kColdReadPatience : kPatience);
  for (std::size_t stripe = 0; stripe < earlier_.size(); ++stripe) {
    std::vector<SavedPosition>& lines = earlier_[stripe];
    if (has_read) std::ranges::copy(saver_->earlier[stripe], std::back_inserter(lines));
    std::erase_if(lines, [&](const SavedPosition& line) { return line.region.format != served.format; });
    mapped_.emplace_back(paths_[stripe].in_memory, writer_);
  }
  latest_.region = {served.format, latest_restore(earlier_[0], served.restore)};
  latest_.replaced = replaced_by(latest_.region.restore, earlier_[0]);

  Recalled recalled{latest_.region, {}};
  for (const std::vector<SavedPosition>& lines : std::exchange(earlier_, {})) {
    Seen& furthest = recalled.seen.emplace_back();
    for (const SavedPosition& line : lines) {
      if (line.region == latest_.region && line.seen.index > furthest.index) furthest = line.seen;
    }
  }
  return recalled;
}

void SavedPositions::note(std::uint32_t stripe, const Seen& seen) {
  SavedPosition position = latest_;
  position.seen = seen;
  mapped_[stripe].write(position);
  saver_->note(stripe, position);
}

}  // namespace fablock::detail::word
