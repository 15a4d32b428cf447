// A stripe with one server: an entry is committed once it is on that server's disk.
//
// No other server can say whether the disk is old. Only the store's StripeMarks can, or a client.
#pragma once

#include <deque>

#include "server/core/consensus.hpp"
#include "server/core/store.hpp"

namespace fablock::detail::server {

struct LoneOptions {
  std::uint64_t seed = 0;  // Different at each start.
  std::function<void(const std::string&)> report = [](const std::string&) {};
};

class Lone : public Consensus, private Committer, private Store::Listener {
 public:
  // Reads the disk and replays the log, which blocks and may throw.
  Lone(EventLoop& loop, Disk& disk, const StoreOptions& store, LoneOptions options = {});

  // Whether it will serve nothing until its file is restored.
  bool refuses() const { return fault_.has_value(); }

  void start(Consensus::Listener& listener) override;
  void stop(std::function<void(Result<>)> done) override;

  void confirm(Step confirmed) override { confirmed(); }
  Bytes turn_away() const override;

  void disk_is_old(Index /*seen*/) override { store_.condemn("a client has seen later state"); }
  std::string known_loss() const override;
  const StripeView* restorable() const override;
  void prepare_restore(Step ready) override;

 private:
  bool wants_entry() const override { return proposed_.empty() && !store_.congested(); }
  Index propose(Bytes payload) override { return append(Entry::kCommands, std::move(payload)); }

  void on_durable(Position last) override;
  void on_checkpoint() override;
  void on_fault() override;

  void open_term();
  Index append(std::uint8_t kind, Bytes payload);
  void refuse(const Fault& fault);
  std::string explanation() const;

  EventLoop& loop_;
  LoneOptions options_;
  Store store_;
  Pipeline pipeline_{store_, *this};
  Consensus::Listener* listener_ = nullptr;
  std::optional<Fault> fault_;
  Position last_;
  std::deque<Entry> proposed_;
  bool leading_ = false;
  bool stopped_ = false;
  bool salvaging_ = false;
  std::vector<Step> awaiting_salvage_;
};

}  // namespace fablock::detail::server
