// A backup's request that stewards keep their columns for a while, and commit nothing for a moment of it.
//
// It only lets the backup succeed, which still has to see that nothing changed. So a request may be missed,
// and one that is not repeated soon ends.
#pragma once

#include <map>

#include "fabric/batch_stream.hpp"
#include "lock/office/map.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

// It repeats itself until it is destroyed.
class RestRequest {
 public:
  // The stewards are asked to keep their columns at once.
  RestRequest(Platform& platform, Pool& pool, Fabric& fabric, std::map<OfficeId, OfficeMap> offices);
  ~RestRequest();

  // Whether they should also commit nothing. It does not wait.
  void set_resting(bool resting);

 private:
  void run();
  void post(std::uint64_t wish);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const std::map<OfficeId, OfficeMap> offices_;
  std::atomic<bool> resting_{false}, ended_{false};
  Signal changed_{platform_};
  const std::unique_ptr<Activity> thread_;
};

// For the office's holder. A request from before its first poll is left for the backup to repeat.
class RestReader {
 public:
  explicit RestReader(const OfficeMap& map) : map_(map) {}

  ReadSlot add_poll(AccessBatch& batch) const {
    return batch.read_volatile(map_.rest(), sizeof(std::uint64_t));
  }
  void see_poll(std::span<const std::byte> result, Time now);

  // It should let go of no column, and make no pass.
  bool keeping(Time now) const { return now < keep_until_; }
  bool resting(Time now) const { return resting_ && keeping(now); }

 private:
  const OfficeMap map_;
  std::optional<Line> last_;
  Time keep_until_ = Time::min();
  bool resting_ = false;
};

}  // namespace fablock::detail
