// What remembers a stripe from outside its area, so that an old or a wrong disk shows. fabric/file/latest.hpp
// has the rule.
#pragma once

#include "fabric/file/latest.hpp"

namespace fablock::detail::server {

// A call may block and throw. Any thread may make one.
class StripeMarks {
 public:
  virtual ~StripeMarks() = default;

  // As it was before the area was opened, but for its place, which save() may change.
  virtual const Testimony& testimony() const = 0;
  // For a copy: the path of a mark by which another file of the pool has writes that this one lacks.
  virtual std::optional<std::string> mark_of_later_copy(const Claim& /*copy*/) const { return std::nullopt; }
  // Whether a client had written to any stripe of this file by then.
  virtual bool file_had_writes() const = 0;
  // As Claim::floors.
  virtual RestoredTo floors() const = 0;
  // The name of the Stint that this start of the server begins.
  virtual std::uint64_t begin_stint(std::span<const Stint> earlier) = 0;
  // One that is above `highest` and the marks'.
  virtual std::uint64_t next_restore(std::uint64_t highest) = 0;

  // Raises the marks durably, and makes them if need be.
  virtual void save(CopyRank rank) = 0;
  // After save(): the log is on disk up to that block. `writes` says that a client's are among the new ones.
  virtual void note_flush(std::uint64_t end, bool writes) = 0;
  // After save(): the file may have a restore's floors that the marks lack.
  virtual void note_floors() = 0;
};

}  // namespace fablock::detail::server
