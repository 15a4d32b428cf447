#include "server/mirror/blank_file.hpp"

#include <filesystem>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/create.hpp"
#include "fabric/file/latest.hpp"
#include "server/core/recovery.hpp"
#include "server/io/stripe_file.hpp"

namespace fablock::detail::server::mirror {

std::uint64_t region_served_at(const std::string& path) {
  const FileAccess access(path);
  for (std::uint32_t stripe = 0; stripe < word::kMaxStripes; ++stripe) {
    const auto mark =
        attempt([&] { return read_mark(Marks::path_for(path, stripe), access).value_or(Mark{}); });
    if (mark && mark->pool_id != 0) return mark->pool_id;
  }
  return 0;
}

bool needs_filling(const std::string& path) {
  if (!std::filesystem::exists(path)) return true;
  const Medium file(path);
  // Zeros are what a blank volume holds, or a copy that the power cut short.
  std::array<std::byte, kLineBytes> start{};
  file.read_start(start);
  const bool lost_its_label = is_zero(start) || (!starts_as_a_label(file) && region_served_at(path) != 0);
  return (lost_its_label && !file.is_device()) || has_damaged_label(file) ||
         file.size() < read_label(file).medium_bytes();
}

// It is made under another name, so that a crash leaves nothing that could pass for an unused region.
void create_blank_file(const word::ServerOptions& options, const Label& label, std::uint64_t table_id,
                       const std::function<void(Disk&)>& add) {
  const Medium old = open_to_replace(options.region);
  const ClaimedByte alone(old);
  if (!old.still_named() || !needs_filling(old.path())) return;

  const std::string path = std::filesystem::canonical(old.path());
  const Medium blank = make_draft(path, ".blank");
  if (!is_stranger(old.status().st_uid)) old.access().give_to(blank.descriptor());
  FileDisk disk(blank);
  disk.resize(Area(label, 0).file_bytes());
  write_label(blank, label);
  stamp_table_id(blank, table_id);
  const std::size_t log_bytes =
      options.log_bytes != 0 ? options.log_bytes : usual_log_bytes(label, disk.free_bytes());
  for (std::uint32_t stripe = 0; stripe < label.spec.stripes; ++stripe) {
    Store::create(disk, {.label = label, .stripe = stripe, .home = blank.identity()}, log_bytes,
                  blank_state(label), Fault::Kind::empty);
  }
  add(disk);
  disk.sync();
  if (old.size() != 0) {
    options.report(text(old.path(), " is damaged. It is kept as ", path, ".damaged, and filled afresh"));
    // If its name were free for a moment, another stripe's server would make a file of its own.
    const std::string kept = path + ".damaged";
    unlink(kept.c_str());
    if (link(path.c_str(), kept.c_str()) != 0) std::filesystem::rename(path, kept);
  }
  std::filesystem::rename(blank.path(), path);
  sync_folder_of(path);
}

}  // namespace fablock::detail::server::mirror
