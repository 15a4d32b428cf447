#include "catalogue/redo_space.hpp"
#include "column/redo.hpp"
#include "fablock/raw.hpp"
#include "raw/commit.hpp"
#include "table/doubt.hpp"

namespace fablock {

using namespace detail;

Transaction& Transaction::write(Guard& guard, std::uint64_t offset, Bytes bytes) {
  return add(guard, Kind::write, offset, bytes);
}

Transaction& Transaction::append(Guard& guard, Bytes row) { return add(guard, Kind::append, 0, row); }

Transaction& Transaction::truncate(Guard& guard, Position position) {
  return add(guard, Kind::truncate, position, {});
}

Transaction& Transaction::under(Guard& guard) { return add(guard, Kind::under, 0, {}); }

Transaction& Transaction::add(Guard& guard, Kind kind, std::uint64_t at, Bytes bytes) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  steps_.push_back({&guard, kind, at, bytes.size()});
  return *this;
}

Transaction detail::take_steps(Transaction& transaction) {
  Transaction whole = std::exchange(transaction, {});
  transaction.has_lost_steps_ = true;
  return whole;
}

Receipt Transaction::commit() {
  const Transaction whole = take_steps(*this);
  const auto changes_nothing = [](const Step& step) { return step.kind == Kind::under; };
  if (whole.has_lost_steps_ && std::ranges::all_of(whole.steps_, changes_nothing)) {
    return {.error = Error(Errc::invalid_argument,
                           "a commit that failed has emptied this transaction: add its steps again")};
  }
  std::vector<Share> shares;
  Bytes rest = whole.bytes_;
  for (const Step& step : whole.steps_) {
    auto share = std::ranges::find(shares, step.guard, &Share::guard);
    if (share == shares.end()) share = shares.insert(share, {step.guard});
    if (step.kind == Kind::write) share->writes.push_back({step.at, rest.first(step.size)});
    if (step.kind == Kind::append) share->rows.push_back(rest.first(step.size));
    if (step.kind == Kind::truncate) share->head = std::max(share->head.value_or(0), step.at);
    if (step.kind == Kind::under) share->ties = true;
    rest = rest.subspan(step.size);
  }
  // The receipt is about the first row, even if another column was named sooner.
  if (const auto row = std::ranges::find(whole.steps_, Kind::append, &Step::kind); row != whole.steps_.end())
    std::swap(shares.front(), *std::ranges::find(shares, row->guard, &Share::guard));
  Receipt receipt = commit_shares(shares);
  has_lost_steps_ = !receipt;
  return receipt;
}

Result<> Guard::write_all(std::span<const Write> writes) {
  Share share{this, {writes.begin(), writes.end()}};
  // One limit covers the unlock that follows a failure too.
  const std::shared_ptr<Holding> holding = holding_;
  std::optional<SilenceLimit> limit;
  if (holding && !holding->peer().forked() && holding->peer().pool().costs().network)
    limit.emplace(holding->peer().platform(), holding->fabric(),
                  holding->peer().platform().now() + kLongestSilence);
  const Receipt receipt = commit_shares({&share, 1});
  if (receipt.outcome == Outcome::unknown) return in_doubt(*receipt.error);
  return receipt ? Result<>() : *receipt.error;
}

std::uint64_t Domain::write_limit() const noexcept {
  const std::uint64_t area = redo_area_bytes(open_->peer().layout());
  return area == 0 ? 0 : area - kRedoHeaderBytes;
}

}  // namespace fablock
