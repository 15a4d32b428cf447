// The rows of the table of public calls.
#include "tests/calls/table.hpp"
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using enum PublicCall::Trait;
using Calls = std::vector<PublicCall>;

// It needs new pages, which a full disk does not have.
constexpr std::array<std::byte, 3 * kPage> kRowBytes{std::byte{1}};
constexpr Bytes kRow = kRowBytes;
constexpr std::array kTwoRows{kRow, kRow};
constexpr std::array kWrites{Write{8 * kPage, kRow}};
constexpr std::array kValues{Value(std::int64_t{2})};

void make_folder(Handles& my) { my.folder.emplace(); }
void hold_plain(Handles& my) { my.guards.push_back(my.plain.lock().value()); }
void share_plain(Handles& my) { my.guards.push_back(my.plain.lock_shared().value()); }
void hold_events(Handles& my) { my.guards.push_back(my.events.domain().lock().value()); }
void hold_both(Handles& my) {
  my.guards = lock_all(std::array{my.both[0].domain(), my.both[1].domain()}).value();
}
void open_source(Handles& my) { my.source = my.events.source("old").value(); }
void take_snapshot(Handles& my) { my.snapshot = my.set.snapshot().value(); }
void take_batch(Handles& my) { my.batch = my.set.snapshot()->scan().next().value(); }
void open_set_source(Handles& my) {
  take_batch(my);
  my.set_source = my.set.source("old").value();
}
void follow(Handles& my) { my.follower = Follower::open(my.table, std::array{Cursor{"events"}}).value(); }
void consume(Handles& my) {
  my.consumer = Consumer::open(my.table, "old", Texts{"events"}).value();
  my.updates = my.consumer->read(60s).value();
}

// A wait for rows that have been submitted. If it gives up, they stay on their way.
template <class Wait>
Said on_their_way(Wait&& wait) try {
  Said said = wait();
  if (said.is(Errc::timeout) || said.is(Errc::cancelled)) said.outcome = Outcome::unknown;
  return said;
} catch (const std::bad_alloc&) {
  return Receipt{.outcome = Outcome::unknown};
}

Said awaited(const Result<Submission>& submission, Deadline by) {
  if (!submission) return submission;
  std::optional<Result<Receipt>> receipt;
  const Said wait = on_their_way([&] { return Said(receipt.emplace(submission->wait(by))); });
  return receipt && *receipt ? Said(**receipt) : wait;
}

// One batch in each of the forms that Arrow has.
class Exported {
 public:
  explicit Exported(const Handles& my) {
    for (ArrowSchema* each : {&schema, &streams_schema_}) export_schema(my.set.schema(), *each).value();
    my.batch->export_to(array);
    stream.private_data = this;
    stream.get_schema = [](ArrowArrayStream* self, ArrowSchema* out) {
      return *out = std::exchange(static_cast<Exported*>(self->private_data)->streams_schema_, {}), 0;
    };
    stream.get_next = [](ArrowArrayStream* self, ArrowArray* out) {
      return *out = std::exchange(static_cast<Exported*>(self->private_data)->array, {}), 0;
    };
    stream.get_last_error = [](ArrowArrayStream*) { return ""; };
    stream.release = [](ArrowArrayStream* self) { self->release = nullptr; };
  }
  Exported(const Exported&) = delete;
  ~Exported() {
    if (array.release != nullptr) array.release(&array);
    for (ArrowSchema* each : {&schema, &streams_schema_}) {
      if (each->release != nullptr) each->release(each);
    }
  }

  ArrowSchema schema{};
  ArrowArray array{};
  ArrowArrayStream stream{};

 private:
  ArrowSchema streams_schema_{};
};

// A row's call, as a function of `my` handles and the deadline `by`.
#define CALL(...) \
  []([[maybe_unused]] Handles& my, [[maybe_unused]] Deadline by) -> Said { return __VA_ARGS__; }
// The same with `arrow`.
#define ARROW_CALL(...)                  \
  [](Handles& my, Deadline by) -> Said { \
    Exported arrow(my);                  \
    return __VA_ARGS__;                  \
  }

Said peek_once(const auto& reader, Deadline by) {
  std::array<std::byte, 3> found{};
  return reader.peek(std::array{Read{0, found}}, by);
}

Said peek_in_steps(const auto& reader, Deadline by) {
  std::array<std::byte, 3> found{};
  return reader.peek([&](Moment& moment) { moment.read(0, found).value(); }, by);
}

Said with_mutex(Handles& my, const std::function<bool(Mutex&)>& lock) {
  return detail::attempt([&] {
    Mutex mutex(my.plain, [](Guard&) {});
    if (!lock(mutex)) detail::fail(Errc::timeout, "not locked");
    mutex.guard().held() ? mutex.unlock() : mutex.unlock_shared();
  });
}

// The guards that a call gives are the caller's to unlock afterwards.
Said kept(Handles& my, Result<Guard> guard) {
  if (guard) my.guards.push_back(std::move(*guard));
  return guard;
}

Said kept(Handles& my, Result<std::vector<Guard>> guards) {
  if (guards) my.guards = std::move(*guards);
  return guards;
}

std::array<std::byte, 3> buffer;

Calls calls_of_tables() {
  return {
      {"Table::format", kByPath,
       CALL(Table::format(my.folder->file("other"), {.peers = 2, .domains = 2, .size = 1 << 20})),
       make_folder},
      {"Table::open", kByPath, CALL(my.second.emplace(Table::open(my.path)))},
      {"Table::open (and the close)", kByPath, CALL(Table::open(my.path))},
      {"Table::domain", kChanges, CALL(my.table.domain("new", kPage, by))},
      {"Table::domains", kChanges, CALL(my.table.domains(Texts{"new", "near-5"}, kPage, by))},
      {"Table::find", kReads, CALL(my.table.find("events", by))},
      {"Table::list", kReads, CALL(my.table.list(by))},
      {"Table::remove", kChanges, CALL(my.table.remove("events", by))},
      {"Table::remove_all", kChanges, CALL(my.table.remove_all(Texts{"events", "audit"}, by))},
      {"Table::back_up", kGivesUp, CALL(my.table.back_up(my.folder->file("copy"), by)), make_folder},
      {"Table::resize", kReads, CALL(my.table.resize({.peers = 1}, by))},
      {"Domain::lock", kReads, CALL(kept(my, my.plain.lock(by)))},
      {"Domain::lock (stop)", kReads, CALL(kept(my, my.plain.lock(std::stop_source().get_token(), by)))},
      {"Domain::try_lock", kGivesUp, CALL(kept(my, my.plain.try_lock()))},
      {"Domain::lock_shared", kReads, CALL(kept(my, my.plain.lock_shared(by)))},
      {"Domain::lock_shared (stop)", kReads,
       CALL(kept(my, my.plain.lock_shared(std::stop_source().get_token(), by)))},
      {"Domain::try_lock_shared", kGivesUp, CALL(kept(my, my.plain.try_lock_shared()))},
      {"Domain::grow", kChanges, CALL(my.events.domain().grow(64 * kPage, by))},
      {"Domain::peek", kReads, CALL(peek_once(my.plain, by))},
      {"Domain::peek Moment::read Moment::read", kReads, CALL(peek_in_steps(my.plain, by))},
      {"lock_all", kReads, CALL(kept(my, lock_all(std::array{my.plain, my.events.domain()}, by)))},
      {"Mutex::lock", kNoDeadline, CALL(with_mutex(my, [](Mutex& it) { return it.lock(), true; }))},
      {"Mutex::try_lock", kGivesUp, CALL(with_mutex(my, &Mutex::try_lock))},
      {"Mutex::try_lock_for", kGivesUp,
       CALL(with_mutex(my, [](Mutex& it) { return it.try_lock_for(100ms); }))},
      {"Mutex::try_lock_until", kGivesUp,
       CALL(with_mutex(
           my, [](Mutex& it) { return it.try_lock_until(std::chrono::system_clock::time_point()); }))},
      {"Mutex::lock_shared", kNoDeadline,
       CALL(with_mutex(my, [](Mutex& it) { return it.lock_shared(), true; }))},
      {"Mutex::try_lock_shared", kGivesUp, CALL(with_mutex(my, &Mutex::try_lock_shared))},
      {"Mutex::try_lock_shared_for", kGivesUp,
       CALL(with_mutex(my, [](Mutex& it) { return it.try_lock_shared_for(100ms); }))},
      {"Mutex::try_lock_shared_until", kGivesUp,
       CALL(with_mutex(
           my, [](Mutex& it) { return it.try_lock_shared_until(std::chrono::system_clock::time_point()); }))},
      {"DomainReader::open", kByPath, CALL(DomainReader::open(my.path, "plain"))},
      {"DomainReader::peek", kGivesUp, CALL(peek_once(my.reader, by))},
      {"DomainReader::peek (steps)", kGivesUp, CALL(peek_in_steps(my.reader, by))},
  };
}

Calls calls_of_guards() {
  constexpr int kChangesAtLength = kChanges | kNoDeadline;
  return {
      {"Guard::read", kGivesUp, CALL(my.guards[0].read(0, buffer)), hold_plain},
      {"Guard::write", kChanges | kGivesUp, CALL(my.guards[0].write(8 * kPage, kRow)), hold_plain},
      {"Guard::write_all", kChanges | kGivesUp, CALL(my.guards[0].write_all(kWrites)), hold_plain},
      {"Guard::grow", kChanges, CALL(my.guards[0].grow(64 * kPage, by)), hold_plain},
      {"Guard::unlock (shared)", kGivesUp, CALL(my.guards[0].unlock()), share_plain},
      {"Guard::check", kGivesUp, CALL(my.guards[0].check()), hold_plain},
      {"Guard::unlock", kGivesUp, CALL(my.guards[0].unlock()), hold_plain},
      {"Guard::on_loss", kReads, CALL(my.guards[0].on_loss([](const Error&) {})), hold_plain},
      {"Guard::loss_descriptor", kByPath, CALL(my.guards[0].loss_descriptor()), hold_plain},
      {"append Draft::commit", kChangesAtLength, CALL(append(my.guards[0], kRow)), hold_events},
      {"Draft::commit_and_unlock", kChangesAtLength | kGivesUp,
       CALL(Draft(my.guards, kRow).commit_and_unlock()), hold_both},
      {"bounds", kNoDeadline, CALL(bounds(my.guards[0])), hold_events},
      {"read_rows", kNoDeadline, CALL(read_rows(my.guards[0])), hold_events},
      {"read_last", kNoDeadline, CALL(read_last(my.guards[0], buffer)), hold_events},
      {"truncate", kChangesAtLength, CALL(truncate(my.guards[0])), hold_events},
      {"truncate (position)", kChangesAtLength, CALL(truncate(my.guards[0], my.token.position)),
       [](Handles& my) {
         my.token.position = my.events.bounds()->tail;
         hold_events(my);
       }},
      {"Transaction::commit", kChangesAtLength | kGivesUp,
       CALL(Transaction().append(my.guards[0], kRow).append(my.guards[1], kRow).commit()), hold_both},
  };
}

Said flushed(Handles& my, const std::function<Result<>()>& flush) {
  const Result<Submission> submission = my.events.submit(kRow);
  return submission ? on_their_way(flush) : submission;
}

Said collected(Handles& my, Deadline by) {
  const Receipts receipts(my.table);
  const Result<Submission> submission = my.events.submit(kRow);
  if (!submission) return submission;
  return on_their_way([&]() -> Said {
    submission->report_to(receipts, 1).value();
    std::vector<TaggedReceipt> taken;
    if (const Result<std::size_t> count = receipts.take(taken, by); !count) return count;
    return taken.empty() ? Said(Result<>(Error(Errc::cancelled, "no receipt"))) : taken.front().receipt;
  });
}

Calls calls_of_columns() {
  const auto keep_times = [](Handles& my) { my.events.keep({}).value(); };
  return {
      {"Column::append", kChanges, CALL(my.events.append(kRow, by))},
      {"Column::submit Submission::wait", kChanges, CALL(awaited(my.events.submit(kRow), by))},
      {"Column::submit (options)", kChanges, CALL(awaited(my.events.submit(kRow, {.room = by}), by))},
      {"Column::submit (rows)", kChanges, CALL(awaited(my.events.submit(kTwoRows), by))},
      {"Column::submit (rows, options)", kChanges,
       CALL(awaited(my.events.submit(kTwoRows, {.room = by}), by))},
      {"Column::source", kChanges, CALL(my.events.source("new", by))},
      {"Column::sources", kReads, CALL(my.events.sources(by))},
      {"Column::remove_source", kChanges, CALL(my.events.remove_source("old", by))},
      {"Column::keep", kChanges, CALL(my.events.keep({.bytes = 8 * kPage}, by))},
      {"Column::open_all", kChanges,
       CALL(Column::open_all(my.table, Texts{"new", "events"}, kPage, {.bytes = 8 * kPage}, by))},
      {"Column::bounds", kReads, CALL(my.events.bounds(by))},
      {"Column::read", kReads, CALL(my.events.read({}, by))},
      {"Column::retention", kReads, CALL(my.events.retention(by))},
      {"Column::position_at", kReads, CALL(my.events.position_at({}, by)), keep_times},
      {"Column::Source::append", kChanges, CALL(my.source->append(kRow, 5, by)), open_source},
      {"Column::Source::submit", kChanges, CALL(awaited(my.source->submit(kRow, 5), by)), open_source},
      {"Column::Source::submit (rows)", kChanges, CALL(awaited(my.source->submit(kTwoRows, 5), by)),
       open_source},
      {"append_all", kChanges, CALL(append_all(my.both, kRow, by))},
      {"append_all (rows)", kChanges, CALL(append_all(my.both, kTwoRows, by))},
      {"submit_all", kChanges, CALL(awaited(submit_all(my.both, kTwoRows), by))},
      {"bounds_all", kReads, CALL(bounds_all(my.both, by))},
      {"read_all", kReads, CALL(read_all(my.both, by))},
      {"truncate_all", kChanges, CALL(truncate_all(my.both, {}, by))},
      {"settle", kReads, CALL(settle(my.table, my.token, by)),
       [](Handles& my) { my.token = my.events.append(kRow).token; }},
      {"flush", kChanges, CALL(flushed(my, [&] { return flush(my.table, by); }))},
      {"flush (mark)", kChanges,
       CALL(flushed(my, [&, mark = FlushMark(my.table)] { return flush(my.table, mark, by); }))},
      {"Submission::report_to Receipts::take", kChanges, collected},
      {"ColumnReader::open ColumnReader::bounds", kByPath,
       CALL(ColumnReader::open(my.path, "events")->bounds())},
      {"ColumnReader::read", kByPath, CALL(ColumnReader::open(my.path, "events")->read())},
      {"ColumnReader::position_at", kByPath, CALL(ColumnReader::open(my.path, "events")->position_at({})),
       keep_times},
      {"Follower::open", kGivesUp, CALL(Follower::open(my.table, std::array{Cursor{"events"}}, by))},
      {"Follower::open (path)", kByPath, CALL(Follower::open(my.path, std::array{Cursor{"events"}}))},
      {"Follower::add", kGivesUp, CALL(my.follower->add(std::array{Cursor{"set"}}, by)), follow},
      {"Follower::remove", kReads, CALL(my.follower->remove("events")), follow},
      {"Follower::read", kReads, CALL(my.follower->read(by)), follow},
      {"Follower::descriptor", kByPath, CALL(my.follower->descriptor()), follow},
      {"Consumer::open", kChanges | kGivesUp,
       CALL(Consumer::open(my.table, "new", Texts{"events", "set"}, by))},
      {"Consumer::open (again)", kChanges | kGivesUp, CALL(Consumer::open(my.table, "old", Texts{"set"}, by)),
       consume},
      {"Consumer::read", kReads, CALL(my.consumer->read(std::chrono::seconds(0))), consume},
      {"Consumer::descriptor", kByPath, CALL(my.consumer->descriptor()), consume},
      {"Consumer::seek", kGivesUp, CALL(my.consumer->seek(std::array{Cursor{"events"}}, by)), consume},
      {"Consumer::commit", kChanges, CALL(my.consumer->commit(by)), consume},
      {"Consumer::commit (cursors)", kChanges,
       CALL(my.consumer->commit(std::array<Cursor, 1>{my.updates.at(0)}, by)), consume},
  };
}

Said held_snapshot(Handles& my, Deadline by) {
  const Result<Snapshot> taken = my.set.snapshot({.hold = 1h}, by);
  if (taken) my.snapshot = *taken;
  return taken;
}

Calls calls_of_datasets() {
  return {
      {"Dataset::open", kChanges, CALL(Dataset::open(my.table, "new", my.set.schema(), 16 * kPage, by))},
      {"Dataset::find", kReads, CALL(Dataset::find(my.table, "set", by))},
      {"Dataset::append", kChanges, CALL(my.set.append(kValues, by))},
      {"Dataset::append (list)", kChanges, CALL(my.set.append({2}, by))},
      {"Dataset::append (batch)", kChanges, ARROW_CALL(my.set.append(arrow.schema, arrow.array, by)),
       take_batch},
      {"Dataset::append (stream)", kChanges, ARROW_CALL(my.set.append(arrow.stream, by)), take_batch},
      {"Dataset::submit", kChanges, CALL(awaited(my.set.submit(kValues), by))},
      {"Dataset::submit (list)", kChanges, CALL(awaited(my.set.submit({2}), by))},
      {"Dataset::submit (batch)", kChanges, ARROW_CALL(awaited(my.set.submit(arrow.schema, arrow.array), by)),
       take_batch},
      {"Dataset::submit (stream)", kChanges, ARROW_CALL(awaited(my.set.submit(arrow.stream), by)),
       take_batch},
      {"Dataset::source", kChanges, CALL(my.set.source("new", by))},
      {"Dataset::sources", kReads, CALL(my.set.sources(by))},
      {"Dataset::remove_source", kChanges, CALL(my.set.remove_source("old", by))},
      {"Dataset::add_column", kChanges, CALL(my.set.add_column("added", "int64", by))},
      {"Dataset::drop_before", kChanges, CALL(my.set.drop_before(1, by))},
      {"Dataset::keep", kChanges, CALL(my.set.keep({.bytes = 8 * kPage}, by))},
      {"Dataset::retention", kReads, CALL(my.set.retention(by))},
      {"Dataset::Source::append", kChanges, CALL(my.set_source->append(kValues, 5, by)), open_set_source},
      {"Dataset::Source::append (list)", kChanges, CALL(my.set_source->append({2}, 5, by)), open_set_source},
      {"Dataset::Source::append (batch)", kChanges,
       ARROW_CALL(my.set_source->append(arrow.schema, arrow.array, 5, by)), open_set_source},
      {"Dataset::Source::append (stream)", kChanges, ARROW_CALL(my.set_source->append(arrow.stream, 5, by)),
       open_set_source},
      {"Dataset::Source::submit", kChanges, CALL(awaited(my.set_source->submit(kValues, 5), by)),
       open_set_source},
      {"Dataset::Source::submit (list)", kChanges, CALL(awaited(my.set_source->submit({2}, 5), by)),
       open_set_source},
      {"Dataset::Source::submit (batch)", kChanges,
       ARROW_CALL(awaited(my.set_source->submit(arrow.schema, arrow.array, 5), by)), open_set_source},
      {"Dataset::Source::submit (stream)", kChanges,
       ARROW_CALL(awaited(my.set_source->submit(arrow.stream, 5), by)), open_set_source},
      {"DatasetReader::open", kByPath, CALL(DatasetReader::open(my.path, "set"))},
      {"DatasetReader::bounds", kReads, CALL(my.set.bounds(by))},
      {"DatasetReader::snapshot", kReads, CALL(held_snapshot(my, by))},
      {"DatasetReader::wait", kReads, CALL(my.set.wait(0, by))},
      {"DatasetReader::row_at", kReads, CALL(my.set.row_at({}, by)),
       [](Handles& my) { my.set.keep({}).value(); }},
      {"Snapshot::count", kReads, CALL(my.snapshot->count(by)), take_snapshot},
      {"Snapshot::scan Scan::next", kReads, CALL(my.snapshot->scan().next(by)), take_snapshot},
      {"Snapshot::release", kNoDeadline, CALL(detail::attempt([&] { my.snapshot->release(); })),
       [](Handles& my) { my.snapshot = my.set.snapshot({.hold = 1h}).value(); }},
  };
}

}  // namespace

std::vector<PublicCall> public_calls() {
  Calls all;
  for (const Calls& some : {calls_of_tables(), calls_of_guards(), calls_of_columns(), calls_of_datasets()})
    all.insert(all.end(), some.begin(), some.end());
  return all;
}

}  // namespace fablock::test
