// What a restore has found to be lost, and the rows that it takes out. Any task may add to them.
#pragma once

#include <mutex>

#include "restore/restore.hpp"
#include "restore/survey.hpp"

namespace fablock::detail {

class Losses {
 public:
  Losses(const RestoreOptions& options, std::uint64_t table_id) : options_(options), table_id_(table_id) {}

  template <class... Parts>
  void name(const std::string& domain, const Parts&... parts) {
    const std::lock_guard lock(mutex_);
    named_.push_back({domain, text(parts...)});
  }
  void take(const DomainEntry& from, const FoundFrame& row, const FrameBody& body);
  void take(TakenRow row);
  bool any() const { return !named_.empty(); }  // While no task adds to them.
  const RestoreOptions& options() const { return options_; }
  // Hands over what is new. It must come before the writes that would keep a second run from finding it.
  void keep();
  // In order of domain.
  std::vector<Loss> all() &&;

 private:
  const RestoreOptions& options_;
  const std::uint64_t table_id_;
  std::mutex mutex_;
  std::vector<Loss> named_;
  std::size_t kept_ = 0;
  std::vector<TakenRow> taken_;
};

// "1 row", or "2 rows".
std::string count_of(std::size_t count, std::string_view noun);

}  // namespace fablock::detail
