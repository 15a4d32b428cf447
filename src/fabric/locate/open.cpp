// Opening a pool, and what can be asked of an open one whatever its back end.
#include "fabric/direct/direct_pool.hpp"
#include "fabric/locate.hpp"
#include "fabric/locate/back_end.hpp"
#include "fabric/mapped/mapped_pool.hpp"
#include "fabric/word/client.hpp"
#include "fabric/word/word_pool.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

std::shared_ptr<FilePool> pool_in(Medium medium, const Label& label, const OpenOptions& options, Use use) {
  if (label.spec.backend == Backend::direct)
    return std::make_shared<DirectPool>(std::move(medium), label, options, use);
  return std::make_shared<MappedPool>(std::move(medium), label, use);
}

std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, Intent intent) {
  if (word::is_remote(region)) return word::open_pool(region, options);
  Medium medium(region, intent);
  const Label label = read_ready_label(
      medium, std::min<std::chrono::milliseconds>(options.join_timeout, ByteLock::kPatience));
  return pool_in(std::move(medium), label, options);
}

std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, Time reach_by) {
  if (!word::is_remote(region)) return open_pool(region, options);
  return word::open_pool(region, options, reach_by);
}

bool opens_by_path(const std::string& path) {
  const Medium medium(path);
  return medium.is_device() || read_ready_label(medium).medium_bytes() == medium.size();
}

bool is_same_memory(const Pool& one, const Pool& other) {
  const auto* const served = dynamic_cast<const word::WordPool*>(&one);
  if (const auto* const too = dynamic_cast<const word::WordPool*>(&other);
      served != nullptr && too != nullptr)
    return served->shares_servers_with(*too);
  const auto* first = dynamic_cast<const FilePool*>(&one);
  const auto* second = dynamic_cast<const FilePool*>(&other);
  if (first == nullptr || second == nullptr) return first == second && one.start_name() == other.start_name();
  const auto file_of = [](const FilePool& pool) {
    const struct stat status = pool.file().medium().status();
    return std::pair(status.st_dev, status.st_ino);
  };
  return file_of(*first) == file_of(*second);
}

std::vector<DiskUse> disk_use(Pool& pool) {
  if (auto* const served = dynamic_cast<word::WordPool*>(&pool)) return served->disk_use();
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || mapped->file().medium().is_device()) return {};
  const Medium& file = mapped->file().medium();
  return {DiskUse::of(file.descriptor(), file.path(), second_mark_of(file))};
}

void close_file_early(Pool& pool, const std::function<bool()>& fence) {
  auto* const mapped = dynamic_cast<FilePool*>(&pool);
  if (mapped == nullptr || pool.spec().backend == Backend::direct || mapped->file().medium().in_memory())
    return;
  if (fence()) mapped->close_file();
}

std::vector<std::vector<std::byte>> ask_note_keepers(Pool& pool, std::span<const std::byte> request) {
  auto* const served = dynamic_cast<word::WordPool*>(&pool);
  if (served == nullptr) return {};
  return served->ask_note_keepers(request);
}

std::vector<std::string> named_hosts(const Pool& pool) {
  const auto* const direct = dynamic_cast<const DirectPool*>(&pool);
  return direct != nullptr ? direct->named_hosts() : std::vector<std::string>();
}

void require_joinable(Pool& pool) {
  auto* const mapped = dynamic_cast<FilePool*>(&pool);
  if (mapped == nullptr) return;
  // A reader need not be allowed to read the mark.
  if (const Result<> sound = attempt([&] { mapped->file().require_sound(); }); !sound.is(Errc::system))
    sound.value();
  mapped->require_sound_revocations();
}

// One flipped bit makes a file that nobody has joined say the same, but its mark was made where it is.
bool is_unrestored_backup(const Pool& pool) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || !mapped->file().visits()) return false;
  const Medium& medium = mapped->file().medium();
  return was_joined(medium) && stamped_identity(medium) == 0 &&
         mark_place(medium) != Marks(medium, 0).place();
}

void refuse_copy(const Pool& pool) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped != nullptr && may_be_backup(mapped->file().medium())) mapped->file().require_sound();
}

bool has_every_write(const Pool& pool) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  return mapped == nullptr || attempt([&] { mapped->file().require_sound(); });
}

}  // namespace fablock::detail
