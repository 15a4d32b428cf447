// How far each consumer is behind, and how close it is to losing rows. It goes by the committed cursors.
#pragma once

#include "inspect/contents.hpp"

namespace fablock::inspect {

// A consumer is warned of once its unread rows use this much of what retention keeps.
inline constexpr double kRetentionUsedAtRisk = 0.75;

struct CursorLag {
  enum class State : std::uint8_t {
    ok,
    at_risk,
    overtaken,  // Rows that it has not committed are gone.
    missing,    // The domain has been removed, or cannot be read.
  };

  std::string name;
  std::uint64_t next = 0;
  bool is_dataset = false;
  std::uint64_t lag = 0;  // In a column's bytes with their overhead, or in a dataset's rows.
  // The size of the unread rows over the limit of bytes, or their age over the limit of age, whichever is
  // more.
  double retention_used = 0;
  State state = State::ok;
};

std::string_view name(CursorLag::State state);

struct ConsumerLag {
  std::string name;
  std::vector<CursorLag> cursors{};  // Those that its last opening named.
  std::string fault{};               // Why its cursors cannot be read.

  // Over all of them.
  std::uint64_t lag_bytes = 0, lag_rows = 0;
  double retention_used = 0;
  std::size_t count(CursorLag::State state) const {
    return std::ranges::count(cursors, state, &CursorLag::state);
  }
};

// Of those among the region's `domains`, or of only one, in order of name.
std::vector<ConsumerLag> read_consumers(const Region& region, std::span<const DomainEntry> domains,
                                        std::string_view only = {});

}  // namespace fablock::inspect
