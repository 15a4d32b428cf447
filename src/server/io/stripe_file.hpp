// A region's file, opened to serve one of its stripes.
//
// The first server to start gives every stripe its area, from a file that peers had mapped or that version 1
// served. The file gets its full length last. So a start that is killed is simply done again, and one that
// fails leaves the file as it was.
#pragma once

#include "fabric/file/claimed_byte.hpp"
#include "server/core/store.hpp"
#include "server/io/file_disk.hpp"
#include "server/io/version1.hpp"

namespace fablock::detail::server {

// Of a log that has yet to grow, in a region that is made for so many busy columns.
std::size_t usual_log_bytes(const Label& label, std::uint64_t free_bytes, std::uint64_t columns = 0);

// Where a machine keeps its roster: at the end of what version 1 used.
inline constexpr std::uint64_t kRosterBytes = 256 << 10;
inline std::uint64_t roster_at(const Label& label) {
  return version1_area(label, label.spec.stripes) - kRosterBytes;
}

// A stripe of this file that has missed what the others have been through, if there is one.
std::optional<std::uint32_t> stripe_served_elsewhere(const std::string& path);

class StripeFile {
 public:
  using ColumnsIn = std::function<std::uint64_t(const std::function<Line(Address)>&)>;

  // Fails if another server has the stripe, or if peers have the file mapped. `moved` vouches for a copy.
  // The last two are as in ServerOptions, and count only at the first start.
  StripeFile(const std::string& path, std::uint32_t stripe, bool moved, std::size_t log_bytes,
             ColumnsIn columns_in = {});

  const Medium& medium() const { return medium_; }
  const Label& label() const { return label_; }
  FileDisk& disk() { return disk_; }
  StoreOptions store_options() const { return store_options(stripe_); }
  // Of stripe 0, as the last checkpoint left it.
  Line stored_line(Address address);
  // The path's mark goes by the table, and a file that was upgraded or formatted through its server has not
  // heard which that is.
  void note_table(const std::function<std::uint64_t(const Line&)>& table_id_in);
  // Leaves the stripe as in a blank file. `between_pieces` may throw, and then it must be done again.
  void erase(const Step& between_pieces);

 private:
  StoreOptions store_options(std::uint32_t stripe) const;
  std::size_t first_log_bytes();
  void adopt();
  void migrate();
  void create_areas(const std::function<Origin(std::uint32_t)>& origin_of);
  void raise_label();

  const Medium medium_;
  Label label_;
  const std::uint32_t stripe_;
  const bool moved_;
  const std::size_t log_bytes_;
  const ColumnsIn columns_in_;
  FileDisk disk_{medium_};
  std::optional<ClaimedByte> claim_;
};

}  // namespace fablock::detail::server
