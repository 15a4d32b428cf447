#include "platform/version.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {

ProgramVersion this_version() { return FABLOCK_MAJOR << 16 | FABLOCK_MINOR << 8 | FABLOCK_PATCH; }

std::string version_text(ProgramVersion version) {
  return version == 0 ? "<0.4" : text(version >> 16, '.', version >> 8 & 0xFF, '.', version & 0xFF);
}

}  // namespace fablock::detail
