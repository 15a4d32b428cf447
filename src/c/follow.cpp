#include "fablock/follow.h"

#include <deque>

#include "c/boundary.hpp"
#include "c/owned_rows.hpp"
#include "fablock/follow.hpp"

using namespace fablock;
using namespace fablock::c;

struct fablock_follower : Follower {
  void forget_untold(const char* name) const {
    untold.forget([&](const Update& update) { return update.name == name; });
  }

  mutable Untold<Update> untold{};
};

namespace {

class OwnedUpdates : public fablock_updates {
 public:
  // If it throws, `read` is as it was.
  explicit OwnedUpdates(std::vector<Update>& read) : fablock_updates{nullptr, read.size()} {
    for (const Update& one : read) {
      fablock_update& entry = entries_.emplace_back();
      entry.cursor = {one.name.c_str(), one.next};
      if (one.error) {
        entry.error = report(*one.error);
        entry.message = one.error->what();
      } else if (one.snapshot) {
        one.snapshot->export_to(*(entry.batches = &streams_.emplace_back()));
      } else {
        entry.rows = &rows_.emplace_back(one.rows);
      }
    }
    updates = entries_.data();
    read_.swap(read);
  }

 private:
  struct Stream : ArrowArrayStream {
    Stream() : ArrowArrayStream{} {}
    Stream(const Stream&) = delete;
    ~Stream() {
      if (release != nullptr) release(this);
    }
  };

  std::vector<Update> read_;
  std::vector<fablock_update> entries_;
  std::deque<RowsView> rows_;
  std::deque<Stream> streams_;
};

std::vector<Cursor> cursors_at(const fablock_cursor* cursors, size_t count) {
  std::vector<Cursor> all;
  for (const fablock_cursor& cursor : array(cursors, count, "cursors"))
    all.push_back({required(cursor.name, "name"), cursor.next});
  return all;
}

}  // namespace

int fablock_follow(const fablock_table* table, const fablock_cursor* cursors, size_t count, int64_t timeout,
                   fablock_follower** follower) {
  return create(follower, "follower", [&] {
    return Follower::open(*required(table, "table"), cursors_at(cursors, count), after(timeout));
  });
}

int fablock_follow_region(const char* region, const fablock_open_options* options,
                          const fablock_cursor* cursors, size_t count, int64_t timeout,
                          fablock_follower** follower) {
  return create(follower, "follower", [&] {
    return Follower::open(required(region, "region"), cursors_at(cursors, count), convert(options),
                          after(timeout));
  });
}

void fablock_follower_close(fablock_follower* follower) { delete follower; }

int fablock_follower_add(const fablock_follower* follower, const fablock_cursor* cursors, size_t count,
                         int64_t timeout) {
  return boundary([&] {
    required(follower, "follower")->add(cursors_at(cursors, count), after(timeout)).value();
    for (const fablock_cursor& cursor : std::span(cursors, count)) follower->forget_untold(cursor.name);
    return 0;
  });
}

int fablock_follower_remove(const fablock_follower* follower, const char* name) {
  return boundary([&] {
    required(follower, "follower")->forget_untold(required(name, "name"));
    return status(follower->remove(name));
  });
}

int fablock_follower_read(const fablock_follower* follower, int64_t timeout, fablock_updates** list) {
  return boundary([&] {
    *required(list, "list") = nullptr;
    *list = required(follower, "follower")->untold.give<OwnedUpdates>([&] {
      return follower->read(after(timeout)).value();
    });
    return 0;
  });
}

void fablock_updates_free(fablock_updates* list) { delete static_cast<OwnedUpdates*>(list); }

int fablock_follower_descriptor(const fablock_follower* follower, int* descriptor) {
  return boundary([&] {
    *required(descriptor, "descriptor") = required(follower, "follower")->descriptor().value();
    return 0;
  });
}
