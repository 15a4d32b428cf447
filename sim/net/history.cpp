#include "sim/net/history.hpp"

#include <algorithm>

#include "platform/hash.hpp"

namespace fablock::sim {

using detail::text;
using namespace detail::word;  // NOLINT(google-build-using-namespace)

void History::Tap::sent(View bytes) {
  requests_.receive(bytes);
  while (const std::optional<View> request = requests_.take_message()) {
    if (Reader reader(*request); reader.take<Verb>() == Verb::attach) attach_ = reader.take<Attach>();
    asked_.push_back({{request->begin(), request->end()}, history_.stripes_.at(attach_.stripe).answered});
  }
}

void History::Tap::received(View bytes) {
  replies_.receive(bytes);
  while (const std::optional<View> message = replies_.take_message()) {
    Reader reply(*message);
    const auto status = reply.take<Status>();
    const auto position = reply.take<Index>();
    if (status == Status::working || asked_.empty()) continue;
    const Asked asked = std::move(asked_.front());
    asked_.pop_front();
    if (status == Status::ok)
      history_.judge(attach_, asked.request, asked.answered_before, position, reply.rest());
  }
}

void History::note_entry(std::uint32_t stripe, const detail::server::Entry& entry) {
  const std::uint64_t sum = detail::hash(std::span(*entry.payload));
  const auto [kept, first] =
      stripes_[stripe].log.try_emplace(entry.position.index, Committed{entry.position, sum, now_});
  if (first) open_entry_ = &kept->second;
  if (kept->second.position == entry.position && kept->second.sum == sum) return;
  on_violation(
      text("two mirrors of stripe ", stripe, " applied different entries at ", entry.position.index));
}

void History::note_run(std::uint32_t stripe, const detail::server::RunCommand& run) {
  const auto [kept, first] = runs_.try_emplace({run.stream, run.head.number}, Run{now_, now_});
  if (!first) on_violation(text("a run was carried out twice on stripe ", stripe));
  open_run_ = &kept->second;
}

void History::note_write(const Access& access, Memory& memory) {
  open_entry_->end = open_run_->end = ++now_;
  const auto note = [&](Address address, std::vector<Version>& versions) {
    versions.push_back({now_, 0});
    memory.load(address, std::as_writable_bytes(std::span(&versions.back().value, 1)));
  };
  const Address first = access.address - access.address % kWordBytes;
  if (access.operation == Operation::write) {
    for (Address address = first; address < access.end(); address += kWordBytes)
      note(address, words_[address]);
    return;
  }
  for (auto word = words_.lower_bound(first); word != words_.end() && word->first < access.end(); ++word)
    note(word->first, word->second);
}

History::Moment History::end_of(std::uint32_t stripe, Index index) const {
  const auto later = stripes_[stripe].log.upper_bound(index);
  return later == stripes_[stripe].log.begin() ? 0 : std::prev(later)->second.end;
}

void History::judge(const Attach& client, View request, Index answered_before, Index position, View answer) {
  Stripe& stripe = stripes_[client.stripe];
  Reader reader(request);
  const auto verb = reader.take<Verb>();
  if (position < answered_before && verb != Verb::relaxed_run)
    return on_violation(text("stripe ", client.stripe, " has gone back"));
  stripe.answered = std::max(stripe.answered, position);
  if (verb == Verb::relaxed_run) judge_relaxed(client.stripe, reader.rest(), position, answer);
  if (verb != Verb::run) return;

  const RunHead head = RunHead::take(reader);
  const auto run = runs_.find({client.stream, head.number});
  if (head.number != 0 && run == runs_.end()) return on_violation("an acknowledged run is not in the log");
  std::vector<Access> accesses;
  for (AccessReader all(reader.rest()); !all.done();) accesses.push_back(all.take());
  const auto is_plain = [](const Access& access) { return access.operation == Operation::read; };
  Moment own = head.number == 0                          ? 0
               : std::ranges::all_of(accesses, is_plain) ? run->second.end
                                                         : run->second.begin;
  Moment earliest = end_of(client.stripe, answered_before);
  const Moment latest = end_of(client.stripe, position);
  Reader bytes(answer);
  for (const Access& access : accesses) {
    if (!access.reads()) {
      ++own;
    } else if (is_plain(access)) {
      earliest = fit(access.address, bytes.take_bytes(access.size), std::max(earliest, own), latest);
    } else {
      fit(access.address, bytes.take_bytes(access.size), own, own);
    }
  }
}

// A relaxed read may be old, but shows the stripe as it was at the entry that its reply names.
void History::judge_relaxed(std::uint32_t stripe, View accesses, Index position, View answer) {
  Reader bytes(answer);
  for (AccessReader all(accesses); !all.done();) {
    const Access access = all.take();
    const View read = bytes.take_bytes(access.reads() ? access.size : 0);
    if (access.operation == kRelaxedRead)
      fit(access.address, read, end_of(stripe, position - 1), end_of(stripe, position));
  }
}

History::Moment History::fit(Address address, View bytes, Moment first, Moment last) {
  Moment reached = first;
  for (auto word = words_.lower_bound(address);
       word != words_.end() && word->first + kWordBytes <= address + bytes.size(); ++word) {
    const std::vector<Version>& versions = word->second;
    const auto value = Reader(bytes.subspan(word->first - address)).take<std::uint64_t>();
    const auto later = std::ranges::upper_bound(versions, first, {}, &Version::from);
    if (later == versions.begin()) continue;
    const auto found = std::ranges::find(std::prev(later), versions.end(), value, &Version::value);
    ++words_checked_;
    if (found == versions.end() || found->from > last) {
      on_violation(text("a read of the word at ", word->first, " is stale, or shows what was not committed"));
      break;
    }
    reached = std::max(reached, found->from);
  }
  return reached;
}

}  // namespace fablock::sim
