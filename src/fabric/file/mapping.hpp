// A medium in this process's address space.
#pragma once

#include <atomic>
#include <memory>

#include "fablock/error.hpp"
#include "fabric/file/medium.hpp"
#include "platform/fault_watch.hpp"

namespace fablock::detail {

// Touching a hole on a full disk raises SIGBUS. So a page is first asked for with a call that can fail, which
// stands in for the page fault, and the answer is remembered. A page that goes after that is for the
// FaultWatch.
class Mapping {
 public:
  // Maps the first `size` bytes, shared. The medium must outlive the mapping.
  Mapping(const Medium& medium, std::uint64_t size);

  std::byte* data() const { return memory_.get(); }

  // Keeps a later mlockall() from filling every hole, at the price of the first page.
  void keep_sparse() const;

  // Lets the processes that map the file tell each other of holes, through counters in that part of it.
  void share_punches(std::uint64_t offset, std::uint64_t size);
  // Makes whole pages a hole, after share_punches(). False if the file system cannot.
  bool punch(std::uint64_t offset, std::uint64_t size) const;

  // Waits until the disk has the range's pages.
  void sync(std::uint64_t offset, std::uint64_t size) const;

  // Makes the range safe to touch, or fails with Errc::no_space. Any thread may call it.
  void reserve(std::uint64_t offset, std::uint64_t size, Intent intent) const;
  // Has every page asked for anew. The kernel may since have dropped it, and cached it again in a large
  // folio.
  void forget_reservations() const;

  // Calls `look(its offset in the range, part)` for each part of the range. It needs no space: a hole that
  // cannot be filled is shown as zeros. `look` is as for FaultWatch::survives().
  template <class Look>
  void read(std::uint64_t offset, std::size_t size, const Look& look) const {
    if (!try_read(offset, size, [&] { look(0, Bytes(data() + offset, size)); })) [[unlikely]] {
      read_by_pages(offset, size, look);
    }
    require_intact();
  }

  // Once it is, stores go nowhere and loads give zeros.
  bool lost() const { return faults_.lost(); }
  void require_intact() const {
    if (lost()) [[unlikely]] {
      fail_lost(loss_);
    }
  }
  // Once a peer has joined through it, a loss only ends that peer's life.
  void report_loss_as_revocation() { loss_ = Errc::revoked; }
  [[noreturn]] void fail_lost(Errc code) const;

 private:
  using Bytes = std::span<const std::byte>;

  struct Unmap {
    std::size_t size;
    void operator()(void* memory) const;
  };

  template <class Read>
  bool try_read(std::uint64_t offset, std::size_t size, const Read& read) const {
    return try_reserve(offset, size, Intent::read) && faults_.survives(read);
  }
  void read_by_pages(std::uint64_t offset, std::size_t size,
                     const std::function<void(std::size_t, Bytes)>& look) const;
  void require_whole_file() const;
  bool try_reserve(std::uint64_t offset, std::uint64_t size, Intent intent) const;
  bool reserve_pages(std::uint64_t group, std::uint64_t pages, Intent intent) const;
  std::span<std::byte> memory_of(std::uint64_t group, std::uint64_t pages) const;
  bool populate(std::span<std::byte> pages, Intent intent) const;
  std::atomic_ref<std::uint64_t> memo(std::uint64_t group) const;
  std::atomic<std::uint32_t>& punches_near(std::uint64_t group) const;

  const Medium& medium_;
  bool reads_allocate_;  // As on tmpfs, where a page that has been read can be written.
  std::uint64_t size_;
  std::unique_ptr<std::byte, Unmap> memory_;
  FaultWatch faults_;  // Of nothing, on a device.
  std::atomic<Errc> loss_ = Errc::bad_region;
  // A fixed number of entries, each about one group of pages. Losing one only repeats a system call.
  std::unique_ptr<std::uint64_t, Unmap> memos_;
  // Each counts the holes in some stretches of the file. A memo is good only for the count that it was made
  // at.
  std::span<std::atomic<std::uint32_t>> punches_;
};

// As mmap(2), but it fails with an Error, and mlockall(2) does not fill it.
void* map_unlocked(std::uint64_t size, int flags, int descriptor, const std::string& path,
                   Intent intent = Intent::write, std::uint64_t offset = 0);

}  // namespace fablock::detail
