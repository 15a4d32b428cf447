// One step of reading a stripe's file for damage. It passes over every cache, which would hide that of the
// pages that are most in use.
#pragma once

#include <optional>

#include "server/core/pages.hpp"

namespace fablock::detail::server {

class FileCheck {
 public:
  // Of up to `count` stored pages from `first` on, and the directories above them.
  FileCheck(Pages& pages, const Area& area, PageNumber first, std::size_t count);

  // It blocks. No checkpoint that began after this was made may have written anything yet.
  void run(Disk& disk);

  const std::optional<std::string>& damage() const { return damage_; }
  // Empty at the stripe's end.
  std::optional<PageNumber> next() const {
    return next_ < area_.pages() ? std::optional(next_) : std::nullopt;
  }

 private:
  void check(Disk& disk, std::span<const StoredNode> neighbours);

  const Area& area_;
  std::vector<StoredNode> nodes_;
  PageNumber next_;
  std::optional<std::string> damage_;
};

}  // namespace fablock::detail::server
