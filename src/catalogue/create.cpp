#include "catalogue/column_lines.hpp"
#include "catalogue/desk_round.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/gathering_fabric.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/plan.hpp"
#include "catalogue/quota_left.hpp"
#include "catalogue/side_by_side.hpp"
#include "catalogue/unsettled.hpp"
#include "catalogue/writer.hpp"
#include "fabric/order.hpp"
#include "fabric/silence_limit.hpp"
#include "lock/slot.hpp"

namespace fablock::detail {
namespace {

// Damage can turn a record back by one write if its writer has just died, and a domain must not depend on
// that one.
constexpr int kWritesToOutlastDamage = 2;

// A stale handle has an old index's lock only for a moment, unless its peer is paused.
constexpr std::chrono::milliseconds kPatienceForAnIndex{20};

// Behind servers every byte of a row crosses networks and disks. On memory, rows that shared a line would
// make each writer fetch it first. See journal/dense-rows.md.
RowFraming framing_for(const Member& member, const DomainEntry& entry) {
  const std::uint64_t largest =
      member.layout.for_servers() ? entry.extent.size : member.layout.stripe_bytes();
  return {.dense = member.pool.costs().network && !entry.dataset && may_be_dense(largest)};
}

// Gives `entry` an index and an extent, from the first stripe that has both.
std::optional<Error> place(const Member& member, Plan& plan, QuotaLeft& quota_left, DomainEntry& entry,
                           std::span<const DomainIndex> avoided) {
  const Geometry& geometry = plan.change.layout().geometry();
  const std::uint64_t pages = pages_for(entry.extent.size);
  const std::string what = "create '" + entry.name + "'";
  std::optional<Error> over_quota = quota_left.refusal_of(what, entry.extent.size);
  bool has_index = false;
  for (std::uint32_t tried = 1; tried <= geometry.stripes; ++tried) {
    const std::uint32_t stripe = (plan.root.creations + tried) % geometry.stripes;
    // A few of a stripe's links lie in the stripe itself. See hear_from_stripes().
    std::optional<UnlessSilent> briefly;
    if (stripe != 0 && can_lose_one_stripe(member)) briefly.emplace(member.platform, member.fabric);
    ExtentAllocator allocator(plan.change, stripe, avoided);
    plan.change.prefetch(allocator.lines());
    entry.index = allocator.next_index();
    if (entry.index == 0 || entry.index > quota_left.last_index()) continue;
    if (over_quota) return over_quota;
    has_index = true;
    if (const ExtentAllocator::Node host = allocator.find_gap(pages)) {
      entry.extent.address = allocator.take(host, pages);
      quota_left.note_new_extent(entry.extent.size);
      ++plan.root.creations;
      return {};
    }
  }
  if (!has_index) return quota_left.refusal_for_want_of_an_index(what);
  return Error(Errc::pool_full, text("cannot create '", entry.name, "': the pool has no free extent of ",
                                     entry.extent.size, " bytes", remedy_for_no_extent(member.layout)));
}

std::vector<std::string_view> names_of(std::span<Creation* const> creations) {
  std::vector<std::string_view> names;
  for (const Creation* creation : creations) names.push_back(creation->entry.name);
  return names;
}

class Creator {
 public:
  Creator(LockTable& locks, Hold& catalogue, DeskRound& desk, std::span<Creation* const> own, Time deadline)
      : locks_(locks),
        member_(locks.member()),
        layout_(member_.layout),
        catalogue_(catalogue),
        desk_(desk),
        highest_(tail_of(catalogue.grant().cargo)),
        own_(own),
        deadline_(deadline) {}

  void run() {
    Plan plan = plan_with_renewed_indices(names_of(own_));
    if (!added_.empty()) carry_out(plan);
    const std::shared_ptr<NamesAbsent>& absence = own_.front()->absence;
    const auto is_of_that_call = [&](const Creation* one) { return one->absence == absence; };
    const bool was_alone = std::ranges::all_of(creations_, is_of_that_call);  // [absence-of-one-call]
    if (was_alone && is_known_absent(*own_.front())) absence->creations = plan.root.creations;
    for (std::size_t i = 0; i < creations_.size(); ++i) *creations_[i] = std::move(answers_[i]);
  }

 private:
  // Once the other stripes have their lines, the rest needs stripe 0 alone. Nobody looks at those lines yet,
  // so the root says that a change is under way only for that rest, which takes no round trip. But a few of
  // the links of free space lie in other stripes.
  void carry_out(Plan& plan) {
    const DomainIndex highest = std::max(highest_, std::ranges::max(added_, {}, &DomainEntry::index).index);
    reserve_lines(highest);
    Result<> prepared;
    const auto prepare_stripes = [&] {
      prepared =
          prepare_or_leave_unsettled(member_, plan.root, stripes_to_write(), [&] { prepare(plan, highest); });
    };
    // See erase_annexes().
    if (!limited_.empty() && plan.change.line(kRetentionBell) == Line{}) ring_timekeeper();
    const bool edits_other_stripes = plan.change.edits_other_stripes();  // [lists-under-the-root]
    if (!edits_other_stripes) prepare_stripes();
    prepared.value();
    while_changing(member_.fabric, layout_, plan.root, [&] {
      if (edits_other_stripes) prepare_stripes();
      if (!prepared) return;
      // The timekeeper looks at new indices unasked, and again for as long as a change is under way.
      if (!limited_.empty() && limited_.begin()->first <= highest_) ring_timekeeper();  // [old-index-rings]
      open_new_indices(plan.change, highest);
      for (std::size_t i = 0; i < creations_.size(); ++i) creations_[i]->begun = answers_[i].begun = true;
      write(plan.change);
    });
    prepared.value();
  }

  void ring_timekeeper() { write_word(member_.fabric, kRetentionBell, member_.platform.random() | 1); }

  // Each stripe keeps its own writes in order, so all of them travel together.
  void prepare(Plan& plan, DomainIndex highest) {
    const Stripes stripes = stripes_to_write();
    if (const Stripes others = stripes & ~only_stripe(0))
      member_.fabric.catch_up(std::countr_zero(others) * layout_.stripe_bytes());
    erase_annexes(plan);
    member_.fabric.fence();
    member_.fabric.follow(0);
    post_locks_and_columns(highest, plan.root.epoch_floor);
    member_.fabric.follow(stripes);  // [stripes-before-entries]
    plan.change.write_to_other_stripes();
  }

  Stripes stripes_to_write() const {
    const DomainIndex last = added_.empty() ? 0 : std::ranges::max(added_, {}, &DomainEntry::index).index;
    Stripes stripes = 0;
    for (const DomainEntry& entry : added_) stripes |= only_stripe(layout_.stripe_of(entry.index));
    for (DomainIndex index = highest_ + 1; index <= last; ++index)
      stripes |= only_stripe(layout_.stripe_of(index));
    return stripes;
  }

  Plan plan_with_renewed_indices(std::span<const std::string_view> names) {
    for (;;) {
      Plan plan = make_plan(member_, catalogue_, names, kEveryStripe, [&](Plan& attempt) { fill(attempt); });
      if (desk_.drop_withdrawn()) continue;
      hear_from_stripes();
      const std::size_t known = busy_.size();
      std::vector<DomainEntry> reused;
      std::ranges::copy_if(added_, std::back_inserter(reused),
                           [&](const DomainEntry& entry) { return entry.index <= highest_; });
      if (!reused.empty()) {
        side_by_side(member_, reused.size(),
                     [&](std::size_t i) { renew_unless_busy(reused[i], plan.root.epoch_floor); });
      }
      if (busy_.size() == known) return plan;
    }
  }

  // A stripe that is out already need not be left unsettled. The wait for it is left to the caller.
  void hear_from_stripes() {
    if (!member_.pool.costs().network) return;
    const Stripes stripes = stripes_to_write() & ~heard_;
    std::vector<Address> lines;
    for (std::uint32_t stripe = 1; stripe < layout_.geometry().stripes; ++stripe) {
      if ((stripes & only_stripe(stripe)) != 0) lines.push_back(stripe * layout_.stripe_bytes());
    }
    const UnlessSilent briefly(member_.platform, member_.fabric);
    for (const Address line : lines) request_line(member_.fabric, line);
    member_.fabric.fence();
    for (const Address line : lines) load_line(member_.fabric, line);
  }

  void fill(Plan& plan) {
    added_.clear();
    answers_.clear();
    limited_.clear();
    heard_ = 0;
    quota_left_.reset();
    creations_before_ = plan.root.creations;
    gather(plan);
    std::unordered_map<std::string_view, DomainEntry> made;
    for (const Creation* creation : creations_) {
      Creation& answer = answers_.emplace_back(*creation);
      answer.got_limits = false;
      const auto known = attempt([&] {
        return is_known_absent(*creation) ? std::nullopt : Chain(plan.change, creation->entry.name).find();
      });
      if (known.is(Errc::corrupt)) {
        plan.met_damage = true;
        answer.refusal = known.error();
      } else if (*known || made.contains(creation->entry.name)) {
        answer.entry = *known ? **known : made.at(creation->entry.name);
      } else if (answer.refusal = add(plan, answer.entry); !answer.refusal) {
        made.emplace(creation->entry.name, answer.entry);
        answer.got_limits = answer.limits && annex_of(answer.entry).size != 0;
        if (answer.got_limits) limited_.emplace(answer.entry.index, *answer.limits);
      }
    }
  }

  // The desk's marks, the first step of the chains and what placing the domains needs share a round trip.
  void gather(Plan& plan) {
    desk_.load_requests();
    creations_.assign(own_.begin(), own_.end());
    std::ranges::copy(desk_.creations(), std::back_inserter(creations_));
    if (member_.pool.costs().network) {
      for (const std::uint32_t stripe : next_stripes(plan)) {
        plan.change.request(ExtentAllocator(plan.change, stripe).lines_of_gaps());
        locks_.office_spaces().request(member_.fabric, stripe);
      }
    }
    desk_.take();
    std::vector<Creation*> sought = creations_;
    std::erase_if(sought, [&](const Creation* one) { return is_known_absent(*one); });
    Chain::prefetch(plan.change, names_of(sought));
  }

  bool is_known_absent(const Creation& creation) const {
    return creation.absence && creation.absence->creations == creations_before_;  // [absence-lapses]
  }

  // A new index goes before all the entries that there were.
  Chain chain_for(Change& change, const DomainEntry& entry) const {
    return {change, entry.name, entry.index > highest_ ? highest_ : 0};
  }

  // Those that the creations will use, if each has room.
  std::vector<std::uint32_t> next_stripes(const Plan& plan) const {
    std::vector<std::uint32_t> stripes(std::min<std::size_t>(creations_.size(), layout_.geometry().stripes));
    for (std::uint32_t i = 0; i < stripes.size(); ++i)
      stripes[i] = (plan.root.creations + 1 + i) % layout_.geometry().stripes;
    return stripes;
  }

  // It waits for what gather() has asked of the stripes, and so also hears from them.
  void look_ahead(Plan& plan) {
    const std::vector<std::uint32_t> stripes = next_stripes(plan);
    std::vector<Address> lines;
    bool follows_lists = false;
    for (const std::uint32_t stripe : stripes) {
      ExtentAllocator allocator(plan.change, stripe);
      std::ranges::copy(allocator.lines_of_gaps(), std::back_inserter(lines));
      follows_lists |= allocator.has_freed_index();
      heard_ |= only_stripe(stripe);
    }
    if (follows_lists) prefetch_free_lists(member_, plan, creations_.size() + 1 - answers_.size());
    std::optional<UnlessSilent> briefly;
    if (heard_ != only_stripe(0)) briefly.emplace(member_.platform, member_.fabric);
    plan.change.prefetch(lines);
    for (const std::uint32_t stripe : stripes) locks_.office_spaces().load(member_.fabric, stripe);
  }

  OfficeSpace space_of(const DomainEntry& entry) const {
    return locks_.office_spaces().on(member_.fabric, layout_.stripe_of(entry.index));
  }

  // It is empty if the region has no room for one, or if damage hides its place.
  Extent annex_of(const DomainEntry& entry) const {
    const Result<OfficeSpace> space = attempt([&] { return space_of(entry); });
    return space.is(Errc::corrupt) ? Extent{} : annex_extent(layout_, *space, entry.index);
  }

  std::optional<Error> add(Plan& plan, DomainEntry& entry) {
    if (heard_ == 0 && member_.pool.costs().network) look_ahead(plan);
    if (!quota_left_) quota_left_.emplace(plan.change);
    if (entry.extent.size == 0) entry.extent.size = quota_left_->default_domain_bytes();
    std::optional<Error> refusal = place(member_, plan, *quota_left_, entry, busy_);
    if (refusal && !busy_.empty()) refusal = place(member_, plan, *quota_left_, entry, {});
    if (refusal) return refusal;
    const Address line = state_line(layout_, entry.index);
    entry.generation = entry.index > highest_
                           ? 1
                           : decode_state(layout_, entry.index, plan.change.line(line)).generation + 1;
    if (entry.generation > low_bits(kGenerationBits)) {
      fail(Errc::exhausted, "catalogue entry ", entry.index, " has been reused too many times");
    }
    entry.origin = plan.root.position_floor;
    entry.framing = framing_for(member_, entry);
    chain_for(plan.change, entry);  // No read, and no damage, may wait until the writes have begun.
    added_.push_back(entry);
    return {};
  }

  // One that is known to be busy was chosen for want of any other, and is waited for.
  void renew_unless_busy(const DomainEntry& entry, Epoch floor) {
    if (std::ranges::count(busy_, entry.index) != 0) return renew(entry, floor, deadline_);
    const Time soon = std::min(deadline_, member_.platform.now() + kPatienceForAnIndex);
    const Result<> renewed = attempt([&] { renew(entry, floor, soon); });
    renewed.is(Errc::timeout) ? busy_.push_back(entry.index) : renewed.value();
  }

  // Stale handles may still be using an old index's lock, so its record changes only through a grant.
  void renew(const DomainEntry& entry, Epoch floor, Time deadline) {
    member_.platform.mark("catalogue.index_reused", entry.index);
    const bool is_far = layout_.stripe_of(entry.index) != 0;
    unordered_if_it_fails(member_.fabric, [&] {
      const SeenThrough seen_through(member_.platform, member_.fabric,
                                     is_far ? end_of_a_failover(member_) : deadline_);
      for (int write = 0; write < kWritesToOutlastDamage; ++write) {
        Hold hold = acquire_for_catalogue(locks_, entry.index, deadline);
        hold.release({.epoch = std::max(hold.grant().epoch, floor), .cargo = {entry.origin, entry.stamp()}});
      }
    });
  }

  // A file then gets its pages many at a time.
  void reserve_lines(DomainIndex highest) {
    const std::uint32_t stripes = layout_.geometry().stripes;
    for (DomainIndex first = highest_ + 1; first <= std::min(highest, highest_ + stripes); ++first) {
      const Address begin = layout_.domain(first).base;
      member_.fabric.reserve(begin, layout_.domain(highest - (highest - first) % stripes).base - begin);
    }
  }

  // A creation that was cut short may have left a label and limits, which would pass for those of this
  // generation. It has rung the bell first. On memory it is cheaper to erase only the label, if that will do.
  void erase_annexes(Plan& plan) {
    const bool may_have_labels = plan.change.line(kRetentionBell) != Line{};
    std::vector<AddressRange> ranges;
    for (const DomainEntry& entry : added_) {
      const bool gets_limits = limited_.contains(entry.index);
      const Extent annex = gets_limits || may_have_labels ? annex_of(entry) : Extent{};
      if (annex.size == 0) continue;
      if (member_.pool.costs().network) {
        const Extent last = refusal_lines(layout_, space_of(entry), entry.index);
        ranges.push_back({annex.address, last.address + last.size});
      } else {
        erase(member_.pool, member_.fabric,
              {annex.address, annex.address + (gets_limits ? annex.size : kLineBytes)});
      }
    }
    discard_together(std::move(ranges));
  }

  // A server takes a long range of holes as quickly as a short one.
  void discard_together(std::vector<AddressRange> ranges) {
    std::ranges::sort(ranges, {}, &AddressRange::begin);
    for (auto next = ranges.begin(); next != ranges.end();) {
      AddressRange run = *next++;
      while (next != ranges.end() && next->begin == run.end) run.end = next++->end;
      member_.fabric.catch_up(run.begin);
      member_.fabric.discard(run.begin, run.end - run.begin);
    }
  }

  // Makes garbage into locks and columns. Nobody looks at a new index until the catalogue's cargo covers it.
  void post_locks_and_columns(DomainIndex highest, Epoch floor) {
    std::vector<Cargo> cargoes(highest - highest_,
                               {.stamp = DomainEntry{.name = {}, .generation = 1}.vacant_stamp()});
    for (const DomainEntry& entry : added_) {
      if (entry.index > highest_) cargoes[entry.index - highest_ - 1] = {entry.origin, entry.stamp()};
    }
    const bool writes_slots = layout_.for_servers() && !layout_.has_blank_slots();
    GatheringFabric writes(member_.fabric);
    for (DomainIndex index = highest_ + 1; index <= highest; ++index) {
      if (writes_slots) post_idle_slots(writes, layout_, index, member_.roster.seats());
      member_.fabric.catch_up(layout_.domain(index).record());
      post_new_office_slot(writes, locks_.office_spaces(), index);
      locks_.protocol().post_new_domain(writes, layout_, index,
                                        {.epoch = floor, .cargo = cargoes[index - highest_ - 1]});
    }
    writes.fence();
    member_.fabric.follow(0);
    for (const DomainEntry& entry : added_) {
      member_.fabric.catch_up(layout_.domain(entry.index).record());
      const auto limits = limited_.find(entry.index);
      post_empty_column(writes, layout_, entry, limits != limited_.end());
      if (limits != limited_.end()) post_new_limits(member_, writes, entry, limits->second);
    }
    writes.fence();
  }

  void open_new_indices(Change& change, DomainIndex highest) {
    if (highest == highest_) return;
    GatheringFabric writes(member_.fabric);
    for (DomainIndex index = highest_ + 1; index <= highest; ++index) {
      change.put_line(state_line(layout_, index), unused_state_line(layout_, index));
      change.post(state_line(layout_, index), writes);
    }
    writes.fence();
    for (int write = 0; write < kWritesToOutlastDamage; ++write) {
      catalogue_.post_commit({.value = highest, .stamp = catalogue_.grant().cargo.stamp});
      member_.fabric.fence();
    }
  }

  void write(Change& change) {
    GatheringFabric writes(member_.fabric);
    for (const DomainEntry& entry : added_) {
      change.put_line(name_line(layout_, entry.index), encode_name(layout_, entry));
      change.post(name_line(layout_, entry.index), writes);
      // A reader of the index's last domain may follow this link, so it leads only to entries that exist.
      Line& line = change.edit_line(state_line(layout_, entry.index));
      put_link(layout_, entry.index, chain_for(change, entry).link_for(entry.index), line);
      put_origin(layout_, entry, line);
      change.post(state_line(layout_, entry.index), writes);
    }
    writes.fence();
    for (const DomainEntry& entry : added_) {
      const Address line = state_line(layout_, entry.index);
      put_state(layout_, entry.index, {.live = true, .generation = entry.generation}, change.edit_line(line));
      change.post(line, writes);
    }
    writes.fence();
    for (const DomainEntry& entry : added_) chain_for(change, entry).insert(entry.index);
    change.write();
  }

  LockTable& locks_;
  Member& member_;
  const Layout& layout_;
  Hold& catalogue_;
  DeskRound& desk_;
  const DomainIndex highest_;
  const std::span<Creation* const> own_;
  const Time deadline_;
  std::vector<Creation*> creations_;     // Its own, and then those from the desk.
  std::optional<QuotaLeft> quota_left_;  // Of the plan that is being filled.
  std::uint64_t creations_before_ = 0;   // As the root counts them.
  std::vector<Creation> answers_;
  std::vector<DomainEntry> added_;
  std::map<DomainIndex, NewLimits> limited_;  // Those of them that get limits.
  Stripes heard_ = 0;                         // Those that have answered this plan.
  std::vector<DomainIndex> busy_;             // Free indices whose locks could not be had.
};

}  // namespace

void create_domains(LockTable& locks, Hold& catalogue, Desk& desk, std::span<Creation* const> creations,
                    Time deadline) {
  DeskRound round(locks.member(), desk, CatalogueWriter::kMostAtOnce);
  try {
    Creator(locks, catalogue, round, creations, deadline).run();
  } catch (const Error&) {
    round.answer(/*done=*/false);
    throw;
  } catch (const StripeNotReady&) {
    round.answer(/*done=*/false);
    throw;
  }
  round.answer(/*done=*/true);
}

}  // namespace fablock::detail
