// What follows a Report in its message.
#pragma once

#include "server/core/lineage.hpp"
#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

struct ReportBody {
  WriteId last_write{};  // It is sent only for a used file, before the founding.
  std::string address;   // The sender's.

  // It sets the report's bit for the last write.
  Bytes encode(Report& report) const;
  static ReportBody decode(const Report& report, View bytes);
};

}  // namespace fablock::detail::server::mirror
