#include "cli/restore_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <set>

#include "fabric/file/boot_stamp.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

std::string rows_file_for(const std::string& region, const std::string& save_to) {
  // The operator's own name for the file may be a link.
  if (std::error_code unknown; std::filesystem::is_symlink(save_to, unknown))
    return std::filesystem::weakly_canonical(save_to, unknown);
  if (!save_to.empty()) return save_to;
  return word::is_remote(region) ? (state_folder() / "taken-rows.jsonl").string()
                                 : region + ".taken-rows.jsonl";
}

}  // namespace

RestoreFiles::RestoreFiles(const std::string& region, const std::string& save_to)
    : region_(region),
      writers_(region),
      rows_file_(rows_file_for(region, save_to)),
      in_state_folder_(save_to.empty() && word::is_remote(region)) {}

std::string RestoreFiles::losses_file(std::uint64_t id) const {
  const std::uint64_t name = word::is_remote(region_) ? 0 : stamped_losses_name(Medium(region_));
  return fmt::format("{}.losses-{:x}", rows_file_, name != 0 ? name : id);
}

// The file names its own list, so no other copy of the region that takes its place inherits the losses.
void RestoreFiles::name_new_list() const {
  const Medium file(region_);
  stamp_losses_name(file, system_platform().random() | 1);
  file.sync();
}

// It is added to, since an earlier restore may have written there. A line that one left unfinished stays
// apart.
void RestoreFiles::add_durably(const std::string& path, const std::vector<Json>& objects) const {
  if (std::error_code shows_below; in_state_folder_)
    std::filesystem::create_directories(state_folder(), shows_below);
  const Result<Descriptor> opened =
      attempt([&] { return writers_.open_companion(path, O_RDWR | O_CREAT | O_APPEND); });
  if (!opened)
    fail(opened.error().code(), "cannot save to ", opened.error().what(), "; or restore with --save-to");
  const Descriptor& file = *opened;
  const auto add = [&](std::string_view rest) {
    while (!rest.empty()) {
      const ssize_t written = write(file.get(), rest.data(), rest.size());
      if (written < 0) fail_errno(path);
      rest.remove_prefix(written);
    }
  };
  char last = 0;
  if (pread(file.get(), &last, 1, lseek(file.get(), 0, SEEK_END) - 1) == 1 && last != '\n') add("\n");
  for (const Json& object : objects) add(object.dump() + '\n');
  if (fsync(file.get()) != 0) fail_errno(path);
  sync_folder_of(path);
}

void RestoreFiles::save(std::span<const TakenRow> rows) {
  std::vector<Json> objects;
  for (const TakenRow& row : rows) {
    Json& saved = objects.emplace_back(Json{{"domain", row.domain},
                                            {"position", row.position},
                                            {"epoch", row.epoch},
                                            {"base64", base64(row.contents)}});
    if (row.block) saved["block"] = true;
  }
  add_durably(saved_to_.emplace(rows_file_), objects);
}

void RestoreFiles::note(std::uint64_t id, std::span<const Loss> losses) const {
  std::vector<Json> objects;
  for (const Loss& loss : losses) objects.push_back(Json::array({loss.domain, loss.what}));
  if (objects.empty()) return;
  if (!word::is_remote(region_) && access(losses_file(id).c_str(), F_OK) != 0) name_new_list();
  add_durably(losses_file(id), objects);
}

void RestoreFiles::recall(std::uint64_t id, std::vector<Loss>& losses) {
  const std::string path = losses_file(id);
  if (!attempt([&] { return writers_.open_companion(path, O_RDWR); })) return;
  std::set<Loss> known(losses.begin(), losses.end());
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const Json noted = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!noted.is_array() || noted.size() != 2 || !noted[0].is_string() || !noted[1].is_string()) continue;
    Loss loss{noted[0], noted[1]};
    if (!known.insert(loss).second) continue;
    losses.push_back(std::move(loss));
    if (access(rows_file_.c_str(), F_OK) == 0) saved_to_ = rows_file_;
  }
}

void RestoreFiles::forget(std::uint64_t id) const { unlink(losses_file(id).c_str()); }

}  // namespace fablock::cli
