#include "submit/queue/light_store.hpp"

namespace fablock::detail {

void LightStore::Chain::push(std::unique_ptr<LightColumn> column) {
  column->next_spare = std::move(first_);
  first_ = std::move(column);
  ++size_;
}

std::unique_ptr<LightColumn> LightStore::Chain::pop() {
  --size_;
  return std::exchange(first_, std::move(first_->next_spare));
}

LightStore::~LightStore() { columns_.clear_and_dispose(std::default_delete<LightColumn>()); }

LightColumn* LightStore::find(const OpenDomain& open) {
  const auto found = columns_.find(&open);
  return found == columns_.end() ? nullptr : &*found;
}

std::vector<LightColumn*> LightStore::all() {
  std::vector<LightColumn*> all;
  for (LightColumn& column : columns_) all.push_back(&column);
  // Addresses differ from run to run, and a simulation must not.
  std::ranges::sort(all, {}, [](const LightColumn* column) {
    return std::pair(column->route.index, column->route.generation);
  });
  return all;
}

void LightStore::use_buckets(Buckets more) {
  Buckets& used = more.empty() ? first_buckets_ : more;
  columns_.rehash({used.data(), used.size()});
  more_buckets_.swap(more);
}

LightColumn& LightStore::spare_column() {
  if (2 * size() >= columns_.bucket_count()) use_buckets(Buckets(2 * columns_.bucket_count()));
  if (spare_columns_.size() == 0) spare_columns_.push(std::make_unique<LightColumn>());
  return *spare_columns_.front();
}

void LightStore::add_spare_column() {
  columns_.insert(*spare_columns_.pop().release());
  if (spare_columns_.size() != 0) prefetch(*spare_columns_.front());
}

void LightStore::remove(LightColumn& column) {
  columns_.erase(columns_.iterator_to(column));
  column.ahead = nullptr;
  column.last_position = 0;
  (column.kept ? keepers_ : spare_columns_).push(std::unique_ptr<LightColumn>(&column));
  while (spare_columns_.size() > kMostSpares + columns_.size()) spare_columns_.pop();
}

LightStore::Chain LightStore::take_keepers() { return std::move(keepers_); }

std::shared_ptr<LightRow> LightStore::take_spare_row() {
  --spare_row_count_;
  return std::exchange(spare_rows_, std::move(spare_rows_->next));
}

std::shared_ptr<LightRow> LightStore::new_row(std::enable_shared_from_this<Submitter>& submitter) {
  if (!spare_rows_) {
    auto made = std::make_shared<LightRow>();
    made->submitter = submitter.shared_from_this();
    return made;
  }
  // A copy orders the last reads of the row's other owners before its next use, as use_count() does not.
  std::shared_ptr<LightRow> row = spare_rows_;
  take_spare_row();
  LightRow::prefetch(spare_rows_.get());
  return row;
}

void LightStore::keep(Lock& lock, std::shared_ptr<LightRow> row, std::size_t on_their_way) {
  // shrink_to_fit() would give up the room within the row too.
  std::destroy_at(&row->packed);
  std::construct_at(&row->packed);
  if (row->is_bound) row->step = {};
  // A fence would keep the records of the guards' lives.
  if (row.use_count() != 1 || row->state != LightRow::kCommitted || row->has_guards()) {
    lock.free_later(std::move(row));
  } else {
    row->next = std::move(spare_rows_);
    spare_rows_ = std::move(row);
    ++spare_row_count_;
  }
  while (spare_row_count_ > kMostSpares + on_their_way) lock.free_later(take_spare_row());
}

void LightStore::drop_spares(Lock& lock) {
  if (size() == 0 && !more_buckets_.empty()) use_buckets({});
  while (spare_columns_.size() != 0) spare_columns_.pop();
  while (spare_rows_) lock.free_later(take_spare_row());
}

}  // namespace fablock::detail
