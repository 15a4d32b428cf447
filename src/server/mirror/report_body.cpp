#include "server/mirror/report_body.hpp"

namespace fablock::detail::server::mirror {

Bytes ReportBody::encode(Report& report) const {
  report.has_last_write = report.used();
  Bytes bytes = report.has_last_write ? word::message(last_write) : Bytes();
  word::put_bytes(bytes, std::as_bytes(std::span(address)));
  return bytes;
}

ReportBody ReportBody::decode(const Report& report, View bytes) {
  word::Reader reader(bytes);
  if (report.has_floors) reader.take<std::array<std::uint64_t, 2>>();
  if (report.has_history) Lineage::load(reader), reader.take<Index>();
  const WriteId last_write = report.has_last_write ? reader.take<WriteId>() : WriteId{};
  return {last_write, word::printable(reader.rest())};
}

}  // namespace fablock::detail::server::mirror
