// Reads every row of some columns, to verify their checksums.
#pragma once

#include "catalogue/catalogue.hpp"
#include "inspect/check.hpp"
#include "membership/lives.hpp"

namespace fablock::inspect {

// What was read of a domain that has since been deleted proves nothing.
bool still_there(const Region& region, const DomainEntry& entry);

struct RecordedColumn {
  const DomainEntry* entry;
  Cargo cargo;  // From its record, read earlier.
};

// How much of its extent each one's rows take, in one round trip. 0 where that cannot be read.
std::vector<std::uint64_t> bytes_of_rows(const Region& region, std::span<const RecordedColumn> columns);

using IsLive = std::function<bool(const SeatedLife&)>;
// Whether it has a limit of bytes and no held snapshot, and so drops old rows when it is full. One that has
// been deleted needs no room.
bool makes_its_own_room(const Region& region, const DomainEntry& entry, const IsLive& is_live);

// Short columns cost two round trips between them. A domain that has never had a row is an empty column.
// Gives those that are long or unusual, which it leaves to the next function.
std::vector<const DomainEntry*> check_short_columns(const Region& region,
                                                    std::span<const RecordedColumn> columns,
                                                    Verdict& verdict);
void check_column(const Region& region, const DomainEntry& entry, Verdict& verdict);

}  // namespace fablock::inspect
