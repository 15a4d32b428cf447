// Reads a store's pages, so that damage is found before anybody needs them. Damage is a fault of the store.
#pragma once

#include "server/core/store_maintenance.hpp"

namespace fablock::detail::server {

// It need not outlive a call.
class Scrubber {
 public:
  explicit Scrubber(Store& store) : inside_(store) {}

  // Checks every stored page, a few at each turn of the loop. A fault cancels it.
  void scrub(Step done) const { scrub_from(0, std::move(done)); }
  // One such turn, even after a fault. Gives the page to go on from. Tidy the store afterwards.
  PageNumber scrub_some(PageNumber first) const;
  // Checks some stored pages, from that one on, as the disk itself has them. Gives the page to go on from,
  // unless it has reached the end.
  void check_file(PageNumber first, std::size_t max_bytes,
                  std::function<void(std::optional<PageNumber>)> done) const;

 private:
  void scrub_from(PageNumber first, Step done) const;

  StoreMaintenance inside_;
};

}  // namespace fablock::detail::server
