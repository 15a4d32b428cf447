// The pool's memory. It starts as garbage, and only the pages that have been written take up room.
#pragma once

#include <vector>

#include "fabric/shim/backing.hpp"

namespace fablock::sim {

using detail::Address;
using detail::kLineBytes;
using detail::Line;

// As a Fabric it has no cache, so it needs no flushes.
class Memory final : public detail::Fabric {
 public:
  // If it is `sparse`, as a server's file is, its data starts as zeros.
  Memory(const detail::PoolSpec& spec, std::uint64_t seed, bool sparse);

  Line read(Address line) const;
  void read(Address line, detail::WordMask words, Line& into) const;
  void write(Address line, const Line& contents, detail::WordMask words = detail::kAllWords);
  // Has the real processor fetch the line, while other simulated threads run.
  void prefetch(Address line) const { __builtin_prefetch(find(line)); }
  // What the line holds until it is written.
  Line garbage(Address line) const;
  // Turns the whole pages of the range back into garbage.
  void forget(Address address, std::uint64_t size);
  // Those that have been written, in order.
  void for_each_page(const std::function<void(Address, std::span<const Line>)>& visit) const;

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override;
  void discard(Address address, std::uint64_t size) override;
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address /*address*/, std::size_t /*size*/) override {}
  void fence() override {}
  void complete() override {}

 private:
  static constexpr std::uint64_t kPageBytes = 4096;
  static constexpr std::uint64_t kFolderPages = 512;
  static constexpr std::uint64_t kFolderBytes = kFolderPages * kPageBytes;
  struct alignas(kLineBytes) Page {
    std::array<Line, kPageBytes / kLineBytes> lines;
  };
  using Folder = std::array<std::unique_ptr<Page>, kFolderPages>;

  // Null if its page has never been written.
  const Line* find(Address line) const {
    const Folder* folder = folders_.at(line / kFolderBytes).get();
    const Page* page = folder != nullptr ? (*folder)[line / kPageBytes % kFolderPages].get() : nullptr;
    return page != nullptr ? &page->lines[line % kPageBytes / kLineBytes] : nullptr;
  }
  std::unique_ptr<Page>& place_of(Address address);
  Page& page_for_writing(Address address);

  detail::PoolSpec spec_;
  std::uint64_t seed_;
  bool sparse_;
  std::vector<std::unique_ptr<Folder>> folders_;
};

}  // namespace fablock::sim
