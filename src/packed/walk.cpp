#include "packed/walk.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kChains = 32;

struct Chain {
  Position at;
  Position end;
  std::vector<Block> blocks{};
  bool broken = false;

  bool goes_on() const { return at < end && !broken; }
};

}  // namespace

const std::deque<Block>& BlockWalk::ahead(const Store& store) {
  if (!read_.empty() || done()) return read_;
  find_milestones(store);
  read_on(store);
  if (read_.empty()) unread_ = read_.emplace_back(read_block(store, unread_)).end();
  return read_;
}

void BlockWalk::skip_to(Position block) {
  read_.clear();
  unread_ = block;
}

void BlockWalk::find_milestones(const Store& store) {
  while (link_ > unread_) {
    const std::optional<Block> block = find_block(store, link_);
    if (block) milestones_.push_back(link_);
    link_ = block ? block->links[1] : 0;
  }
  while (!milestones_.empty() && milestones_.back() <= unread_) milestones_.pop_back();
}

void BlockWalk::read_on(const Store& store) {
  std::vector<Chain> chains{{unread_, end_}};
  for (std::size_t next = milestones_.size(); next-- != 0;) {
    chains.back().end = milestones_[next];
    if (chains.size() == kChains) break;
    chains.push_back({milestones_[next], end_});
  }
  for (std::size_t round = 0; round < kLinkStride && std::ranges::any_of(chains, &Chain::goes_on); ++round) {
    for (const Chain& chain : chains) {
      if (chain.goes_on()) request_header(store, chain.at);
    }
    store.log.fabric.fence();
    for (Chain& chain : chains) {
      if (!chain.goes_on()) continue;
      std::optional<Block> block = load_header(store, chain.at);
      chain.broken = !block;
      if (block) chain.at = chain.blocks.emplace_back(*std::move(block)).end();
    }
  }
  for (Chain& chain : chains) {
    std::ranges::move(chain.blocks, std::back_inserter(read_));
    unread_ = chain.at;
    if (chain.at != chain.end) break;
  }
}

}  // namespace fablock::detail
