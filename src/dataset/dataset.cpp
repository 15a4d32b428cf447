// Opening a dataset, and the calls that change one.
#include "column/erasure.hpp"
#include "column/unlocked.hpp"
#include "dataset/input.hpp"
#include "dataset/source.hpp"
#include "packed/packer.hpp"
#include "table/doubt.hpp"

namespace fablock {

using namespace detail;

namespace {

std::string describe(const Field& field) { return field.type + (field.nullable ? "" : " not null"); }

void require_same(std::string_view name, const Field& stored, const Field& given) {
  if (stored == given) return;
  fail(Errc::invalid_argument, "column '", given.name, "' of the dataset '", name, "' is ", describe(stored),
       ", not ", describe(given));
}

// A program from before some columns were added need not know of them.
void require_same(std::string_view name, const Shape& stored, const Shape& given) {
  for (const Field& field : std::span(stored.schema).first(stored.original())) {
    if (!given.find(field.name))
      fail(Errc::invalid_argument, "the dataset '", name, "' has a column '", field.name,
           "' that the schema lacks");
  }
  for (std::size_t column = 0; column < given.size(); ++column) {
    const Field& field = given.schema[column];
    const std::optional<std::size_t> place = stored.find(field.name);
    if (!place)
      fail(Errc::invalid_argument, "the dataset '", name, "' has no column named '", field.name, "'");
    require_same(name, stored.schema[*place], field);
    if (*place != column) {
      fail(Errc::invalid_argument, "column '", field.name, "' is number ", *place + 1, " in the dataset '",
           name, "', not ", column + 1);
    }
  }
}

// Runs `body(holding)` under the dataset's lock.
template <class Body>
Result<> with_lock(const Column& log, Deadline deadline, Body&& body) {
  return with_all_locked({&log, 1}, deadline, [&](std::span<Guard> guards, Time until) {
    Holding& holding = holding_of(guards.front());
    Owner(holding).repair(until);
    body(holding);
    guards.front().mark_clean();
  });
}

// By path, a drop must sync the dataset under its lock. This leaves it only the pages that are written from
// now on. A disk's error is reported only once, so it must end the drop.
void sync_ahead(OpenDomain& open, Time deadline) {
  if (open.peer().pool().costs().network) return;
  with_seat(open, deadline, persist_extent).value();
}

}  // namespace

Result<Dataset> Dataset::open(const Table& table, std::string_view name, const Schema& schema,
                              std::uint64_t size, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call([&] {
    const Time until = deadline.from(peer.platform().now());
    const auto stored = std::make_shared<const StoredShape>(Shape(schema));
    if (size != 0) stored->require_room(name, size);
    for (;;) {
      CallDoubt doubt;
      Result<Dataset> opened = attempt_in_memory([&] {
        const Result<Domain> known = table.find(name, until);
        if (!known.is(Errc::not_found)) known.value();
        Domain domain = open_or_create(peer, name, size, true, until).value();
        if (!known) doubt.begin();
        auto source = attempt([&] { return DatasetSource::of(domain, until); });
        if (source.is(Errc::not_found)) {
          with_lock(Column(domain), until, [&](Holding& holding) { Packer(stored).create(holding); }).value();
          source = DatasetSource::of(domain, until);
        }
        require_same(name, source.value()->stored()->shape, stored->shape);
        source.value()->own_columns.declare(source.value()->stored()->shape, stored->shape.size());
        return Dataset(*std::move(source), std::move(domain));
      });
      if (!opened && (doubt.ran_out(opened.error()) || (doubt.begun() && opened.is(Errc::system))))
        throw in_doubt(opened.error());
      if (!opened.is(Errc::deleted)) return *std::move(opened);
    }
  });
}

Result<Dataset> Dataset::find(const Table& table, std::string_view name, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call([&] {
    const Time until = deadline.from(peer.platform().now());
    const Domain domain = table.find(name, until).value();
    return Dataset(DatasetSource::of(domain, until), domain);
  });
}

Dataset Dataset::under(const Guard& guard) const {
  Dataset tied = *this;
  tied.log_ = log_.under(guard);
  return tied;
}

Dataset Dataset::independent() const {
  Dataset free = *this;
  free.log_ = log_.independent();
  return free;
}

Receipt Dataset::append(std::span<const Value> row, Deadline deadline) const {
  return append_input(*this, {}, deadline, row);
}

Receipt Dataset::append(std::initializer_list<Value> row, Deadline deadline) const {
  return append(std::span(row), deadline);
}

Receipt Dataset::append(const ArrowSchema& schema, const ArrowArray& batch, Deadline deadline) const {
  return append_input(*this, {}, deadline, schema, batch);
}

Receipt Dataset::append(ArrowArrayStream& batches, Deadline deadline) const {
  return append_stream(*this, {}, deadline, batches);
}

Result<Submission> Dataset::submit(std::span<const Value> row, const SubmitOptions& options) const {
  return submit_input(*this, {}, options, row);
}

Result<Submission> Dataset::submit(std::initializer_list<Value> row, const SubmitOptions& options) const {
  return submit(std::span(row), options);
}

Result<Submission> Dataset::submit(const ArrowSchema& schema, const ArrowArray& batch,
                                   const SubmitOptions& options) const {
  return submit_input(*this, {}, options, schema, batch);
}

Result<Submission> Dataset::submit(ArrowArrayStream& batches, const SubmitOptions& options) const {
  return submit_stream(*this, {}, options, batches);
}

Result<> Dataset::add_column(std::string_view name, std::string_view type, Deadline deadline) const {
  CallDoubt doubt;
  return doubt.run([&] {
    return contents()->maker.call([&] {
      const Time until = deadline.from(contents()->platform.now());
      if (type.ends_with(" not null"))
        fail(Errc::invalid_argument, "column '", name,
             "' must be nullable, since earlier rows have no value for it");
      const Field field = Shape({{std::string(name), std::string(type), true}}).schema.front();
      with_lock(log_, until, [&](Holding& holding) { Packer().add_column(holding, field, doubt); }).value();
      contents()->look_at_shape(until);
      const Shape& shape = contents()->stored()->shape;
      const std::optional<std::size_t> column = shape.find(name);
      if (!column) return;
      require_same(domain().name(), shape.schema[*column], field);
      contents()->own_columns.add(shape, *column);
    });
  });
}

Result<> Dataset::drop_before(RowNumber row, Deadline deadline) const {
  CallDoubt doubt;
  return doubt.run([&] {
    return contents()->maker.call([&] {
      const Time until = deadline.from(contents()->platform.now());
      sync_ahead(*Access::open(domain()), until);
      std::shared_ptr<Holding> held;
      const Result<> done = with_lock(log_, until, [&](Holding& holding) {
        held = holding.shared_from_this();
        Packer(contents()->stored()).drop_before(holding, row, doubt);
      });
      if (doubt.begun()) erase_later_if_cut_short(*held, done);
      done.value();
    });
  });
}

}  // namespace fablock
