// For the restore of a store with a fault: goes on from whatever has survived.
#pragma once

#include "server/core/store_maintenance.hpp"

namespace fablock::detail::server {

// It need not outlive a call.
class Salvage {
 public:
  using Done = std::function<void(const std::vector<std::string>& losses)>;

  explicit Salvage(Store& store) : inside_(store) {}

  // Checks a few stored pages from that one on, even after a fault. Gives the page to go on from, or 0 at the
  // end, and a sentence for all the damage that is known by then, which run() would go on without.
  std::pair<PageNumber, std::vector<std::string>> find_damage(PageNumber first) const;
  // Leaves the store above that index, and closed to all but a restore. Gives a sentence for each loss. It
  // includes Store::start(), and may throw as that does.
  void run(Index above, Done done) const;

 private:
  // Gives the highest of their indexes.
  Index apply_what_was_found() const;
  void close_and_rebase(Index above, const Done& done) const;
  std::vector<std::string> take_losses() const;

  StoreMaintenance inside_;
};

}  // namespace fablock::detail::server
