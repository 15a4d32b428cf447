#include "run/sink.hpp"

namespace fablock::bench {
namespace {

class LibrarySink final : public Sink {
 public:
  explicit LibrarySink(const Peer& peer)
      : peer_(peer), timeout_(peer.board.settings.timeout_ms), receipts_(peer.table) {}

  Result<> submit(std::span<const std::uint32_t> domains, Bytes row, std::uint64_t tag) override {
    const SubmitOptions options{.room = timeout_, .receipts = &receipts_, .tag = tag};
    const Result<Submission> taken = domains.size() == 1
                                         ? peer_.columns[domains.front()]->submit(row, options)
                                         : submit_to_several(domains, row, options);
    return taken ? Result<>() : taken.error();
  }

  // A simulated process may have died in the call, and its look at the clock ends it.
  void take(std::vector<TaggedReceipt>& into, Deadline deadline) override {
    const Result<std::size_t> count = receipts_.take(into, deadline);
    if (!count) peer_.host.now(), count.value();
  }

 private:
  Result<Submission> submit_to_several(std::span<const std::uint32_t> domains, Bytes row,
                                       const SubmitOptions& options) const {
    std::vector<Column> columns;
    for (const std::uint32_t domain : domains) columns.push_back(*peer_.columns[domain]);
    return submit_all(columns, std::vector<Bytes>(domains.size(), row), options);
  }

  const Peer& peer_;
  const std::chrono::milliseconds timeout_;
  const Receipts receipts_;
};

class AtomicSink final : public Sink {
 public:
  explicit AtomicSink(const AtomicColumns& columns) : columns_(columns) {}

  Result<> submit(std::span<const std::uint32_t> domains, Bytes row, std::uint64_t tag) override {
    ready_.push_back({tag, columns_.append(domains.front(), row)});
    return {};
  }
  void take(std::vector<TaggedReceipt>& into, Deadline /*deadline*/) override {
    std::ranges::move(ready_, std::back_inserter(into));
    ready_.clear();
  }

 private:
  const AtomicColumns& columns_;
  std::vector<TaggedReceipt> ready_;
};

}  // namespace

std::unique_ptr<Sink> make_sink(const Peer& peer) {
  if (const AtomicColumns* columns = peer.board.atomic_columns())
    return std::make_unique<AtomicSink>(*columns);
  return std::make_unique<LibrarySink>(peer);
}

}  // namespace fablock::bench
