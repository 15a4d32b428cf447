#include "tests/mirror/search/judge.hpp"

#include <algorithm>

namespace fablock::detail::server::search {
namespace {

template <class... Parts>
void require(bool kept, const Parts&... parts) {
  if (!kept) throw Violation(text(parts...));
}

bool precedes(const Board& earlier, const Board& later) {
  return std::ranges::equal(earlier, later, std::less_equal(), &Count::writes, &Count::writes);
}

std::uint64_t sum(const Board& board) {
  std::uint64_t total = 0;
  for (const Count& count : board) total += count.writes;
  return total;
}

}  // namespace

// Far apart, and some across the end of a page.
Address cell_address(Seat writer, std::uint32_t cell) {
  return 2 * kBoard + (cell * kWriters + writer) / 3 * (97 * 4096) + (cell * kWriters + writer) % 3 * 2000;
}

Bytes cell_after(Seat writer, std::uint32_t write) {
  Bytes bytes(kCellBytes);
  if (write % 7 == 0) return bytes;
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    bytes[offset] = static_cast<std::byte>((write >> offset % 4 * 8) + writer + offset);
  }
  return bytes;
}

std::uint64_t Judge::writes() const { return sum(past_.board); }

void Judge::sending(Seat writer, std::uint32_t write) { sent_[writer] = std::max(sent_[writer], write); }

void Judge::wrote(const Past& before, Seat writer, Life life, std::uint32_t write, Board seen) {
  require(seen[writer].writes + 1 == write, "a run was lost or ran twice: write ", write, " followed ",
          seen[writer].writes);
  read(before, seen);
  seen[writer] = {write, static_cast<std::uint32_t>(life)};
  read(before, seen);
}

void Judge::read(const Past& before, const Board& seen) {
  require(precedes(before.board, seen), "a read is stale, or an acknowledged write is lost");
  for (Seat writer = 0; writer < kWriters; ++writer) {
    const Count count = seen[writer];
    require(count.writes <= sent_[writer], "a read shows what nobody wrote");
    const auto life = std::pair<Seat, Life>(writer, count.life);
    if (count.life <= before.revoked[writer]) final_writes_.try_emplace(life, count.writes);
    const auto last = final_writes_.find(life);
    require(last == final_writes_.end() || count.writes <= last->second,
            "a write landed after its revocation");
    if (count.writes > past_.board[writer].writes) past_.board[writer] = count;
  }
  place(seen);
}

void Judge::place(const Board& moment) {
  const auto here = moments_.try_emplace(sum(moment), moment).first;
  const auto next = std::next(here);
  require(precedes(here->second, moment) && (next == moments_.end() || precedes(moment, next->second)) &&
              (here == moments_.begin() || precedes(std::prev(here)->second, moment)),
          "two clients saw different histories");
}

void Judge::read_cell(const Board& seen, Seat writer, std::uint32_t cell, View bytes) {
  const std::uint32_t writes = seen[writer].writes;
  const std::uint32_t last = writes < cell ? 0 : writes - (writes - cell) % kCells;
  require(std::ranges::equal(bytes, cell_after(writer, last)), "a cell has the wrong bytes");
}

void Judge::answered(const Past& before, Seat writer, Life life) {
  require(life > before.revoked[writer], "a revoked life was served");
}

void Judge::answered_relaxed(Seat writer, Life life, Index position) {
  const auto revoked = revoked_at_.find({writer, life});
  require(revoked == revoked_at_.end() || position < revoked->second,
          "a revoked life's relaxed run was served");
  ++relaxed_runs_;
}

void Judge::read_volatile(std::uint64_t seen, std::uint64_t first, std::uint64_t last) {
  require(seen == 0 || (first <= seen && seen <= last), "a volatile line has what nobody wrote in this term");
}

void Judge::revoked(Seat writer, Life life, Index position) {
  past_.revoked[writer] = std::max(past_.revoked[writer], life);
  revoked_at_.try_emplace({writer, life}, position);
}

void Judge::read_revocation(const Past& before, Seat writer, Life life) {
  require(life >= before.revoked[writer], "an acknowledged revocation is lost");
}

}  // namespace fablock::detail::server::search
