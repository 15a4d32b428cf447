// A file's owner, mode and access list, as a server with no secret tells them to mirrors and clients.
#pragma once

#include <algorithm>

#include "platform/file_access.hpp"
#include "wire/bytes.hpp"

namespace fablock::detail::word {

inline Bytes describe(const FileAccess& access) {
  Bytes described = message(access.owner(), access.group(), access.mode());
  std::ranges::copy(std::as_bytes(std::span(access.list())), extend(described, access.list().size()));
  return described;
}

inline FileAccess described_access(View described) {
  Reader reader(described);
  const auto owner = reader.take<uid_t>();
  const auto group = reader.take<gid_t>();
  const auto mode = reader.take<mode_t>();
  const auto* const list = reinterpret_cast<const char*>(reader.rest().data());
  return {owner, group, mode, {list, list + reader.rest().size()}};
}

}  // namespace fablock::detail::word
