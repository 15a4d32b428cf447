// The end of a run in parts that keeps accounts. The parts share nothing but the region, so they exchange
// their accounts through columns. Each then audits its share of the columns, and part 0 adds up the results.
#pragma once

#include "report/report.hpp"
#include "run/audit_followers.hpp"

namespace fablock::bench {

// Every part reads all of the first. The second holds a word for each writer and column, so a part reads only
// the rows that are meant for it.
inline constexpr std::string_view kExchangeColumn = "bench/parts", kAccountsColumn = "bench/accounts";
inline constexpr std::uint64_t kExchangeBytes = std::uint64_t{1} << 30;

// For part 0 it gives the results of the whole run, and for the others their own. A part that says nothing in
// time is a violation.
Results gather(Board& board, detail::Pool& memory, RowAudit& audit, AuditFollowers& followers, Results mine);

}  // namespace fablock::bench
