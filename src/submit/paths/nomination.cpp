#include "submit/paths/nomination.hpp"

#include <cstring>

#include "lock/office/term_lines.hpp"

namespace fablock::detail {
namespace {

// A nominee that has not taken the office by then may have died.
constexpr std::chrono::milliseconds kLeastTimeToTake{20};
constexpr int kTripsToTake = 48;

}  // namespace

bool Nomination::try_win(std::uint64_t term) {
  const Line mine{nomination_after(term), member_.seat, member_.life};
  const Line found = read();
  const Time now = member_.platform.now();
  if (std::exchange(seen_, found) != found) seen_since_ = now;
  if (found == mine) return true;
  const Duration patience = kLeastTimeToTake + kTripsToTake * member_.pool.costs().access;
  if (found[0] == mine[0] && now - seen_since_ < patience) return false;
  // By the second read, all who found the line free have written it.
  return read(&mine) == mine && read() == mine;
}

Line Nomination::read(const Line* mine) {
  batch_.clear();
  if (mine != nullptr) batch_.write_volatile(line_, std::as_bytes(std::span(*mine)));
  batch_.fence();
  const ReadSlot slot = batch_.read_volatile(line_, kLineBytes);
  if (stream_->post(batch_).wait({.deadline = member_.fabric.deadline()}) != WaitEnd::done)
    fail(Errc::timeout, "stripe ", batch_.stripe(), " has not answered");
  Line line;
  std::memcpy(line.data(), batch_.result(slot).data(), kLineBytes);
  return line;
}

}  // namespace fablock::detail
