// The methods of BasicShim, for the files that instantiate it.
#pragma once

#include <algorithm>
#include <cstring>

#include "fabric/lines.hpp"
#include "fabric/shim/shim.hpp"

namespace fablock::detail {

template <class Base>
BasicShim<Base>::BasicShim(const PoolSpec& spec, Cache& cache, Base& backing, CacheUser user)
    : region_bytes_(spec.size()), cache_(cache), backing_(backing), user_(user), costs_(spec) {
  pending_.reserve(kUsualBatch);
}

template <class Base>
void BasicShim<Base>::load(Address address, std::span<std::byte> into) {
  require_inside(region_bytes_, address, into.size());
  backing_.check_access();
  for_each_part<kLineBytes>(address, into, [&](Address line, std::size_t offset, std::span<std::byte> part) {
    const Address ahead = line + kLookAheadLines * kLineBytes;
    if (line > address && ahead < address + into.size()) backing_.expect(ahead);
    const Line words = load_line(line, line > address);
    std::memcpy(part.data(), std::as_bytes(std::span(words)).subspan(offset).data(), part.size());
  });
  maybe_evict();
  backing_.settle();
}

template <class Base>
void BasicShim<Base>::store(Address address, std::span<const std::byte> bytes) {
  require_inside(region_bytes_, address, bytes.size());
  for_each_part<kLineBytes>(address, bytes,
                            [&](Address line, std::size_t offset, std::span<const std::byte> part) {
                              store_line(line, offset, part);
                            });
  maybe_evict();
  backing_.settle();
}

// Every line is paid for, dirty or not, so an early eviction saves nothing.
template <class Base>
void BasicShim<Base>::flush(Address address, std::size_t size) {
  require_inside(region_bytes_, address, size);
  const LineRange range(address, size);
  for (Address line = range.first; line < range.end; line += kLineBytes) {
    const Duration cost = costs_.write(line);
    if (line == range.first || cache_.place(line).address == line) {
      pending_.emplace_back(line, Action::flush).cost = cost;
    } else {
      *pending_.back().cost += cost;  // Keeps the list no longer than the cache, however wide the range.
    }
  }
}

template <class Base>
void BasicShim<Base>::invalidate(Address address, std::size_t size) {
  require_inside(region_bytes_, address, size);
  const LineRange range(address, size);
  costs_.announce(range.first, range.end);
  for (Address line = range.first; line < range.end; line += kLineBytes) {
    const CachedLine& cached = cache_.place(line);
    if (cached.address == line) {
      const bool unpaid_store = cached.stored != 0 && cached.writer == user_;
      pending_.emplace_back(line, Action::invalidate);
      if (unpaid_store && !being_flushed(line)) pending_.back().cost = costs_.write(line);
    } else if (line - range.first < kPrefetchBytes) {
      maybe_refill(line);
    }
  }
}

template <class Base>
void BasicShim<Base>::fence() {
  costs_.fence();
  if (pending_.empty()) return;
  maybe_reorder();
  // If this throws, the next fence does all the work again. Lines that have landed are clean by then.
  for (std::size_t next = 0, expected = 1; next < pending_.size(); ++next) {
    const Pending& pending = pending_[next];
    if (pending.cost) backing_.charge(pending.line, *pending.cost);
    // After the charge, in which the wait for this machine's own memory can hide.
    for (; expected < std::min(next + kLookAheadLines, pending_.size()); ++expected)
      backing_.expect(pending_[expected].line);
    carry_out(pending);
  }
  pending_.clear();
  backing_.settle();
}

template <class Base>
void BasicShim<Base>::complete() {
  fence();
  backing_.check_access();
}

template <class Base>
void BasicShim<Base>::zeroed_behind(AddressRange range) {
  for (CachedLine& cached : cache_.lines()) {
    if (range.begin <= cached.address && cached.address < range.end) cached.reset(CachedLine::kEmpty);
  }
  flush(range.begin, range.end - range.begin);
}

template <class Base>
CachedLine& BasicShim<Base>::make_room(Address line) {
  CachedLine& cached = cache_.place(line);
  while (cached.address != line && cached.dirty != 0) {
    backing_.count(Hazard::early_eviction);
    write_back(cached.address);
  }
  if (cached.address != line) cached.reset(line);
  return cached;
}

// Each word comes from the cache if it is there at that moment, and otherwise from memory.
template <class Base>
Line BasicShim<Base>::fetch(Address line) {
  const bool torn = strikes(Hazard::torn_read);
  Line result;
  for (WordMask left = kAllWords; left != 0;) {
    const WordMask burst = next_burst(left, torn);
    backing_.interleave(left != kAllWords);
    CachedLine& cached = make_room(line);
    if (const WordMask missing = burst & ~cached.valid) backing_.read(line, missing, cached.words);
    cached.valid |= burst;
    copy_words(burst, cached.words, result);
    left &= ~burst;
  }
  return result;
}

template <class Base>
void BasicShim<Base>::write_back(Address line) {
  CachedLine& cached = cache_.place(line);
  const auto dirty = [&] { return cached.address == line && cached.dirty != 0; };
  if (!dirty()) return;
  count_if_changed(Hazard::stale_neighbour, cached, cached.dirty & ~cached.stored);
  const bool torn = strikes(Hazard::torn_write);
  for (backing_.interleave(false); dirty(); backing_.interleave(true)) {
    const WordMask burst = next_burst(cached.dirty, torn);
    backing_.write(cached.writer, line, burst, cached.words);
    cached.dirty &= ~burst;
    if (cached.dirty == 0) return;
  }
}

template <class Base>
Line BasicShim<Base>::load_line(Address line, bool continues) {
  CachedLine& cached = cache_.place(line);
  if (cached.address != line || cached.payer != user_) backing_.charge(line, costs_.read(line, continues));
  if (cached.address == line && cached.dirty == 0) count_if_changed(Hazard::stale_read, cached, cached.valid);
  const Line words = fetch(line);
  if (cached.address == line) cached.payer = user_;
  return words;
}

template <class Base>
void BasicShim<Base>::store_line(Address line, std::size_t offset, std::span<const std::byte> bytes) {
  const bool partial = bytes.size() < kLineBytes;
  if (partial) load_line(line, false);
  CachedLine& cached = make_room(line);
  // Another user of the cache may have dropped some of what was just loaded.
  if (partial && cached.valid != kAllWords) backing_.read(line, ~cached.valid, cached.words);
  std::memcpy(std::as_writable_bytes(std::span(cached.words)).subspan(offset).data(), bytes.data(),
              bytes.size());
  cached.valid = cached.dirty = kAllWords;
  cached.stored |= words_touched(offset, bytes.size());
  cached.writer = cached.payer = user_;
  recent_stores_[store_count_++ % recent_stores_.size()] = line;
}

template <class Base>
void BasicShim<Base>::carry_out(const Pending& pending) {
  CachedLine& cached = cache_.place(pending.line);
  const bool flushing = pending.action == Action::flush;
  if (cached.address == pending.line && cached.dirty != 0) {
    backing_.count(flushing ? Hazard::hidden_store : Hazard::invalidation_write_back);
    write_back(pending.line);
  }
  if (cached.address != pending.line) return;
  cached.stored = 0;
  if (flushing) return;
  cached.reset(CachedLine::kEmpty);
  maybe_refill(pending.line);
}

template <class Base>
bool BasicShim<Base>::being_flushed(Address line) const {
  return std::ranges::any_of(pending_, [&](const Pending& pending) {
    return pending.line == line && pending.action == Action::flush;
  });
}

template <class Base>
bool BasicShim<Base>::strikes(Hazard hazard) {
  if (!backing_.strikes(hazard)) return false;
  backing_.count(hazard);
  return true;
}

// Any subset that is not empty, so that a run of bursts can be any order of the words.
template <class Base>
WordMask BasicShim<Base>::next_burst(WordMask words, bool torn) {
  if (!torn || std::has_single_bit(words)) return words;
  const auto subset = static_cast<WordMask>(backing_.pick(kAllWords + 1) & words);
  return subset != 0 ? subset : std::bit_floor(words);
}

template <class Base>
void BasicShim<Base>::maybe_evict() {
  if (store_count_ == 0) return;
  const auto candidates = static_cast<std::uint32_t>(std::min(store_count_, recent_stores_.size()));
  const auto dirty = [&](Address line) {
    return cache_.place(line).address == line && cache_.place(line).dirty != 0;
  };
  if (std::ranges::none_of(std::span(recent_stores_).first(candidates), dirty)) {
    store_count_ = 0;
    return;
  }
  if (!backing_.strikes(Hazard::early_eviction)) return;
  const Address line = recent_stores_[backing_.pick(candidates)];
  if (!dirty(line)) return;
  backing_.count(Hazard::early_eviction);
  write_back(line);
  if (cache_.place(line).address == line) cache_.place(line).valid = 0;
}

template <class Base>
void BasicShim<Base>::maybe_refill(Address line) {
  if (strikes(Hazard::refill)) fetch(line);
}

// The charges keep their order, so that the first line to land is still the dear one.
template <class Base>
void BasicShim<Base>::maybe_reorder() {
  if (pending_.size() < 2 || !strikes(Hazard::reordered_flush)) return;
  for (auto count = static_cast<std::uint32_t>(pending_.size()); count > 1; --count) {
    Pending& last = pending_[count - 1];
    Pending& other = pending_[backing_.pick(count)];
    std::swap(last, other);
    if (last.cost && other.cost) std::swap(last.cost, other.cost);
  }
}

template <class Base>
void BasicShim<Base>::count_if_changed(Hazard hazard, const CachedLine& cached, WordMask words) {
  if (words == 0) return;
  Line in_memory = cached.words;
  backing_.read(cached.address, words, in_memory);
  if (in_memory != cached.words) backing_.count(hazard);
}

}  // namespace fablock::detail
