// Shows a catalogue's damaged entries as if they had been mended. A backup needs every entry, since any
// domain may be deciding another's commit.
#pragma once

#include <map>
#include <set>

#include "column/ring.hpp"

namespace fablock::detail {

// For all else it is just the fabric under it. It cannot store.
class MendedEntries final : public Fabric {
 public:
  MendedEntries(Pool& pool, Fabric& live, const Layout& layout) : pool_(pool), live_(live), layout_(layout) {}

  // The domains. Fails with Errc::corrupt if an entry is past mending. No other call may be under way.
  std::vector<DomainEntry> list();
  // Fails with Errc::corrupt for a mended entry. Its origin, by which its rows are found, may be wrong.
  void require_intact(DomainIndex index) const;
  // Whether its origin is a stand-in that puts a frame at that position elsewhere than it lies.
  bool misplaces(const DomainEntry& entry, Position at);
  // Puts the damage back into a copy of the catalogue, so that its restore weighs the same evidence.
  void unmend(Fabric& copy) const;

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override { live_.store(address, bytes); }
  void flush(Address address, std::size_t size) override { live_.flush(address, size); }
  void invalidate(Address address, std::size_t size) override { live_.invalidate(address, size); }
  void fence() override { live_.fence(); }
  void dispatch() override { live_.dispatch(); }
  void complete() override { live_.complete(); }
  void secure(Address line) override { live_.secure(line); }
  void set_deadline(Time deadline) override { live_.set_deadline(deadline); }
  Time deadline() const override { return live_.deadline(); }

 private:
  struct Mend {
    std::uint64_t found;
    std::uint64_t mended;
  };

  void stand_in_for_lock();
  std::vector<std::uint64_t> places_of_frame(const DomainEntry& entry, Position at);
  Position origin_by_tail(const DomainEntry& entry);
  bool mend_one_bit(DomainIndex index, const Line& state, const Line& name);
  void stand_in(DomainIndex index, const Line& state, const Line& name);
  void show(Address address, const Line& found, const Line& mended);

  Pool& pool_;
  Fabric& live_;
  const Layout& layout_;
  std::map<Address, Mend> mends_;  // Each is of a word, and holds only while that is as it was found.
  std::set<DomainIndex> lost_origins_;
};

}  // namespace fablock::detail
