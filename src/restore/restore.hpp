// Puts a region back into service after it has lost writes or been damaged. The back end only shuts everybody
// out and lets them back in. What the lines mean is known on this side alone.
#pragma once

#include "catalogue/floors.hpp"
#include "fablock/column.hpp"

namespace fablock::detail {

struct Loss {
  std::string domain;  // Empty if its name is lost too.
  std::string what;

  auto operator<=>(const Loss&) const = default;  // NOLINT(modernize-use-nullptr)
};

// An intact row that the restore takes out of its column.
struct TakenRow {
  std::string domain;
  Position position = 0;
  Epoch epoch = 0;
  std::vector<std::byte> contents;
  bool block = false;  // A dataset's, as it was stored. Its position is the number of its first row.
};

struct RestoreOptions {
  std::optional<Epoch> above{};  // An epoch that is known to have been granted.
  // Must make the rows durable elsewhere, or throw. It is called before they are taken out.
  std::function<void(std::span<const TakenRow>)> save{};
  // The same for losses, since a second run cannot see what the first has put right.
  std::function<void(std::uint64_t table_id, std::span<const Loss>)> note{};
  // Each stripe is as it was at one moment, as a server keeps it, and a file that has all its writes. A
  // power loss under a mapping can leave a row without the record that committed it.
  bool ordered_writes = false;
  bool lacks_writes = false;  // A server or a mark says so, though the table may show no loss.
  bool rehearsal = false;  // It leaves out the locks' slots, which are most of a table and tell of no loss.
  // A rehearsal has found no loss, and nobody has written since. So no row is damaged, or has lost a part.
  bool rehearsed = false;
  bool in_service = false;  // Peers go on writing under this rehearsal.
};

struct Restored {
  Floors floors;
  std::size_t domains = 0;
  std::vector<Loss> losses{};
  std::uint64_t table_id = 0;
};

struct Recalled {
  Floors floors{};
  bool complete = false;  // If not, a restore may have gone higher.
};

// Remembers how high restores have raised a table, outside the region, where no backup takes it back.
class RestoreNotes {
 public:
  virtual ~RestoreNotes() = default;

  virtual Recalled recall(std::uint64_t table_id) = 0;
  // Fails if a note that a later restore would trust cannot be written.
  virtual void keep(std::uint64_t table_id, const Floors& floors) = 0;
};

// Fails if a restore would. For a region that is still in service, which a failed restore would shut.
void require_restorable(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options);

// For a pool that nobody else can reach, and whose lives have all ended. If it is cut short, by a kill or
// a power loss, it can be run again with the same result. It accepts any loss: see rehearsal.hpp.
Restored restore_table(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options);

}  // namespace fablock::detail
