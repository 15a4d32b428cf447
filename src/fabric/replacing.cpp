#include "fabric/replacing.hpp"

#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"

namespace fablock::detail {

std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options,
                                ToReplace /*purpose*/) {
  return word::is_remote(region) ? word::open_pool_to_replace(region, options) : open_pool(region, options);
}

PoolSpec served_spec(const std::string& region) { return word::served_spec(region); }

}  // namespace fablock::detail
