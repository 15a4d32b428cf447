// Creating and deleting domains, any number at a time, for the catalogue's owner.
//
// Each is planned in memory, so that a refusal or damage changes nothing. Writing an entry's state is then
// the moment of its creation or deletion, and the chains and free lists follow.
#pragma once

#include "catalogue/catalogue.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

class Desk;

// The limits of retention that a column has from its creation. 0 stands for none.
struct NewLimits {
  std::uint64_t bytes = 0;
  std::uint64_t age_in_micros = 0;
};

// In retention/. Starts the writes that give a new column its limits, in an annex that holds zeros. Nobody
// can open it yet.
void post_new_limits(Member& member, Fabric& writes, const DomainEntry& entry, const NewLimits& limits);

// One call has seen a live entry at every index, and none with the names that it asks for. That stays true
// for as long as the root counts so many creations, so their chains need not be searched.
struct NamesAbsent {
  std::uint64_t creations = 0;
};

struct Creation {
  DomainEntry entry;   // Its name, and its size or 0 for the default. Afterwards, the domain of that name.
  bool begun = false;  // If the creation then fails, it may or may not have happened.
  std::optional<Error> refusal{};
  std::optional<NewLimits> limits{};
  std::shared_ptr<NamesAbsent> absence{};  // It moves on with a hold that creates for that call alone.
  bool got_limits = false;  // This creation has made the domain, which has an annex, with those limits.
};

// The deleter holds the domain's lock.
struct Deletion {
  DomainEntry entry;
  Epoch epoch = 0;
  std::uint64_t tail = 0;
  std::uint64_t used_bytes = 0;  // How much of the extent must be erased.
  bool has_redo = false;         // One is in force, so its area could not be erased beforehand.
  bool has_annex = false;
  bool begun = false;  // If the deletion then fails, it may or may not have happened.
  std::optional<Error> refusal{};
};

// Recovers the catalogue, if a change was cut short.
void make_catalogue_whole(Member& member, const Hold& catalogue);
// It also makes those that other peers have asked for at the desk.
void create_domains(LockTable& locks, Hold& catalogue, Desk& desk, std::span<Creation* const> creations,
                    Time deadline);
void delete_domains(LockTable& locks, Hold& catalogue, std::span<Deletion* const> deletions);

}  // namespace fablock::detail
