// The counts of a file's writes, as a mark has them. Each is in a line of the mark's page, from the second
// on, and follows the same line of the file's page of counts.
#pragma once

#include <atomic>
#include <mutex>

#include "fabric/fabric.hpp"
#include "fabric/file/mark.hpp"
#include "platform/fault_watch.hpp"

namespace fablock::detail {

struct alignas(kLineBytes) CountLine {
  std::atomic<std::uint64_t> count;
};
inline constexpr std::size_t kCountLines = kMarkBytes / kLineBytes;
using CountPage = std::span<CountLine, kCountLines>;

// Whether the mark, which must be of this very file, has counted a write that the file has not.
bool has_later_writes(const Descriptor& mark_file, const Mark& mark, CountPage file);

// Gives such a mark the file's counts, without mapping it. A writer that was held up may lower them.
void put_write_counts(const Descriptor& mark_file, const Mark& mark, CountPage file);

// A mark's page, mapped. Until it follows one, it remembers nothing.
class MarkedWrites {
 public:
  MarkedWrites() = default;
  MarkedWrites(const MarkedWrites&) = delete;
  ~MarkedWrites();

  // Call it again if the mark may have been made anew. Other threads may be counting.
  void follow(const Descriptor& mark_file, const Mark& mark);

  // Read it before the file's count is raised, and give it to raise() afterwards.
  std::uint64_t peek(std::size_t line) const;
  // False if the mark had that count already, so that the file has gone back.
  bool raise(std::size_t line, std::uint64_t seen, std::uint64_t count) const;
  // As FaultWatch::lost().
  bool lost() const { return page_ != nullptr && faults_->lost(); }

 private:
  std::mutex following_;
  std::atomic<CountLine*> page_ = nullptr;
  std::unique_ptr<FaultWatch> faults_;  // Made before the page is set.
  ino_t inode_ = 0;
  std::atomic<std::uint64_t> tag_ = 0;
};

}  // namespace fablock::detail
