#pragma once

#include <locale>

namespace fablock::test {

// While it exists, the program's locale puts commas between digits, as most users' locales do.
class GroupedDigits {
 public:
  GroupedDigits() = default;
  GroupedDigits(const GroupedDigits&) = delete;
  ~GroupedDigits() { std::locale::global(before_); }

 private:
  // Groups of one, so that small numbers show it too.
  struct Commas : std::numpunct<char> {
    std::string do_grouping() const override { return "\1"; }
  };

  const std::locale before_ = std::locale::global(std::locale(std::locale::classic(), new Commas));
};

}  // namespace fablock::test
