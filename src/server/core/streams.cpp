#include "server/core/streams.hpp"

#include <algorithm>

namespace fablock::detail::server {
namespace {

constexpr std::uint64_t kAll = ~std::uint64_t{0};

// What an answer takes up in the saved state.
std::size_t weight(const Bytes& answer) { return 2 * sizeof(std::uint64_t) + answer.size(); }

}  // namespace

std::optional<std::uint64_t> Streams::newest(std::uint64_t stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? std::nullopt : std::optional(found->second.head.newest);
}

std::optional<View> Streams::answer(std::uint64_t stream, std::uint64_t number) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return std::nullopt;
  const std::vector<Answer>& answers = found->second.answers;
  const auto answer = std::ranges::find(answers, number, &Answer::number);
  return answer == answers.end() ? std::nullopt : std::optional<View>(answer->bytes);
}

void Streams::record(const RunCommand& run, View answer) {
  Stream& stream = streams_[run.stream];
  stream.head = {run.seat, run.life, run.head.number, ++runs_};
  drop_answers(stream, run.head.settled);
  if (!answer.empty()) {
    stream.answers.push_back({run.head.number, {answer.begin(), answer.end()}});
    answer_bytes_ += weight(stream.answers.back().bytes);
  }
  keep_within_limits();
}

void Streams::drop_lives(Seat seat, Life through) {
  for (auto next = streams_.begin(); next != streams_.end();) {
    const Head& head = next->second.head;
    const bool ended = head.seat == seat && head.life != 0 && head.life <= through;
    if (ended) drop_answers(next->second, kAll);
    next = ended ? streams_.erase(next) : std::next(next);
  }
}

void Streams::drop_answers(Stream& stream, std::uint64_t through) {
  auto kept = stream.answers.begin();
  for (; kept != stream.answers.end() && kept->number <= through; ++kept)
    answer_bytes_ -= weight(kept->bytes);
  stream.answers.erase(stream.answers.begin(), kept);
}

// Nothing says when an administrator has gone, so their streams go first. A peer that needs what was
// forgotten ends its life.
void Streams::keep_within_limits() {
  if (streams_.size() > kMaxStreams) {
    const auto oldest = std::ranges::min_element(streams_, {}, [](const auto& item) {
      return std::pair(item.second.head.life != 0, item.second.head.used);
    });
    drop_answers(oldest->second, kAll);
    streams_.erase(oldest);
  }
  while (answer_bytes_ > kMaxAnswerBytes) {
    const auto oldest = std::ranges::min_element(streams_, {}, [](const auto& item) {
      return std::pair(item.second.answers.empty(), item.second.head.used);
    });
    drop_answers(oldest->second, oldest->second.answers.front().number);
  }
}

void Streams::save(Bytes& state) const {
  word::put(state, runs_, std::uint64_t{streams_.size()});
  for (const auto& [id, stream] : streams_) {
    word::put(state, id, stream.head, std::uint64_t{stream.answers.size()});
    for (const auto& [number, bytes] : stream.answers) {
      word::put(state, number, std::uint64_t{bytes.size()});
      word::put_bytes(state, bytes);
    }
  }
}

Streams Streams::load(word::Reader& state) {
  Streams loaded;
  loaded.runs_ = state.take<std::uint64_t>();
  for (auto streams = state.take<std::uint64_t>(); streams > 0; --streams) {
    Stream& stream = loaded.streams_[state.take<std::uint64_t>()];
    stream.head = state.take<Head>();
    for (auto answers = state.take<std::uint64_t>(); answers > 0; --answers) {
      const auto number = state.take<std::uint64_t>();
      const View bytes = state.take_bytes(state.take<std::uint64_t>());
      stream.answers.push_back({number, {bytes.begin(), bytes.end()}});
      loaded.answer_bytes_ += weight(stream.answers.back().bytes);
    }
  }
  return loaded;
}

}  // namespace fablock::detail::server
