// Rows that come through sources. The peers share a few names, so they keep shutting each other out.
#include <fmt/format.h>

#include "sim/search/stage.hpp"

namespace fablock::sim {
namespace {

constexpr std::uint64_t kLongestBurst = 8;

}  // namespace

std::uint64_t Client::pick_source() { return world_.random(stage_.setting.sources); }

template <class Body>
void Client::with_source_target(Body&& body) {
  if (stage_.setting.dataset) return body(open_dataset(), ColumnId{});
  const ColumnId number = pick_column();
  body(Column(open(Stage::column_name(number))).independent(), number);
}

std::optional<Client::Feed> Client::open_feed() {
  std::optional<Feed> feed;
  with_source_target([&](const auto& target, ColumnId column) {
    SourceBook& book = stage_.sources;
    const SourceBook::Key key =
        book.begin_opening(std::string(target.domain().name()), pick_source(), process_);
    const SourceBook::Tick began = book.now();
    const Deadline deadline = pick_deadline();
    const auto source = target.source(key.second, deadline);
    book.end_opening(key, process_);
    if (!changed(source, deadline, {Errc::timeout, Errc::exhausted})) return;
    book.opened(key, began, source->offset());
    feed = Feed{key, began, book.now(), column, source->offset(), *source};
  });
  return feed;
}

Client::Fed Client::feed_with(const Column::Source& source, const Feed& feed, bool waits) {
  std::vector<RowBook::RowId> rows(!waits && world_.random(4) == 0 ? 2 : 1);
  std::vector<std::vector<std::byte>> contents;
  for (RowBook::RowId& row : rows) {
    row = stage_.rows.begin({feed.column}, sender(*session()), /*follows=*/!contents.empty());
    contents.push_back(RowBook::contents(row));
  }
  stage_.sources.called(feed.key, feed.opened, feed.offset, [&book = stage_.rows, row = rows.back()] {
    return book.places(row).empty() ? std::nullopt : std::optional(book.places(row).begin()->second);
  });
  Fed fed{feed.offset,
          [this, row = rows.front()](const Receipt& receipt) { conclude(row, receipt, RowOrigin::source); }};
  if (waits) fed.outcome = source.append(contents.front(), feed.offset, pick_deadline());
  if (!waits) fed.outcome = source.submit(std::vector<Bytes>(contents.begin(), contents.end()), feed.offset);
  for (const RowBook::RowId row : rows) stage_.rows.handed_over(row);
  return fed;
}

Client::Fed Client::feed_with(const Dataset::Source& source, const Feed& feed, bool waits) {
  const std::size_t rows = pick_sample_count();
  const DatasetBook::AppendId append = stage_.samples.begin(rows, sender(*session()));
  stage_.sources.called(feed.key, feed.opened, feed.offset,
                        [&book = stage_.samples, append] { return book.first_row(append); });
  const SampleBatch batch(append * DatasetBook::kMostRows, rows);
  Fed fed{feed.offset,
          [this, append](const Receipt& receipt) { conclude_samples(append, receipt, RowOrigin::source); }};
  if (waits) fed.outcome = source.append(batch.schema, batch.array, feed.offset, pick_deadline());
  if (!waits) fed.outcome = source.submit(batch.schema, batch.array, feed.offset);
  stage_.samples.handed_over(append);
  return fed;
}

Receipt Client::Fed::receipt() const {
  if (const Receipt* const ready = std::get_if<Receipt>(&outcome)) return *ready;
  const auto& submission = std::get<Result<Submission>>(outcome);
  const Result<Receipt> waited = submission ? submission->wait() : submission.error();
  return waited ? *waited : Receipt{.error = waited.error()};
}

// It goes on past its failures, as a careless program would, until it is told that the source is closed.
void Client::feed_source() {
  const std::shared_ptr<Session> mine = session();
  std::optional<Feed> feed;
  if (mine->feeds.empty() || (mine->feeds.size() < 3 && world_.random(8) == 0)) {
    feed = open_feed();
  } else {
    feed = std::move(mine->feeds.front());
    mine->feeds.pop_front();
  }
  if (!feed) return;
  std::vector<Fed> burst;
  for (std::uint64_t left = 1 + world_.random(kLongestBurst); left > 0; --left) {
    ++feed->offset;
    const bool waits = world_.random(4) == 0;
    burst.push_back(
        std::visit([&](const auto& source) { return feed_with(source, *feed, waits); }, feed->source));
    process_.stop_if_dead();
    const Receipt receipt = waits ? burst.back().receipt() : Receipt{};
    if (receipt.is(Errc::timeout) && receipt.outcome == Outcome::not_committed && world_.random(4) != 0)
      --feed->offset;
    process_.sleep_for(Duration(world_.random(40'000) >> world_.random(12)));
  }
  bool closed = false;
  for (const Fed& fed : burst) {
    const Receipt receipt = fed.receipt();
    fed.conclude(receipt);
    closed |= receipt.is(Errc::source_closed);
    if (closed && !feed->failed) stage_.sources.closed(feed->key, feed->began);
    feed->failed = !receipt;
    const std::uint64_t offset = std::visit(&SourceHandle::offset, feed->source);
    if (receipt && offset < fed.offset) stage_.checker.fail("a source's offset is behind its receipts");
    stage_.sources.confirmed(feed->key, offset);
  }
  if (!closed) mine->feeds.push_back(*std::move(feed));
}

void Client::list_sources() {
  with_source_target([&](const auto& target, ColumnId) {
    const SourceBook::Tick began = stage_.sources.now();
    const Result<std::vector<SourceInfo>> found = target.sources();
    if (succeeded(found)) stage_.sources.listed(std::string(target.domain().name()), began, *found);
  });
}

void Client::remove_source() {
  with_source_target([&](const auto& target, ColumnId) {
    const auto key = stage_.sources.retire(std::string(target.domain().name()), pick_source());
    if (!key) return;
    Result<> removed = Error(Errc::revoked, "");
    while (removed.is(Errc::revoked))
      succeeded(removed = target.remove_source(key->second), {Errc::not_found});
    stage_.sources.removed(*key);
  });
}

}  // namespace fablock::sim
