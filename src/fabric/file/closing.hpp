// Whether all of a file is on its disk. The last peer to close syncs it and says so, and the next takes that
// back, on the disk too, before it writes. Only such a file is used again after the kernel's cache has gone.
//
// It is one word that this machine's processes share, so a closer that is paused holds nobody up:
//   C1. A closer sets the word, then sees that no other peer is there, then syncs. It declares the file
//   closed
//       only if the word is still its own.
//   C2. A joiner shows that it is there, and then looks at the word. So one of the two sees the other.
//   C3. The word says "open" only once the disk has something other than "closed".
#pragma once

#include <atomic>
#include <functional>

#include "fabric/file/mapping.hpp"

namespace fablock::detail {

class Closing {
 public:
  // Not for a device. The medium and the mapping must outlive it.
  Closing(const Medium& medium, const Mapping& mapping);

  // It holds for the boot that the file was stamped with at the time, and so ends with a restore's first
  // step.
  bool closed() const;
  // For a peer that has shown itself, and has yet to write.
  void reopen() const;
  // `sync_if_alone` gives false if another peer is there, or the sync fails.
  void close(const std::function<bool()>& sync_if_alone) const;

 private:
  std::uint64_t closed_word() const;
  void sync_word() const;

  const Medium& medium_;
  std::byte* const page_;
  std::atomic<std::uint64_t>& word_;
};

}  // namespace fablock::detail
