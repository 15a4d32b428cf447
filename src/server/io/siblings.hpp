// Shows that a stripe may have left a file that has several. Its stale part stays behind, and looks whole.
//
// So each server keeps a word in the file's first page, which names a stripe that no server had from this
// file when its own stripe last took a client's write.
#pragma once

#include "fabric/file/label.hpp"
#include "server/core/environment.hpp"

namespace fablock::detail::server {

class Siblings {
 public:
  // For the server of `stripe`. The medium and the disk must outlive it.
  Siblings(const Medium& medium, Disk& disk, const Label& label, std::uint32_t stripe);

  // Call it before a client's write is confirmed. Not thread-safe.
  void note_write();

  // What the server of that stripe last noted.
  static std::optional<std::uint32_t> missed_by(const Medium& medium, std::uint32_t stripe);

 private:
  std::optional<std::uint32_t> first_absent() const;

  const Medium& medium_;
  Disk& disk_;
  const Label label_;
  const std::uint32_t stripe_;
  std::optional<std::uint32_t> noted_;
  Time next_look_ = Time::min();
};

}  // namespace fablock::detail::server
