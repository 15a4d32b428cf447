// Watches a region with no seat and no delay, and times what follows each victim's revocation.
#pragma once

#include <optional>

#include "fablock/table.hpp"
#include "region/layout.hpp"

namespace fablock::bench {

struct Victim {
  Identity identity;
  std::vector<detail::DomainIndex> held{};  // Those not yet seen reclaimed.
  std::optional<detail::Time> cut{}, revoked{}, reclaimed{}, swept{};
};

class Stopwatch {
 public:
  explicit Stopwatch(const std::string& url);

  // Notes the time of whatever has happened since the last look.
  void look(std::span<Victim> victims);

 private:
  void drop_reclaimed(std::span<Victim> victims);

  std::shared_ptr<detail::Pool> pool_;
  std::unique_ptr<detail::Fabric> observer_;
  detail::Layout layout_;
};

}  // namespace fablock::bench
