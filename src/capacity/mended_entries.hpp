// Shows a catalogue's entries as a restore would mend them, where one bit of each is wrong. A backup needs
// every entry, since any domain may be deciding another's commit.
#pragma once

#include <map>

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// For all else it is just the fabric under it. It cannot store.
class MendedEntries final : public Fabric {
 public:
  MendedEntries(Fabric& live, const Layout& layout) : live_(live), layout_(layout) {}

  // The domains. Fails with Errc::corrupt if an entry is past mending. No other call may be under way.
  std::vector<DomainEntry> list();
  bool is_mended(DomainIndex index) const;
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

  void mend(DomainIndex index, const Line& state, const Line& name);

  Fabric& live_;
  const Layout& layout_;
  std::map<Address, Mend> mends_;  // Each is of a word, and holds only while that is as it was found.
};

}  // namespace fablock::detail
