#include "fabric/remap.hpp"

#include "fabric/file/file_pool.hpp"
#include "fabric/locate.hpp"

namespace fablock::detail {

// The lost mapping keeps its place, since a thread may still be acting on what it saw in the zeros.
std::shared_ptr<Pool> remap_if_lost(const Pool& pool, const OpenOptions& options) {
  const auto* const mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || !mapped->file().is_lost()) return nullptr;
  const PoolFile& lost = mapped->file();
  const auto refuse = [&] {
    fail(Errc::bad_region, lost.medium().path(), " was truncated or replaced while it was open");
  };
  if (!lost.medium().still_named() || lost.medium().size() < lost.label().medium_bytes()) refuse();
  std::shared_ptr<Pool> fresh = open_pool(lost.medium().absolute_path(), options);
  if (!dynamic_cast<const FilePool&>(*fresh).file().continues(lost)) refuse();
  return fresh;
}

}  // namespace fablock::detail
