// All that is stored about one domain, but for its rows.
#pragma once

#include "fablock/schema.hpp"
#include "inspect/contents.hpp"
#include "inspect/seats.hpp"

namespace fablock::inspect {

struct SnapshotHold {
  RowNumber from = 0;
  Who who;
};

// A part that is damaged is empty, and has a fault instead.
struct Description {
  DomainEntry entry;
  DomainContents contents;
  std::optional<Schema> schema{};  // Only a dataset has one.
  std::optional<Retention> limits{};
  std::optional<std::vector<SourceInfo>> sources{};
  // Those of live peers. Only a peer can tell whether one's time is up.
  std::vector<SnapshotHold> holds{};
  std::vector<Who> readers{};  // The live peers that have a shared hold.
  std::vector<std::string> faults{};
};

// Fails with Errc::not_found unless a domain has that name.
Description describe_domain(const Region& region, std::string_view name);

}  // namespace fablock::inspect
