#include "inspect/check.hpp"

#include <mutex>

#include "catalogue/lost_commits.hpp"
#include "column/record.hpp"
#include "fabric/locate.hpp"
#include "inspect/batches.hpp"
#include "inspect/columns.hpp"
#include "inspect/offices.hpp"
#include "inspect/report.hpp"
#include "lock/census.hpp"
#include "membership/check.hpp"
#include "platform/fail.hpp"
#include "reclaim/baton.hpp"

namespace fablock::inspect {
namespace {

constexpr std::size_t kLinesPerBatch = 16'384;

class Checker {
 public:
  Checker(const Region& region, Scope scope)
      : region_(region),
        fabric_(*region.fabric),
        layout_(is_unrestored_backup(*region.pool) ? region.layout
                                                   : region.layout.seen_through(region.pool->costs())),
        seats_(open_seats(fabric_, layout_, 0)),
        scope_(scope) {}

  Verdict run() && {
    verdict_.backup = is_unrestored_backup(*region_.pool);
    const Result<> joinable =
        verdict_.backup ? Result<>() : attempt([&] { require_joinable(*region_.pool); });
    if (!joinable) add("header", {}, joinable.error().what());
    for (const std::string& fault : check_seats(fabric_, *region_.pool, layout_)) add("seat", {}, fault);
    if (baton_is_damaged(fabric_, layout_)) add("seat", {}, "the line that says who sweeps is damaged");
    for (const std::string& fault : check_catalogue(fabric_, layout_)) add("catalogue", {}, fault);
    for (const std::string& fault : check_offices(region_)) add("office", {}, fault);
    list();
    check_extents();
    const std::size_t batch = kLinesPerBatch / (seats_.size() + DomainLines::kFixedLines);
    in_batches(entries_.size(), batch, [&](std::size_t first, std::size_t count) {
      check_domains(std::span(entries_).subspan(first, count));
    });
    check_long_columns();
    std::ranges::sort(verdict_.faults, {},
                      [](const Fault& fault) { return std::tie(fault.part, fault.domain, fault.message); });
    return std::move(verdict_);
  }

 private:
  template <class... Parts>
  void add(std::string part, std::string domain, const Parts&... message) {
    const std::scoped_lock lock(mutex_);
    verdict_.faults.push_back({std::move(part), std::move(domain), text(message...)});
  }

  // An index with no domain keeps its lock for the next one, so it gets an entry with no name.
  void list() {
    std::vector<std::string> named_already;
    const Result<> listed = attempt([&] {
      std::vector<DomainEntry> domains = list_domains(fabric_, layout_, &named_already);
      verdict_.domains = domains.size();
      entries_.resize(highest_index(fabric_, layout_) + 1);
      for (DomainIndex index = 0; index < entries_.size(); ++index) entries_[index].index = index;
      for (DomainEntry& entry : domains) entries_.at(entry.index) = std::move(entry);
    });
    if (!listed.is(Errc::corrupt)) listed.value();
  }

  void check_extents() {
    std::vector<const DomainEntry*> by_address;
    for (const DomainEntry& entry : entries_) {
      if (!entry.name.empty()) by_address.push_back(&entry);
    }
    std::ranges::stable_sort(by_address, {}, [](const DomainEntry* entry) { return entry->extent.address; });
    const auto end = [](const Extent& extent) { return extent.address + extent.size; };
    const DomainEntry* furthest = nullptr;
    for (const DomainEntry* entry : by_address) {
      const Extent data = layout_.data(layout_.stripe_of(entry->index));
      if (entry->extent.address < data.address || end(entry->extent) > end(data)) {
        add("extent", entry->name, "it lies outside its stripe's space for data");
      }
      if (furthest != nullptr && entry->extent.address < end(furthest->extent) &&
          still_there(region_, *furthest) && still_there(region_, *entry)) {
        add("extent", entry->name, "it overlaps that of '", furthest->name, "'");
      }
      if (furthest == nullptr || end(entry->extent) > end(furthest->extent)) furthest = entry;
    }
  }

  void check_domains(std::span<const DomainEntry> entries) {
    std::vector<DomainIndex> indices;
    for (const DomainEntry& entry : entries) indices.push_back(entry.index);
    const std::vector<Census> censuses = take_census(
        fabric_, layout_, indices, seats_, [](Seat) { return Life{0}; }, Depth::every_slot);
    std::vector<RecordedColumn> columns;
    for (std::size_t i = 0; i < entries.size(); ++i) {
      if (check_lock(entries[i], censuses[i])) columns.push_back({&entries[i], censuses[i].record.cargo});
    }
    if (scope_ == Scope::table) return;
    for (const RecordedColumn& column : columns) check_age_of_record(*column.entry);
    Verdict found;
    const std::vector<const DomainEntry*> left = check_short_columns(region_, columns, found);
    add(std::move(found));
    const std::scoped_lock lock(mutex_);
    long_columns_.insert(long_columns_.end(), left.begin(), left.end());
  }

  void check_age_of_record(const DomainEntry& entry) {
    if (region_.pool->costs().network) return;
    const LostCommits lost{fabric_, layout_, entry, *region_.pool};
    if (lost.went_back(read_record(fabric_, layout_, entry.index)))
      add("lock", entry.name, lost.error().what());
  }

  // Neighbours lie on different stripes. Over a network the threads mostly wait.
  void check_long_columns() {
    const auto check_one = [&](std::size_t i, std::size_t /*count*/) {
      Verdict found;
      check_column(region_, *long_columns_[i], found);
      add(std::move(found));
    };
    in_batches(long_columns_.size(), 1, check_one,
               region_.pool->costs().network ? kBulkReadsAtOnce : kUsualThreads);
  }

  void add(Verdict found) {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(found.faults, std::back_inserter(verdict_.faults));
    verdict_.rows += found.rows;
    verdict_.row_bytes += found.row_bytes;
  }

  // True if there is a domain, and its record can be trusted for the tail of its column.
  bool check_lock(const DomainEntry& entry, const Census& census) {
    for (const std::string& damage : census.damage) add("lock", title(entry), damage);
    for (const Seat seat : census.stray_tags)
      add("lock", title(entry), "the slot of seat ", seat, " has a damaged tag");
    if (census.flipped_tag) add("lock", title(entry), "its record has a damaged tag");
    if (census.torn && census.damage.empty()) {
      const Result<Record> record =
          attempt([&] { return read_undamaged_record(fabric_, layout_, entry.index, &*region_.pool); });
      if (record.is(Errc::corrupt)) return add("lock", title(entry), record.error().what()), false;
    }
    if (entry.name.empty() || !census.damage.empty()) return false;
    if (entry.owns(census.record.cargo)) return true;
    if (still_there(region_, entry)) add("lock", entry.name, "its record belongs to another domain");
    return false;
  }

  static std::string title(const DomainEntry& entry) {
    if (entry.index == kCatalogueIndex) return std::string(kCatalogueName);
    return entry.name.empty() ? text("(index ", entry.index, ")") : entry.name;
  }

  const Region& region_;
  Fabric& fabric_;
  const Layout layout_;
  const std::vector<Seat> seats_;
  const Scope scope_;
  std::vector<DomainEntry> entries_;  // By index.
  std::vector<const DomainEntry*> long_columns_;
  std::mutex mutex_;
  Verdict verdict_;
};

}  // namespace

Verdict check_region(const std::string& name, const OpenOptions& options, Scope scope) {
  const Result<Verdict> verdict = attempt(
      [&] { return Checker(Region(open_pool(name, options, Intent::read), Region::InBulk{}), scope).run(); });
  if (verdict.is(Errc::bad_region)) return {.faults = {{"header", {}, verdict.error().what()}}};
  return verdict.value();
}

}  // namespace fablock::inspect
