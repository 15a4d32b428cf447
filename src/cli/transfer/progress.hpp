// Says on standard error how many rows a long job has done.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <optional>

namespace fablock::cli {

class Progress {
 public:
  // A terminal is always shown it, in one line that goes at the end. Anything else gets lines, if `is_asked`.
  Progress(std::string_view verb, bool is_asked, std::optional<std::uint64_t> total = {})
      : verb_(verb), total_(total), is_shown_(is_asked || is_on_a_terminal_) {}
  Progress(const Progress&) = delete;
  ~Progress() {
    if (is_on_a_terminal_) std::fputs(kClearLine, stderr);
  }

  void reach(std::uint64_t rows) {
    const auto now = std::chrono::steady_clock::now();
    if (!is_shown_ || now < next_) return;
    next_ = now + (is_on_a_terminal_ ? std::chrono::milliseconds(200) : std::chrono::seconds(1));
    const std::string of = total_ ? fmt::format(" of {}", *total_) : "";
    const std::string line = fmt::format("{}{} {}{} rows{}", is_on_a_terminal_ ? kClearLine : "", verb_, rows,
                                         of, is_on_a_terminal_ ? "" : "\n");
    std::fputs(line.c_str(), stderr);
  }

 private:
  static constexpr const char* kClearLine = "\r\033[K";

  const std::string_view verb_;
  const std::optional<std::uint64_t> total_;
  const bool is_on_a_terminal_ = isatty(STDERR_FILENO) != 0, is_shown_;
  std::chrono::steady_clock::time_point next_{};
};

}  // namespace fablock::cli
