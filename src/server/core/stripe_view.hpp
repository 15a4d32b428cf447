// A stripe as it is applied, for answering clients. Nothing can be changed through it.
#pragma once

#include "fabric/file/label.hpp"
#include "server/core/entry.hpp"

namespace fablock::detail::server {

class Store;
class Words;
struct MemoryLimits;
struct State;

class StripeView {
 public:
  explicit StripeView(Store& store);

  const Label& label() const { return label_; }
  const Words& words() const { return words_; }
  const State& state() const { return state_; }
  Position applied() const;
  DiskUse disk_use() const;
  const MemoryLimits& memory_limits() const;

  // Ask after reading words. If it is false, they may be damaged, and the stripe is about to be out of
  // service.
  bool reads_were_sound() const;
  // As in Store.
  bool reads_may_wait() const;
  void read_ahead(std::vector<std::uint64_t> pages, Step done) const;
  // As Salvage::find_damage().
  std::pair<std::uint64_t, std::vector<std::string>> find_damage(std::uint64_t first) const;

 private:
  Store& store_;
  const Label& label_;
  const Words& words_;
  const State& state_;
};

}  // namespace fablock::detail::server
