// Visits processors for a revoker. A visit may queue behind a real-time thread, so one with a deadline is
// made on a thread of its own.
#pragma once

#include <map>
#include <mutex>

#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

class Visitor {
 public:
  // Each visit runs `there` on its processor.
  explicit Visitor(std::function<void()> there) : there_(std::move(there)) {}
  Visitor(const Visitor&) = delete;
  // Waits for the visits that are under way.
  ~Visitor();

  // Whether the thread that had the processor at the first call with this `purpose` is known to have been
  // switched out since. A visit that has not arrived by the deadline goes on, for a later call.
  bool saw_a_switch(unsigned processor, std::uint64_t purpose, Time deadline);

 private:
  struct Visit;
  using Key = std::pair<unsigned, std::uint64_t>;

  // Gives whether it is new, and so for the caller to make.
  std::pair<std::shared_ptr<Visit>, bool> find_or_add(const Key& key);

  const std::function<void()> there_;
  std::mutex mutex_;
  std::map<Key, std::shared_ptr<Visit>> visits_;
};

}  // namespace fablock::detail
