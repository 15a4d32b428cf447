#include "catalogue/find_many.hpp"

#include "catalogue/scan.hpp"
#include "catalogue/writer.hpp"
#include "platform/hash.hpp"
#include "platform/interruption.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

// Fewer names than this are found in their chains in a few round trips.
constexpr std::size_t kManyNames = 256;
// The scattered reads of one name's chain cost a server and a client as much as this many entries in order,
// or in packs.
constexpr std::size_t kEntriesWorthAName = 16, kPackedEntriesWorthAName = 64;
constexpr PackNumber kPacksPerRead = 128;
// Their entries are two megabytes.
constexpr std::size_t kPacksPerScan = 16;
// A pack that lacks fewer is left as it is.
constexpr DomainIndex kWorthAPack = 32;
constexpr std::chrono::seconds kPatienceOfACreator{1};

// The names that are wanted, in a hash table that takes one allocation.
class Wanted {
 public:
  Wanted(std::span<const std::string> names, std::span<std::optional<DomainEntry>> found)
      : names_(names), found_(found), slots_(std::bit_ceil(2 * names.size()), kEmpty) {
    for (std::size_t place = 0; place < names.size(); ++place) {
      std::size_t& slot = slot_of(names[place]);
      if (slot != kEmpty) repeats_.emplace_back(place, slot);
      slot = std::min(slot, place);
    }
    missing_ = names.size() - repeats_.size();
  }

  std::size_t missing() const { return missing_; }
  bool has_repeats() const { return !repeats_.empty(); }

  void offer(const DomainEntry& entry) {
    const std::size_t place = slot_of(entry.name);
    if (place == kEmpty || found_[place]) return;
    found_[place] = entry;
    --missing_;
  }

  void answer_repeats() {
    for (const auto& [place, first] : repeats_) found_[place] = found_[first];
  }

 private:
  static constexpr std::size_t kEmpty = ~std::size_t{0};

  std::size_t& slot_of(std::string_view name) {
    for (std::size_t at = hash(std::span(name));; ++at) {
      std::size_t& slot = slots_[at & (slots_.size() - 1)];
      if (slot == kEmpty || names_[slot] == name) return slot;
    }
  }

  std::span<const std::string> names_;
  std::span<std::optional<DomainEntry>> found_;
  std::vector<std::size_t> slots_;                            // Places among the names.
  std::vector<std::pair<std::size_t, std::size_t>> repeats_;  // A place, and the first of that name.
  std::size_t missing_ = 0;
};

}  // namespace

FoundDomains find_many(const Member& member, std::span<const std::string> names) {
  FoundDomains found{std::vector<std::optional<DomainEntry>>(names.size())};
  if (names.size() < kManyNames || !member.pool.costs().network) return found;
  const LateLine root_line = member.fabric.read_later(kRootLine);
  const Result<DomainIndex> highest = attempt([&] { return highest_index(member.fabric, member.layout); });
  if (highest.is(Errc::corrupt) || *highest > names.size() * kPackedEntriesWorthAName) return found;

  Wanted wanted(names, found.entries);
  const auto offer = [&](const DomainEntry& entry) { wanted.offer(entry); };
  const PackNumber end = (*highest + kPackEntries - 1) / kPackEntries;
  std::vector<DomainIndex> packed;
  while (packed.size() < end && wanted.missing() != 0) {
    const auto first = static_cast<PackNumber>(packed.size());
    std::ranges::copy(read_packs(member, first, std::min(first + kPacksPerRead, end), offer),
                      std::back_inserter(packed));
  }

  // A pack that has all its indices can lack nothing.
  std::vector<PackNumber> lacking;
  std::size_t entries = 0, seen = 0;
  for (PackNumber pack = 0; pack < packed.size(); ++pack) {
    const DomainIndex indices = std::min(kPackEntries, *highest + 1 - first_index_of(pack));
    seen += packed[pack] == indices ? indices : 0;
    if (packed[pack] >= indices) continue;
    lacking.push_back(pack);
    entries += indices;
  }
  found.saw_all = entries <= wanted.missing() * kEntriesWorthAName;
  if (!found.saw_all) lacking.clear();
  for (std::span rest(lacking); !rest.empty() && wanted.missing() != 0;) {
    const std::span some = rest.first(std::min(rest.size(), kPacksPerScan));
    std::map<PackNumber, DomainIndex> live;
    for (const DomainEntry& entry : scan_entries(member.fabric, member.layout, some, *highest)) {
      offer(entry);
      ++seen;
      if (++live[pack_of(entry.index)] == packed[pack_of(entry.index)] + kWorthAPack)
        found.stale_packs.insert(pack_of(entry.index));
    }
    rest = rest.subspan(some.size());
  }
  wanted.answer_repeats();
  const Result<Root> root = attempt([&] { return decode_root(member.layout, root_line()); });
  const bool saw_every_index = seen == *highest;  // [absence-needs-every-entry]
  if (saw_every_index && !wanted.has_repeats() && !root.is(Errc::corrupt) && !root->changing())
    found.absence = std::make_shared<NamesAbsent>(NamesAbsent{root->creations});
  return found;
}

// Each hold is short, so that creators do not wait long.
void renew_packs(LockTable& locks, std::set<PackNumber> packs, std::span<const DomainIndex> created,
                 Time deadline) {
  const Member& member = locks.member();
  if (!has_packs(member.layout) || !member.pool.costs().network) return;
  // Many may open at once, and one of them is enough. A creator has just had the lock.
  const bool has_created = created.size() >= kManyNames;
  const Duration patience = has_created ? kPatienceOfACreator : Duration{};
  std::ignore = attempt_in_memory([&] {
    for (const DomainIndex index : created.first(has_created ? created.size() : 0))
      packs.insert(pack_of(index));
    const std::vector<PackNumber> numbers(packs.begin(), packs.end());
    for (std::span rest(numbers); !rest.empty() && !member.platform.expired(std::min(deadline, kFarOff));) {
      const std::span some = rest.first(std::min(rest.size(), kPacksPerScan));
      std::vector<Pack> made;
      with_catalogue(locks, std::min(deadline, member.platform.now() + patience),
                     [&](Hold& hold) { made = make_packs(member, some, tail_of(hold.grant().cargo)); });
      write_packs(member, made);
      rest = rest.subspan(some.size());
    }
  });
}

}  // namespace fablock::detail
