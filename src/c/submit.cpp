// Submissions and their receipts, for C.
#include "fablock/submit.hpp"

#include "c/boundary.hpp"

using namespace fablock;
using namespace fablock::c;

struct fablock_flush_mark : FlushMark {};

namespace {

// A fablock_outcomes, with the memory that it points into.
class OwnedOutcomes : public fablock_outcomes {
 public:
  // If it throws, `taken` is as it was.
  explicit OwnedOutcomes(std::vector<TaggedReceipt>& taken) : fablock_outcomes{} {
    entries_.reserve(taken.size());
    taken_.swap(taken);
    for (const auto& [tag, receipt] : taken_) {
      entries_.push_back(
          {tag, errno_for(receipt), receipt.error ? receipt.error->what() : "", convert(receipt)});
    }
    outcomes = entries_.data();
    count = entries_.size();
  }

 private:
  std::vector<TaggedReceipt> taken_;
  std::vector<fablock_outcome> entries_;
};

}  // namespace

int fablock_submit(const fablock_column* column, const void* row, size_t size, int64_t timeout,
                   const fablock_receipts* receipts, uint64_t tag, fablock_submission** submission) {
  return submit_by(timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return required(column, "column")->submit(bytes_at(row, size, "row"), options);
  });
}

int fablock_submit_many(const fablock_column* column, const fablock_bytes* rows, size_t count,
                        int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                        fablock_submission** submission) {
  return submit_by(timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return required(column, "column")->submit(rows_at(rows, count), options);
  });
}

int fablock_submit_all(fablock_column* const* columns, const fablock_bytes* rows, size_t count,
                       int64_t timeout, const fablock_receipts* receipts, uint64_t tag,
                       fablock_submission** submission) {
  return submit_by(timeout, receipts, tag, submission, [&](const SubmitOptions& options) {
    return submit_all(values<Column>(columns, count, "columns"), rows_at(rows, count), options);
  });
}

int fablock_submission_wait(const fablock_submission* submission, int64_t timeout, fablock_receipt* receipt) {
  return boundary([&] {
    *required(receipt, "receipt") = {};
    const Result<Receipt> ready = required(submission, "submission")->wait(after(timeout));
    if (ready.is(Errc::timeout) || ready.is(Errc::cancelled) || ready.is(Errc::invalid_argument))
      return report(EAGAIN, ready.error().what(), ready.error().transient());
    if (!ready) return report(ready.error());
    *receipt = convert(*ready);
    return status(*ready);
  });
}

void fablock_submission_close(fablock_submission* submission) { delete submission; }

int fablock_flush(const fablock_table* table, int64_t timeout) {
  return boundary([&] { return status(flush(*required(table, "table"), after(timeout))); });
}

int fablock_forget_losses(const fablock_table* table) {
  return boundary([&] { return status(forget_losses(*required(table, "table"))); });
}

int fablock_flush_mark_open(const fablock_table* table, fablock_flush_mark** mark) {
  return create(mark, "mark", [&] { return Result(FlushMark(*required(table, "table"))); });
}

void fablock_flush_mark_close(fablock_flush_mark* mark) { delete mark; }

int fablock_flush_since(const fablock_table* table, const fablock_flush_mark* mark, int64_t timeout) {
  return boundary(
      [&] { return status(flush(*required(table, "table"), *required(mark, "mark"), after(timeout))); });
}

int fablock_receipts_open(const fablock_table* table, fablock_receipts** receipts) {
  return create(receipts, "receipts", [&] { return Result(Receipts(*required(table, "table"))); });
}

void fablock_receipts_close(fablock_receipts* receipts) { delete receipts; }

int fablock_receipts_descriptor(const fablock_receipts* receipts, int* descriptor) {
  return boundary([&] {
    *required(descriptor, "descriptor") = required(receipts, "receipts")->descriptor().value();
    return 0;
  });
}

int fablock_receipts_take(const fablock_receipts* receipts, int64_t timeout, fablock_outcomes** outcomes) {
  return boundary([&] {
    *required(outcomes, "outcomes") = nullptr;
    *outcomes = required(receipts, "receipts")->untold.give<OwnedOutcomes>([&] {
      std::vector<TaggedReceipt> taken;
      receipts->take(taken, after(timeout)).value();
      return taken;
    });
    return 0;
  });
}

void fablock_outcomes_free(fablock_outcomes* outcomes) { delete static_cast<OwnedOutcomes*>(outcomes); }
