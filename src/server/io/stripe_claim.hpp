// Keeps a second server off one stripe of a file, or off all of it during a first start.
//
// It is a lock on a byte, which any reader can deny with a shared one. A server that meets that takes a
// shared lock too, which keeps out every server that got an exclusive one or ever could. Those that share the
// byte settle it by a word of the file, which no reader can write. That word names its holder, and is taken
// from none but one that is seen to have exited.
#pragma once

#include <atomic>
#include <optional>

#include "fabric/file/label.hpp"
#include "fabric/file/mapping.hpp"

namespace fablock::detail::server {

class StripeClaim {
 public:
  // The kernel may let go of a killed process's locks some time after it has reported the exit.
  static constexpr std::chrono::seconds kLocksLinger{2};

  // Fails with Errc::already_exists if another server has it, or may have. The medium must outlive it.
  StripeClaim(const Medium& medium, const Label& label, std::uint32_t stripe);
  // Of what the stripes share. It keeps formats out too, and waits as a ByteLock does.
  explicit StripeClaim(const Medium& medium);
  StripeClaim(const StripeClaim&) = delete;
  ~StripeClaim();

 private:
  bool try_alone();
  bool try_share();
  void forget_holder() const;
  bool try_take_word();

  const Medium& medium_;
  const std::int64_t byte_;
  const std::uint64_t word_at_;
  std::optional<Mapping> mapping_;  // Only beside a reader's lock.
  std::atomic<std::uint64_t>* word_ = nullptr;
};

}  // namespace fablock::detail::server
