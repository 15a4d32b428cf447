// A backup's file is written as a draft, which takes its name once it is whole.
#include <fcntl.h>

#include "fabric/file/claimed_byte.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "fabric/word/word_pool.hpp"
#include "platform/fail.hpp"
#include "platform/folder.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::string_view kDraftSuffix = ".partial-";

void delete_draft(const std::string& draft) {
  for (const std::string& file : {Marks::path_for(draft), WritersLock::path_for(draft), draft})
    unlink(file.c_str());
}

// A backup locks its draft before it writes the label.
void delete_if_abandoned(const std::string& draft) {
  const Medium medium(draft, O_NOFOLLOW);
  read_label(medium);
  const bool is_draft = medium.status().st_uid == geteuid() && stamped_identity(medium) == 0;
  if (!is_draft || !try_lock_byte(medium.descriptor(), kUseLockByte, F_WRLCK)) return;
  delete_draft(draft);
}

void delete_abandoned_drafts(const std::filesystem::path& folder) {
  for (const std::filesystem::path& next : files_in(folder)) {
    const std::string suffix = next.extension();
    if (suffix.starts_with(kDraftSuffix) && suffix.size() == kDraftSuffix.size() + 16 &&
        suffix.find_first_not_of("0123456789abcdef", kDraftSuffix.size()) == std::string::npos)
      std::ignore = attempt([&] { delete_if_abandoned(next); });
  }
}

}  // namespace

void create_backup_file(const std::string& path, const Pool& source, const std::function<void(Pool&)>& fill) {
  const auto* const served = dynamic_cast<const word::WordPool*>(&source);
  const BackupSource kind = served == nullptr    ? BackupSource::path
                            : served->mirrored() ? BackupSource::mirrors
                                                 : BackupSource::lone_servers;
  create_backup_file(path, source.spec(), named_hosts(source), kind, fill);
}

void create_backup_file(const std::string& path, const PoolSpec& spec, const std::vector<std::string>& hosts,
                        BackupSource source, const std::function<void(Pool&)>& fill) {
  if (path.empty() || word::is_remote(path)) fail(Errc::invalid_argument, "a backup needs a file's path");
  const auto fail_taken = [&] { fail(Errc::already_exists, path, " exists: a backup needs a new file"); };
  if (std::error_code unknown; std::filesystem::exists(path, unknown)) fail_taken();
  delete_abandoned_drafts(std::filesystem::absolute(path).parent_path());
  const std::string draft = text(path, kDraftSuffix, std::hex, system_platform().random() | 1ULL << 63);
  const auto stamp_and_fill = [&](Pool& pool) {
    stamp_as_backup(Medium(draft));
    if (source != BackupSource::path) stamp_backup_source(Medium(draft), source);
    fill(pool);
  };
  const Result<> made = attempt([&] {
    const UseLock not_abandoned(Medium(draft, O_CREAT | O_EXCL), Use::shared);
    create_pool(draft, spec, /*overwrite=*/false, stamp_and_fill, hosts);
    if (link(draft.c_str(), path.c_str()) == 0) return;
    // Where there are no hard links, the name is claimed first. A rename alone would replace another's file.
    if (!Descriptor(open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600)))
      errno == EEXIST ? fail_taken() : fail_errno(path);
    if (rename(draft.c_str(), path.c_str()) == 0) return;
    const int cause = errno;
    unlink(path.c_str());
    errno = cause;
    fail_errno(path);
  });
  delete_draft(draft);
  made.value();
  sync_folder_of(path);
}

}  // namespace fablock::detail
