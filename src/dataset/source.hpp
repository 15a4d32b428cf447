// What stands behind a dataset's handles: a way to read it with no lock, with or without a seat.
#pragma once

#include <mutex>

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

  // Runs `body(store)`, again if this peer is revoked or the dataset moves meanwhile. Whatever was read from
  // a deleted dataset, a value or an error, turns into Errc::deleted.
  template <class Body>
  auto read(Time deadline, Body&& body) {
    std::optional<std::invoke_result_t<Body, const Store&>> result;
    with_log(deadline, [&](const Ring& log) { result = body(Store(log, *stored)); });
    return *std::move(result);
  }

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
  std::shared_ptr<const StoredShape> stored;
  Bookmark last_bounds;
  Bookmark last_snapshot;

 private:
  void with_log(Time deadline, const Reading& reading) const;

  Path path_;
};

// The first row that is stored from that one on, or else the number that the next will get.
RowNumber first_row_from(DatasetSource& source, RowNumber row, Time deadline);

}  // namespace fablock::detail
