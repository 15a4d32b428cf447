#include "migrate/preview.hpp"

#include <cstring>
#include <map>

#include "catalogue/change.hpp"
#include "fabric/lines.hpp"
#include "migrate/steps.hpp"
#include "migrate/users.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

[[noreturn]] void fail_being_migrated(Format format) {
  fail(Errc::unavailable, "the region is being migrated from format version ", version_of(format),
       "; try again shortly. If its migrator has died, the next peer that joins finishes the work");
}

// The migration's steps have run on it, and it has kept what they stored. It shows that over the region,
// until the region itself has been migrated.
class Preview final : public Fabric {
 public:
  Preview(std::unique_ptr<Fabric> region, const PoolSpec& spec, const Header& header)
      : region_(std::move(region)),
        spec_(spec),
        layout_(header.layout),
        bell_(read_word(*region_, Layout::roster_bell())) {
    run_steps(*this, layout_, header.format, Space::arranged,
              [&](Format next) { write_header(*this, layout_.geometry(), next); });
    remember_unread_lines();
    ready_ = true;
  }

  void load(Address address, std::span<std::byte> into) override {
    region_->load(address, into);
    if (!ready_) remember(address, into);
    const Address end = address + into.size();
    const auto first = kept_.lower_bound(LineRange(address, 0).first), last = kept_.lower_bound(end);
    if (ready_)
      std::for_each(first, last, [&](const auto& kept) { require_current(kept.first, kept.second); });
    if (outdated_) return;
    for (auto kept = first; kept != last; ++kept) {
      const Address from = std::max(address, kept->first);
      const Address to = std::min(end, kept->first + kLineBytes);
      std::memcpy(&into[from - address], &std::as_bytes(std::span(kept->second))[from - kept->first],
                  to - from);
    }
  }

  void store(Address address, std::span<const std::byte> bytes) override {
    if (ready_) return region_->store(address, bytes);  // An observer refuses.
    for_each_part<kLineBytes>(address, bytes, [&](Address line, std::size_t offset, auto part) {
      const auto [kept, fresh] = kept_.try_emplace(line);
      if (fresh && part.size() < kLineBytes) kept->second = read_line(*region_, line);
      std::memcpy(&std::as_writable_bytes(std::span(kept->second))[offset], part.data(), part.size());
    });
  }

  // Only mailboxes are discarded, and whoever only looks has no use for those.
  void discard(Address address, std::uint64_t size) override {
    if (ready_) region_->discard(address, size);
  }

  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address address, std::size_t size) override { region_->invalidate(address, size); }
  void complete() override { fence(); }
  void set_deadline(Time deadline) override { region_->set_deadline(deadline); }
  Time deadline() const override { return region_->deadline(); }

  void fence() override {
    if (!ready_ || outdated_) return region_->fence();
    look_at_header(read_word(*region_, Layout::roster_bell()) != bell_);
  }

 private:
  void remember(Address address, std::span<const std::byte> bytes) {
    for_each_part<kLineBytes>(address, bytes, [&](Address line, std::size_t, auto part) {
      if (part.size() == kLineBytes && !seen_.contains(line))
        std::memcpy(&seen_[line], part.data(), kLineBytes);
    });
  }

  void remember_unread_lines() {
    std::erase_if(seen_, [&](const auto& seen) { return !kept_.contains(seen.first); });
    std::vector<Address> unread;
    for (const auto& [address, line] : kept_) {
      if (!seen_.contains(address)) unread.push_back(address);
    }
    Change view(*region_, layout_);
    view.prefetch(unread);
    for (const Address address : unread) seen_[address] = view.line(address);
  }

  // An old peer that was paused has not rung, and may go on at any time. A migrator stores what is kept.
  void require_current(Address address, const Line& kept) {
    const bool of_a_seat = Layout::seat(0).base <= address && address < layout_.bucket(0);
    if (outdated_ || of_a_seat || address == Layout::header()) return;
    const Line now = load_line(*region_, address), &then = seen_.at(address);
    for (std::size_t word = 0; word < now.size(); ++word) {
      if (now[word] != then[word] && now[word] != kept[word]) return look_at_header(/*changed=*/true);
    }
  }

  void look_at_header(bool changed) {
    const Format format = read_header(*region_, spec_).format;
    if (format == Format::current) {
      outdated_ = true;
    } else if (changed && format == leaving(version_of(format))) {
      fail_being_migrated(format);
    } else if (changed) {
      fail(Errc::bad_region, "the region has format version ", version_of(format),
           ", and its peers changed while it was being read");
    }
  }

  const std::unique_ptr<Fabric> region_;
  const PoolSpec spec_;
  const Layout layout_;
  const std::uint64_t bell_;  // Old peers ring as they join, and migrators do not.
  std::map<Address, Line> kept_;
  std::map<Address, Line> seen_;  // What they were made from.
  bool ready_ = false;
  std::atomic<bool> outdated_{false};
};

// Fails if an old peer is beating. True if a migrator is.
bool is_being_migrated(Platform& platform, Pool& pool, Fabric& observer, const Layout& layout) {
  std::vector<Seat> seats;
  for (const SeatedLife& who : read_seats_in_use(observer, pool, layout).taken) seats.push_back(who.seat);
  if (seats.empty()) return false;
  const std::vector<Beat> before = read_beats(observer, layout, seats);
  platform.sleep_until(platform.now() + 2 * beat_interval(layout.geometry().dead_after));
  const std::vector<Beat> after = read_beats(observer, layout, seats);
  if (read_header(observer, pool.spec()).format == Format::current) return false;
  for (std::size_t i = 0; i < seats.size(); ++i) {
    if (after[i] != before[i]) refuse_if_old(observer, pool, seats[i], after[i]);
  }
  return after != before;
}

}  // namespace

std::unique_ptr<Fabric> observe_as_current(Platform& platform, Pool& pool) {
  return observe_as_current(platform, pool, pool.observe());
}

std::unique_ptr<Fabric> observe_as_current(Platform& platform, Pool& pool, std::unique_ptr<Fabric> observer) {
  const Header header = read_header(*observer, pool.spec());
  if (header.format == Format::current) return observer;
  if (is_being_migrated(platform, pool, *observer, header.layout)) fail_being_migrated(header.format);
  return std::make_unique<Preview>(std::move(observer), pool.spec(), header);
}

}  // namespace fablock::detail
