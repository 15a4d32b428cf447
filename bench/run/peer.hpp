// One process of the benchmark, from its start until it is dismissed or killed.
#pragma once

#include <mutex>

#include "catalogue/row_framing.hpp"
#include "fablock/source.hpp"
#include "run/meter.hpp"

namespace fablock::bench {

enum class Job : std::uint8_t {
  create,  // Alone, before the run: makes every column, empty.
  load,
  close,  // Alone, after the run: locks every domain, to show that it can and to hear of the last deaths.
};

// What the library's threads and the workers report to. It outlives the Peer.
class Witness {
 public:
  Witness(Board& board, Host& host, std::uint32_t number) : board_(board), host_(host), number_(number) {}

  void on_mark(std::string_view branch, std::uint64_t subject);
  void on_revoked(std::uint32_t seat, std::uint32_t life, Time time);
  // Lets a fault strike, if one is waiting for a peer that does this.
  void offer(Aim aim);

 private:
  void note(Op op, std::uint32_t seat, std::uint32_t life, Time time);

  Board& board_;
  Host& host_;
  std::uint32_t number_;
  std::mutex notes_;
};

// Its workers own it, so that it leaves its seat when the last of them returns.
class Peer {
 public:
  // Joins, and starts the workers. `start` counts the processes that have had this number.
  static void run(Board& board, Host& host, Witness& witness, std::uint32_t number, std::uint32_t start,
                  Job job);

  Peer(Board& board, Host& host, Witness& witness, std::uint32_t number, std::uint32_t start, Job job);

  // Any number of threads may share the work. Each returns when all is done.
  void open_columns();
  void await(const std::function<bool()>& condition) const;
  bool loading() const;

  struct Feed {
    Column::Source source;
    std::uint64_t offset;  // The last that was submitted.
  };
  // With Settings::sources.
  std::optional<Feed>& feed(std::uint32_t worker, std::uint32_t domain) {
    return feeds_[std::size_t{worker} * columns.size() + domain];
  }
  void open_feed(std::uint32_t worker, std::uint32_t domain);

  void count_of_mix(const Request& request, Duration ended, bool done);

  detail::RowFraming framing_of(std::uint32_t domain) const;
  // A committed row starts at `position` of the first of these columns.
  void note_row(std::span<const std::uint32_t> domains, Position position);
  // Kept only if the load has reads.
  std::optional<Position> newest_row(std::uint32_t domain) const;

  Board& board;
  Host& host;
  Witness& witness;
  const std::uint32_t number;
  const std::uint32_t start;
  const Table table;
  const std::vector<std::uint32_t> used;       // Domains,
  std::vector<std::optional<Column>> columns;  // and their handles by number.
  Meter meter;
  std::atomic<std::size_t> next_of_mix = 0;  // The first of the plan's requests that no mixer has taken.

 private:
  // Counts the time since `began`, unless this is a restart. It gives the time.
  Time note_set_up(std::string_view phase, Time began) const;

  std::mutex counting_mix_;
  std::vector<std::optional<Feed>> feeds_{board.settings.sources ? board.settings.workers * columns.size()
                                                                 : 0};
  std::atomic<std::size_t> next_to_open_ = 0;
  std::atomic<std::size_t> opened_ = 0;
  std::vector<std::atomic<Position>> past_newest_;  // One more than the position, or 0.
};

}  // namespace fablock::bench
