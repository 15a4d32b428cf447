// One life's changes to the catalogue. Callers that arrive while it is waiting for the lock share its grant.
//
// Lock order: live domains, then the catalogue, then an index that has no domain.
#pragma once

#include <list>

#include "catalogue/desk.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

// The catalogue's own lock, or that of an index with no domain. Fails with Errc::timeout.
Hold acquire_for_catalogue(LockTable& locks, DomainIndex index, Time deadline);

// What a change does if the catalogue's server falls silent before anything has been committed.
enum class InAnOutage {
  waits,
  // It fails with Errc::timeout before its deadline. Its caller gives its own locks back, and starts again.
  gives_up,
};

// Runs `body` under the catalogue's lock, while no domain is being made or deleted. It is SeenThrough, and if
// it is cut short the next owner finishes it, as after a crash.
void with_catalogue(LockTable& locks, Time deadline, const std::function<void(Hold&)>& body,
                    InAnOutage outage = InAnOutage::waits);
// Whether the call that ended so has given up in an outage, and still has time.
bool gave_up_early(Platform& platform, const Result<>& ending, Time deadline);

class CatalogueWriter {
 public:
  // The most that one call may bring. It keeps a grant short.
  static constexpr std::size_t kMostAtOnce = 1024;
  // Several servers write their parts of a creation side by side, so a grant for more is no longer.
  std::size_t most_creations() const {
    constexpr std::uint32_t kMostFactor = 4;
    const Member& member = locks_.member();
    return kMostAtOnce *
           std::min(member.layout.geometry().stripes, member.pool.costs().network ? kMostFactor : 1);
  }

  explicit CatalogueWriter(LockTable& locks)
      : locks_(locks), desk_(locks.member()), changed_(locks.member().platform) {}

  // Each item gets its answer or its refusal. What these throw concerns them all, and each says if it had
  // begun.
  void create(std::span<Creation> creations, Time deadline);
  // It gives up in an outage.
  void remove(std::span<Deletion> deletions, Time deadline);

 private:
  template <class Item>
  struct Caller {
    std::vector<Item> items;
    Time deadline = kNever;
    bool taken = false;
    std::optional<Result<>> outcome{};
  };

  template <class Item>
  struct Queue {
    bool led = false;
    std::list<std::shared_ptr<Caller<Item>>> callers;
  };

  // Each is given a function that takes the items of those who wait. It gives the same ones every time.
  template <class Item, class Apply>
  void share_grant(Queue<Item>& queue, std::span<Item> items, Time deadline, Apply&& apply);
  template <class Item, class Apply>
  void lead(Queue<Item>& queue, const std::shared_ptr<Caller<Item>>& leader, Time deadline, Apply&& apply);

  LockTable& locks_;
  Desk desk_;  // The leader of the creations uses it.
  Signal changed_;
  std::mutex mutex_;
  Queue<Creation> creations_;
  Queue<Deletion> deletions_;
};

}  // namespace fablock::detail
