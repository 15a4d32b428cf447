// One change to several of the catalogue's lines, which a crash cannot leave half done.
//
// The new lines go to a log first. Then comes the pivot, a line of one word, which is the moment of the
// change. The rest follow. After a crash the next owner of the catalogue copies the log into place if the
// pivot landed.
#pragma once

#include <bit>
#include <map>

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// Seven words, which a line holds along with their checksum. A line of zeros is seven zeros.
template <class T>
concept Sealable = sizeof(T) == kLineBytes - sizeof(std::uint64_t) && std::is_trivially_copyable_v<T>;

class Change {
 public:
  Change(Fabric& fabric, const Layout& layout) : fabric_(fabric), layout_(layout) {}

  const Layout& layout() const { return layout_; }

  // Reads lines together, for later calls to use.
  void prefetch(std::span<const Address> addresses);
  // The line as this change leaves it.
  const Line& line(Address address);
  void put_line(Address address, const Line& line) { written_[address] = line; }

  // Fails with Errc::corrupt if the line is damaged.
  template <Sealable T>
  T get(Address address) {
    return std::bit_cast<T>(unseal(address));
  }
  template <Sealable T>
  void put(Address address, const T& value) {
    put_line(address, seal(address, std::bit_cast<Words>(value)));
  }
  template <Sealable T, class Edit>
  void edit(Address address, Edit&& edit) {
    T value = get<T>(address);
    edit(value);
    put(address, value);
  }

  // Writes everything. Lines posted before this call land before the pivot does.
  void commit(Address pivot, std::uint64_t word);
  // Takes on the lines of an unfinished change that passed its pivot. False if there is none.
  bool adopt_log();
  // Writes the lines of a change that has passed its pivot, and empties the log.
  void apply();

 private:
  using Words = std::array<std::uint64_t, std::tuple_size_v<Line> - 1>;

  Line seal(Address address, const Words& words) const;
  Words unseal(Address address);

  Fabric& fabric_;
  const Layout& layout_;
  std::map<Address, Line> read_;
  std::map<Address, Line> written_;
  std::uint64_t log_checksum_ = 0;
};

}  // namespace fablock::detail
