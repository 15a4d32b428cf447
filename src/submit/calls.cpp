// The public calls. Each submission is committed before submit() returns.
#include <mutex>
#include <utility>

#include "fablock/submit.hpp"

namespace fablock {
namespace detail {

struct Job {
  Receipt receipt;
};

class ReceiptQueue {
 public:
  std::mutex mutex;
  std::vector<TaggedReceipt> ready;
};

class Submitter {
 public:
  static Submission finish(const Receipt& receipt, const SubmitOptions& options) {
    if (options.receipts != nullptr) {
      const std::lock_guard lock(options.receipts->queue_->mutex);
      options.receipts->queue_->ready.push_back({options.tag, receipt});
    }
    return Submission(std::make_shared<Job>(Job{receipt}));
  }
};

}  // namespace detail

bool Submission::done() const { return job_ != nullptr; }
Result<Receipt> Submission::wait(Deadline /*deadline*/) const { return job_->receipt; }

Receipts::Receipts(const Table& /*table*/) : queue_(std::make_shared<detail::ReceiptQueue>()) {}

Result<std::size_t> Receipts::take(std::vector<TaggedReceipt>& into, Deadline /*deadline*/) const {
  const std::lock_guard lock(queue_->mutex);
  into.insert(into.end(), queue_->ready.begin(), queue_->ready.end());
  return std::exchange(queue_->ready, {}).size();
}

Result<Submission> Column::submit(Bytes row) const { return submit(row, {}); }
Result<Submission> Column::submit(Bytes row, const SubmitOptions& options) const {
  return detail::Submitter::finish(append(row), options);
}

Result<> flush(const Table& /*table*/, Deadline /*deadline*/) { return {}; }
AppendCounts append_counts(const Table& /*table*/) { return {}; }

}  // namespace fablock
