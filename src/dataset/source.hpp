// What stands behind a dataset's handles: a way to read it with no lock, with or without a seat.
#pragma once

#include <list>
#include <mutex>

#include "dataset/own_columns.hpp"
#include "fablock/dataset.hpp"
#include "packed/log.hpp"
#include "platform/fork.hpp"

namespace fablock::detail {

class DatasetSource {
 public:
  // These read the schema. They fail with Errc::not_found if its creation never got as far as storing one.
  static std::shared_ptr<DatasetSource> of(const Domain& domain, Time deadline);
  static std::shared_ptr<DatasetSource> of(const std::string& region, std::string_view name,
                                           const OpenOptions& options);
  static std::shared_ptr<DatasetSource> of(const std::shared_ptr<SeatlessDomain>& domain, Time deadline);

  using Reading = std::function<void(const Ring&)>;
  using Path = std::function<void(Time deadline, const Reading&)>;
  DatasetSource(Platform& platform, Path path, Time deadline);

  // Runs `body(store)`, again if this peer is revoked or the dataset moves or gains a column meanwhile.
  // Whatever was read from a deleted dataset, a value or an error, turns into Errc::deleted.
  template <class Body>
  auto read(Time deadline, Body&& body) {
    std::optional<std::invoke_result_t<Body, const Store&>> result;
    with_store(deadline, [&](const Store& store) { result = body(store); });
    return *std::move(result);
  }

  // As it was last seen. Each lasts as long as this does.
  const std::shared_ptr<const StoredShape>& stored() const { return *stored_; }
  void look_at_shape(Time deadline) {
    with_store(deadline, [](const Store&) {});
  }
  // The one that a store of read() has.
  std::shared_ptr<const StoredShape> owner_of(const Shape& shape) const;

  // How far its callers have read the log, so that one that follows the end reads each frame once.
  class Bookmark {
   public:
    LogCursor get() const {
      const std::scoped_lock lock(mutex_);
      return cursor_;
    }
    void set(const LogCursor& cursor) {
      const std::scoped_lock lock(mutex_);
      cursor_ = cursor;
    }

   private:
    mutable std::mutex mutex_;
    LogCursor cursor_;
  };

  Platform& platform;
  const Maker maker;
  std::optional<Domain> seated;  // Empty for a reader with no seat.
  OwnColumns own_columns;
  Bookmark last_bounds;
  Bookmark last_snapshot;

 private:
  std::shared_ptr<const StoredShape> read_shape(Time deadline) const;
  void with_store(Time deadline, const std::function<void(const Store&)>& reading);
  void adopt(std::shared_ptr<const StoredShape> stored, const StoredShape* in_place_of);

  Path path_;
  mutable std::mutex mutex_;
  std::list<std::shared_ptr<const StoredShape>> shapes_;
  std::atomic<const std::shared_ptr<const StoredShape>*> stored_{};
};

// The first row that is stored from that one on, or else the number that the next will get.
RowNumber first_row_from(DatasetSource& source, RowNumber row, Time deadline);

}  // namespace fablock::detail
