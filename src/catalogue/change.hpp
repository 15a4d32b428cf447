// The catalogue's lines as its owner sees them: read once, edited in memory, and written together.
#pragma once

#include <bit>
#include <map>
#include <memory_resource>
#include <unordered_map>

#include "catalogue/lines.hpp"

namespace fablock::detail {

// Seven words, which a line holds along with their checksum.
template <class T>
concept Sealable = sizeof(T) == kLineBytes - sizeof(std::uint64_t) && std::is_trivially_copyable_v<T>;

class Change {
 public:
  Change(Fabric& fabric, const Layout& layout) : fabric_(fabric), layout_(layout) {}

  Fabric& fabric() const { return fabric_; }
  const Layout& layout() const { return layout_; }

  // Reads lines together, for later calls to use.
  void prefetch(std::span<const Address> addresses);
  // Starts their reads, which then travel with whatever the thread next waits for.
  void request(std::span<const Address> addresses);
  // prefetch() for every line of the entries up to that index.
  void prefetch_entries(DomainIndex highest);
  // The line as this change leaves it.
  const Line& line(Address address);
  Line& edit_line(Address address);
  void put_line(Address address, const Line& line) { begin_edit(address).edited = line; }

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

  bool edits_other_stripes() const;
  // Writes the edited lines that are not on stripe 0, and waits until the thread may go on there.
  void write_to_other_stripes();
  // Starts the write of one edited line, before the rest.
  void post(Address address) { post(address, fabric_); }
  void post(Address address, Fabric& through);
  // The line as it is in memory, and a write of it that leaves the edits for later.
  const Line& stored_line(Address address);
  void post_ahead(Address address, const Line& line) { post_ahead(address, line, fabric_); }
  // Writes every line that has been edited, and fences.
  void write();

 private:
  using Words = std::array<std::uint64_t, std::tuple_size_v<Line> - 1>;

  struct KnownLine {
    std::optional<Line> stored;
    std::optional<Line> edited;
    bool requested = false;
  };
  // A creation looks lines up dozens of times, so they lie close together.
  struct KnownLines {
    std::pmr::monotonic_buffer_resource memory{std::pmr::new_delete_resource()};
    std::pmr::unordered_map<Address, KnownLine> at{&memory};
  };

  KnownLine& begin_edit(Address address);
  void post_ahead(Address address, const Line& line, Fabric& through);
  Line seal(Address address, const Words& words) const;
  Words unseal(Address address);

  Fabric& fabric_;
  const Layout& layout_;
  std::unique_ptr<KnownLines> lines_ = std::make_unique<KnownLines>();
  std::vector<Address> edited_;  // Some may have been posted since.
};

// Marks the catalogue as changing, runs `body`, and marks it whole. If that is cut short, the next change
// rebuilds the catalogue first.
template <class Body>
void while_changing(Fabric& fabric, const Layout& layout, Root& root, Body&& body) {
  root.version |= 1;
  write_root(fabric, layout, root);
  body();
  ++root.version;
  write_root(fabric, layout, root);
}

}  // namespace fablock::detail
