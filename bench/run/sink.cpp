#include "run/sink.hpp"

namespace fablock::bench {
namespace {

class LibrarySink final : public Sink {
 public:
  LibrarySink(Peer& peer, std::uint32_t worker)
      : peer_(peer), worker_(worker), timeout_(peer.board.settings.timeout_ms), receipts_(peer.table) {}

  Result<> submit(std::span<const std::uint32_t> domains, Bytes row, std::uint64_t tag) override {
    const SubmitOptions options{.room = timeout_, .receipts = &receipts_, .tag = tag};
    const Result<Submission> taken = domains.size() == 1 ? submit_to(domains.front(), row, options)
                                                         : submit_to_several(domains, row, options);
    return taken ? Result<>() : taken.error();
  }

  // A simulated process may have died in the call, and its look at the clock ends it.
  void take(std::vector<TaggedReceipt>& into, Deadline deadline) override {
    const Result<std::size_t> count = receipts_.take(into, deadline);
    if (!count) peer_.host.now(), count.value();
  }

 private:
  Result<Submission> submit_to(std::uint32_t domain, Bytes row, const SubmitOptions& options) const {
    if (!peer_.board.settings.sources) return peer_.columns[domain]->submit(row, options);
    for (;; peer_.open_feed(worker_, domain)) {
      auto& [source, offset] = peer_.feed(worker_, domain).value();
      Result<Submission> taken = source.submit(row, offset + 1, options);
      if (taken) ++offset;
      if (!taken.is(Errc::source_closed)) return taken;
    }
  }

  Result<Submission> submit_to_several(std::span<const std::uint32_t> domains, Bytes row,
                                       const SubmitOptions& options) const {
    std::vector<Column> columns;
    for (const std::uint32_t domain : domains) columns.push_back(*peer_.columns[domain]);
    return submit_all(columns, std::vector<Bytes>(domains.size(), row), options);
  }

  Peer& peer_;
  const std::uint32_t worker_;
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

std::unique_ptr<Sink> make_sink(Peer& peer, std::uint32_t worker) {
  if (const AtomicColumns* columns = peer.board.atomic_columns())
    return std::make_unique<AtomicSink>(*columns);
  return std::make_unique<LibrarySink>(peer, worker);
}

}  // namespace fablock::bench
