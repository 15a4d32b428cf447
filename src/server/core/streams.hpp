// What lets a client send a run again: each stream's newest number, and the answers of its pinned reads.
// It is replicated, so whatever it forgets must depend on the commands alone.
#pragma once

#include <map>
#include <optional>

#include "server/core/commands.hpp"

namespace fablock::detail::server {

class Streams {
 public:
  static constexpr std::size_t kMaxStreams = 16384;
  static constexpr std::size_t kMaxAnswerBytes = 12 << 20;  // Of all streams.

  // Empty for a stream that is new, or forgotten.
  std::optional<std::uint64_t> newest(std::uint64_t stream) const;
  std::optional<View> answer(std::uint64_t stream, std::uint64_t number) const;

  bool empty() const { return streams_.empty(); }

  void record(const RunCommand& run, View answer);
  void drop_lives(Seat seat, Life through);

  void save(Bytes& state) const;
  static Streams load(word::Reader& state);

 private:
  struct Answer {
    std::uint64_t number;
    Bytes bytes;
  };
  struct Head {
    Seat seat;
    Life life;
    std::uint64_t newest;
    std::uint64_t used;  // The count of runs at its newest.
  };
  struct Stream {
    Head head{};
    std::vector<Answer> answers;
  };

  void drop_answers(Stream& stream, std::uint64_t through);
  void keep_within_limits();

  std::map<std::uint64_t, Stream> streams_;
  std::uint64_t runs_ = 0;
  std::size_t answer_bytes_ = 0;
};

}  // namespace fablock::detail::server
