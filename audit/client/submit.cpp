// Every way to submit rows and to collect their receipts in C++.
#include <unistd.h>

#include <algorithm>
#include <fablock/submit.hpp>
#include <thread>

#include "rows.hpp"

namespace audit {
namespace {

using fablock::Column;
using fablock::Deadline;
using fablock::Receipt;

constexpr std::chrono::milliseconds kBurstPeriod{25};
constexpr std::size_t kLongestBurst = 32;

// One submission. Each of its rows is a call in the record.
struct Sent {
  std::vector<Text> texts;
  std::vector<Call> calls;
  std::optional<fablock::Submission> submission;
  std::vector<std::uint64_t> lengths{};  // Of the rows, in positions.

  void end(Receipt receipt) const {
    for (std::size_t i = 0; i < calls.size(); ++i) {
      end_append(calls[i], receipt);
      receipt.position += lengths[i];
    }
  }
};

// Submits one row for all the columns, or several rows for the only one.
Sent submit(const std::vector<Column>& columns, std::size_t count, const fablock::SubmitOptions& options,
            Json more = Json::object()) {
  Sent sent{std::vector<Text>(count), {}, {}};
  std::vector<fablock::Bytes> rows;
  more["queued"] = true;
  more["submission"] = sent.texts[0].word;
  for (const Text& text : sent.texts) {
    sent.calls.push_back(begin_append(columns, text, more));
    sent.lengths.push_back(columns[0].positions_for(text.content.size()));
    rows.insert(rows.end(), columns.size(), text.bytes());
  }
  auto submission = columns.size() > 1 ? fablock::submit_all(columns, rows, options)
                    : count > 1        ? columns[0].submit(rows, options)
                                       : columns[0].submit(rows[0], options);
  if (!submission) {
    sent.end({.error = submission.error()});
    return sent;
  }
  for (const Call& call : sent.calls) call.mark("handed");
  sent.submission = *submission;
  return sent;
}

void finish(const Handles& handles, const Sent& sent, const Receipt& receipt) {
  sent.end(receipt);
  if (!receipt || one_in(8)) settle_if_need_be(handles, sent.texts[0], receipt);
}

// The tag of each submission is its index.
void take_receipts(const Handles& handles, const fablock::Receipts& receipts,
                   const std::vector<Sent>& burst) {
  const Call call("receipts", {{"count", burst.size()}});
  std::vector<fablock::TaggedReceipt> taken;
  while (taken.size() < burst.size()) receipts.take(taken, Deadline::never()).value();
  receipts.take(taken).value();
  Json tags = Json::array();
  for (const auto& each : taken) tags.push_back(each.tag);
  call.end("ok", {{"tags", tags}});
  for (const auto& each : taken) finish(handles, burst.at(each.tag), each.receipt);
}

void flush(const Handles& handles, const std::vector<Sent>& burst) {
  const Call call("flush", {{"thread", ::gettid()}});
  const auto flushed = fablock::flush(handles.table);
  const auto pending =
      std::ranges::count_if(burst, [](const Sent& sent) { return !sent.submission->done(); });
  call.end(result_of(flushed), {{"pending", pending}});
}

void note_counts(const Handles& handles) {
  const Call call("counts", Json::object());
  const auto counts = fablock::append_counts(handles.table);
  call.end("ok", {{"rows", counts.rows}, {"offered", counts.offered}, {"served", counts.served}});
}

}  // namespace

// All clients begin their bursts at the same moments, so they meet at the column and still record little.
void submit_burst(const Handles& handles) {
  std::this_thread::sleep_for(kBurstPeriod -
                              std::chrono::system_clock::now().time_since_epoch() % kBurstPeriod);
  const std::size_t index = one_in(4) ? below(kColumns) : 0;
  const Column& column = handles.columns[index];
  const fablock::Receipts receipts(handles.table);
  const bool tagged = one_in(2);
  std::vector<Sent> burst;
  for (std::size_t left = 1 + below(kLongestBurst); left > 0; --left) {
    if (one_in(32)) append_to(handles, column);
    std::vector columns{column};
    if (one_in(64)) columns.push_back(handles.columns[(index + 1) % kColumns]);
    const std::size_t count = columns.size() == 1 && one_in(8) ? 2 + below(3) : 1;
    Sent sent = submit(columns, count, {.receipts = tagged ? &receipts : nullptr, .tag = burst.size()});
    if (sent.submission) burst.push_back(std::move(sent));
    if (one_in(4)) std::this_thread::sleep_for(std::chrono::microseconds(below(200)));
  }
  if (one_in(4)) flush(handles, burst);
  if (tagged) {
    take_receipts(handles, receipts, burst);
  } else {
    for (const Sent& sent : burst) finish(handles, sent, sent.submission->wait().value());
  }
  note_counts(handles);
}

// Each owner of the last ledger looks at the hot column's tail, and then adds a row. Either it keeps the lock
// until that is decided, or another thread adds it, tied to the guard.
void submit_under_guard(const Handles& handles) {
  const Column column(handles.columns[0].domain());  // Not independent, as the others are.
  auto grant = lock(handles.ledgers.back());
  if (!grant) return;
  Json holding{{"holding", grant->call}};
  const Call look("bounds", {{"domain", column.domain().name()}, {"holding", grant->call}});
  const auto bounds = column.bounds(kUsualTimeout);
  look.end(result_of(bounds), bounds ? Json{{"head", bounds->head}, {"tail", bounds->tail}} : Json{});
  if (one_in(4)) std::this_thread::sleep_for(std::chrono::microseconds(below(2000)));
  if (one_in(2)) {
    const Sent sent = submit({column}, 1, {}, holding);
    if (sent.submission) sent.end(sent.submission->wait().value());
    return void(grant->unlock());
  }
  holding["tied"] = true;
  const std::jthread worker([&, tied = column.under(grant->guard)] {
    append_to(handles, tied, holding);
    const Sent sent = submit({tied}, 1, {}, holding);
    if (sent.submission) sent.end(sent.submission->wait().value());
  });
  std::this_thread::sleep_for(std::chrono::microseconds(below(one_in(2) ? 500 : 20'000)));
  grant->unlock();
}

}  // namespace audit
