#include "fablock/follow.h"

#include <deque>

#include "c/boundary.hpp"
#include "c/owned_rows.hpp"
#include "fablock/consumer.hpp"

using namespace fablock;
using namespace fablock::c;

struct fablock_follower : Follower {
  mutable Untold<Update> untold{};
};
struct fablock_consumer : Consumer {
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

void forget_untold(const auto* handle, const char* name) {
  handle->untold.forget([&](const Update& update) { return update.name == name; });
}

int read_updates(const auto* handle, const char* argument, int64_t timeout, fablock_updates** list) {
  return boundary([&] {
    *required(list, "list") = nullptr;
    *list = required(handle, argument)->untold.template give<OwnedUpdates>([&] {
      return handle->read(after(timeout)).value();
    });
    return 0;
  });
}

int give_descriptor(const auto* handle, const char* argument, int* descriptor) {
  return boundary([&] {
    *required(descriptor, "descriptor") = required(handle, argument)->descriptor().value();
    return 0;
  });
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
    for (const fablock_cursor& cursor : std::span(cursors, count)) forget_untold(follower, cursor.name);
    return 0;
  });
}

int fablock_follower_remove(const fablock_follower* follower, const char* name) {
  return boundary([&] {
    forget_untold(required(follower, "follower"), required(name, "name"));
    return status(follower->remove(name));
  });
}

int fablock_follower_read(const fablock_follower* follower, int64_t timeout, fablock_updates** list) {
  return read_updates(follower, "follower", timeout, list);
}

void fablock_updates_free(fablock_updates* list) { delete static_cast<OwnedUpdates*>(list); }

int fablock_follower_descriptor(const fablock_follower* follower, int* descriptor) {
  return give_descriptor(follower, "follower", descriptor);
}

int fablock_consumer_open(const fablock_table* table, const char* name, const char* const* columns,
                          size_t count, int64_t timeout, fablock_consumer** consumer) {
  return create(consumer, "consumer", [&] {
    std::vector<std::string> names;
    for (const char* column : array(columns, count, "columns"))
      names.emplace_back(required(column, "columns"));
    return Consumer::open(*required(table, "table"), required(name, "name"), names, after(timeout));
  });
}

void fablock_consumer_close(fablock_consumer* consumer) { delete consumer; }

int fablock_consumer_read(const fablock_consumer* consumer, int64_t timeout, fablock_updates** list) {
  return read_updates(consumer, "consumer", timeout, list);
}

int fablock_consumer_descriptor(const fablock_consumer* consumer, int* descriptor) {
  return give_descriptor(consumer, "consumer", descriptor);
}

int fablock_consumer_seek(const fablock_consumer* consumer, const fablock_cursor* cursors, size_t count,
                          int64_t timeout) {
  return boundary([&] {
    required(consumer, "consumer")->seek(cursors_at(cursors, count), after(timeout)).value();
    for (const fablock_cursor& cursor : std::span(cursors, count)) forget_untold(consumer, cursor.name);
    return 0;
  });
}

int fablock_consumer_commit(const fablock_consumer* consumer, int64_t timeout) {
  return boundary([&] {
    if (!required(consumer, "consumer")->untold.empty())
      return report(ENOMEM, "a read had no memory to give its rows: read them before committing");
    return status(consumer->commit(after(timeout)));
  });
}

int fablock_consumer_commit_cursors(const fablock_consumer* consumer, const fablock_cursor* cursors,
                                    size_t count, int64_t timeout) {
  return boundary([&] {
    return status(required(consumer, "consumer")->commit(cursors_at(cursors, count), after(timeout)));
  });
}

int fablock_consumer_committed(const fablock_consumer* consumer, uint64_t* next, size_t count) {
  return boundary([&] {
    const std::vector<Cursor> cursors = required(consumer, "consumer")->committed();
    if (cursors.size() != count) return report(EINVAL, "count is not the number of the consumer's columns");
    std::ranges::transform(cursors, array(next, count, "next").begin(), &Cursor::next);
    return 0;
  });
}
