// Pages are loaded on the thread that also answers the other mirrors, and one run may need tens of thousands.
// So such a run's plain reads are made a few pages in each turn, in their order, and a worker has waited for
// the disk before that. The wire allows it, since a plain read may see later writes, and only a word is
// atomic.
#pragma once

#include "server/core/request.hpp"
#include "server/core/volatile_lines.hpp"
#include "server/core/words.hpp"

namespace fablock::detail::server {

// How much may be read from the file before the loop does something else.
class LoadAllowance {
 public:
  static constexpr unsigned kPages = 64;
  static constexpr std::chrono::microseconds kTime{500};

  explicit LoadAllowance(EventLoop& loop) : loop_(loop) {}

  bool is_used() const { return pages_ != 0; }
  bool is_spent() const { return pages_ >= kPages || (is_used() && loop_.now() >= began_ + kTime); }
  void note_load() {
    if (pages_++ == 0) began_ = loop_.now();
  }
  void renew() { pages_ = 0; }

 private:
  EventLoop& loop_;
  unsigned pages_ = 0;
  Time began_{};
};

// How far one request has come.
class Gathering {
 public:
  static constexpr std::size_t kPagesAhead = 256;

  // One that reads ahead loads no page that it has not listed.
  explicit Gathering(bool reads_ahead = false) : listed_bytes_(reads_ahead ? 0 : SIZE_MAX) {}

  // True once the request can be answered with no wait. Request::gathered then has all of its reads, or none
  // if their pages were at hand.
  bool go_on(Request& request, const Words& words, VolatileLines& lines, LoadAllowance& allowance);
  // Whether it has stopped at such a page. Then the second call gives the next ones, for Disk::read_ahead().
  bool must_read_ahead() const { return must_read_ahead_; }
  std::vector<std::uint64_t> list_pages_ahead(const Request& request, const Words& words);

 private:
  bool begun_ = false, must_read_ahead_ = false;
  std::size_t listed_bytes_;  // As Request::gathered counts.
  std::size_t next_read_ = 0;
  std::size_t bytes_of_it_ = 0;
};

}  // namespace fablock::detail::server
