#include <fmt/format.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/terminal.hpp"
#include "cli/viewer.hpp"

namespace fablock::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kKeyDelay{30};

struct TopArguments {
  RegionArguments region;
  std::chrono::nanoseconds interval = std::chrono::seconds(1);
  std::uint64_t count = UINT64_MAX;
  bool json = false;
};

// Lets every table grow by the same number of rows until the screen is full.
std::vector<std::string> fit(const Sight& sight, std::size_t height) {
  const auto with_rows = [&](std::size_t rows) { return sight.draw(false, {rows, rows, rows, rows, rows}); };
  std::size_t fitting = 1;
  for (std::size_t step = std::bit_floor(height); step != 0; step /= 2) {
    if (with_rows(fitting + step).size() <= height) fitting += step;
  }
  return with_rows(fitting);
}

// The first report comes soon, so that the screen is not empty for a whole interval.
std::chrono::nanoseconds interval_before(std::uint64_t frame, const TopArguments& arguments) {
  return frame == 0 ? std::min(arguments.interval, inspect::kUsualWindow) : arguments.interval;
}

int on_screen(const TopArguments& arguments) {
  FullScreen screen;
  Viewer viewer(arguments.region);
  for (std::uint64_t frame = 0;; ++frame) {
    const auto due = Clock::now() + interval_before(frame, arguments);
    do {
      viewer.listen(std::min<Clock::duration>(kKeyDelay, due - Clock::now()));
      const FullScreen::Event event = screen.next_event();
      if (event == FullScreen::Event::quit) return EX_OK;
      if (event == FullScreen::Event::redraw) break;
    } while (Clock::now() < due);
    FullScreen::show(fit(viewer.look(), FullScreen::rows()));
  }
}

int as_stream(const TopArguments& arguments) {
  Viewer viewer(arguments.region);
  for (std::uint64_t frame = 0; frame < arguments.count; ++frame) {
    viewer.listen(interval_before(frame, arguments));
    const Sight sight = viewer.look();
    if (arguments.json) {
      print_json(sight.to_json(false));
    } else {
      print(fmt::format("{}\n\n", fmt::join(sight.draw(false, {}), "\n")));
    }
  }
  return EX_OK;
}

}  // namespace

Action declare_top(CLI::App& command) {
  const auto arguments = std::make_shared<TopArguments>();
  add_region(command, arguments->region);
  add_seconds(command, "-d,--interval", arguments->interval, "The time between reports (default: 1)");
  const CLI::Option* count =
      command.add_option("-n,--count", arguments->count, "Print this many reports, then exit")
          ->transform(whole_number(UINT64_MAX));
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock top /dev/shm/pool    # q quits",
                         "fablock top --json --interval 5 --count 12 tcp://127.0.0.1:7411"});
  return [arguments, count] {
    const bool live = isatty(STDOUT_FILENO) == 1 && !arguments->json && count->count() == 0;
    return live ? on_screen(*arguments) : as_stream(*arguments);
  };
}

}  // namespace fablock::cli
