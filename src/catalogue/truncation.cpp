#include "catalogue/truncation.hpp"

#include "catalogue/change.hpp"
#include "catalogue/column_lines.hpp"

namespace fablock::detail {
namespace {

void prefetch_deliveries(Change& change, std::span<const DomainEntry> columns) {
  std::vector<Address> lines;
  for (const DomainEntry& column : columns) lines.push_back(delivery_line(change.layout(), column.index));
  change.prefetch(lines);
}

template <class Edit>
void edit_deliveries(Change& change, const DomainEntry& column, Edit&& edit) {
  Line& line = change.edit_line(delivery_line(change.layout(), column.index));
  Deliveries deliveries = decode_deliveries(change.layout(), column, line);
  edit(deliveries);
  put_deliveries(change.layout(), column, deliveries, line);
}

Line read_secured(Fabric& fabric, Address address) {
  const Line line = read_line(fabric, address);
  fabric.secure(address);
  return line;
}

}  // namespace

void truncate_together(Fabric& fabric, const Layout& layout, std::span<const DomainEntry> columns,
                       std::span<const std::uint64_t> heads) {
  Root root = read_root(fabric, layout);
  Change change(fabric, layout);
  prefetch_deliveries(change, columns);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    edit_deliveries(change, columns[i], [&](Deliveries& deliveries) { deliveries.proposed_head = heads[i]; });
  }
  while_changing(fabric, layout, root, [&] {
    change.write();
    root.truncation = root.version;
    write_root(fabric, layout, root);
    finish_truncation(fabric, layout, root, columns);
  });
}

void finish_truncation(Fabric& fabric, const Layout& layout, Root& root,
                       std::span<const DomainEntry> columns) {
  Change change(fabric, layout);
  prefetch_deliveries(change, columns);
  for (const DomainEntry& column : columns) {
    // A damaged line fails its own column's readers, and must not stop the catalogue.
    std::ignore = attempt([&] {
      edit_deliveries(change, column, [&](Deliveries& deliveries) {
        if (deliveries.proposed_head <= deliveries.head) return;
        if (root.truncation != 0) deliveries.head = deliveries.proposed_head;
        deliveries.proposed_head = deliveries.head;
      });
    });
  }
  change.write();
  if (std::exchange(root.truncation, 0) != 0) write_root(fabric, layout, root);
}

std::uint64_t delivered_head(Fabric& fabric, const Layout& layout, const DomainEntry& column,
                             const Line& line) {
  Deliveries deliveries = decode_deliveries(layout, column, line);
  while (deliveries.proposed_head > deliveries.head) {
    const std::uint64_t decided = decode_root(layout, read_secured(fabric, kRootLine)).truncation;
    deliveries = decode_deliveries(layout, column, read_secured(fabric, delivery_line(layout, column.index)));
    if (decided == 0) break;
    // Otherwise the proposal may be a later truncation's.
    if (read_root(fabric, layout).truncation == decided)
      return std::max(deliveries.head, deliveries.proposed_head);
  }
  return deliveries.head;
}

}  // namespace fablock::detail
