#include "server/mirror/replica.hpp"

#include <algorithm>
#include <cstddef>

#include "server/core/copy.hpp"
#include "server/core/salvage.hpp"
#include "server/core/scrubber.hpp"
#include "server/mirror/vetting.hpp"

namespace fablock::detail::server::mirror {
namespace {

constexpr Ticks kTicksBetweenCounts = 50;

}  // namespace

Replica::Replica(EventLoop& loop, Disk& disk, const StoreOptions& options, Listener& listener)
    : store_(loop, disk, options, *this), listener_(listener), tail_(store_.applied()) {
  const auto& applied = store_.machine().state();
  server::State ahead;
  ahead.lineage = applied.lineage;
  ahead.last_write = applied.last_write;
  for (Entry& entry : store_.take_unapplied()) {
    ahead.note(entry);
    tail_.put(std::move(entry));
  }
  last_write_ = ahead.last_write;
  stored_ = tail_.last();
  saving_ = saved_ = read_hard_state();
  if (store_.fault()) drop_log(State::faulty);
  store_.start();
}

// Format 2 did not record the founding, so its log must tell. So must that of a mirror whose record is lost.
HardState Replica::read_hard_state() const {
  const View bytes = store_.hard_state();
  HardState state;
  if (bytes.size() == sizeof state || bytes.size() == offsetof(HardState, founded)) {
    std::ranges::copy(bytes, std::as_writable_bytes(std::span(&state, 1)).begin());
  }
  if (state.magic != HardState{}.magic) state = {};
  if (bytes.size() == sizeof state) return state;
  state.founded = state.log_status != LogStatus::founder && has_mirrored_write();
  if (state.log_status == LogStatus::founder) state.log_status = LogStatus::none;
  return state;
}

bool Replica::has_mirrored_write() const {
  if (tail_.base().term >= kFirstMirroredTerm) return true;
  for (Index index = tail_.last().index; tail_.position(index).term >= kFirstMirroredTerm; --index) {
    if (tail_.at(index).kind == Entry::kCommands) return true;
  }
  return false;
}

void Replica::drop_log(State state) {
  const bool emptied = store_.fault() && store_.fault()->kind == Fault::Kind::empty;
  const bool keeps = state == State::faulty && state_ == State::intact && !emptied;
  // Terms that were opened and never used must not put a damaged file ahead of a sound one.
  Index last = tail_.last().index;
  while (damaged() && last > tail_.base().index && tail_.at(last).kind == Entry::kOpening) --last;
  remains_ = keeps ? tail_.position(last) : Position{};
  stranded_.clear();
  for (Index index = applied() + 1; index <= remains_.index; ++index) stranded_.push_back(tail_.at(index));
  state_ = state;
  tail_ = Tail();
  stored_ = {};
  pending_.clear();
  copied_entries_.clear();
}

void Replica::disown() {
  drop_log(State::faulty);
  remains_ = {};
}

void Replica::on_fault() {
  const std::optional<Fault> fault = store_.fault();
  if (!fault || fault->kind == Fault::Kind::empty) return;
  if (state_ != State::faulty) drop_log(State::faulty);
  listener_.on_fault(*fault);
}

void Replica::save(const HardState& state, Step then) {
  if (state != saving_) {
    saving_ = state;
    const auto waiters = std::make_shared<std::vector<Step>>();
    last_waiters_ = waiters.get();
    store_.save_hard_state(word::message(state), [this, state, waiters] {
      saved_ = state;
      if (last_waiters_ == waiters.get()) last_waiters_ = nullptr;
      for (const Step& waiter : *waiters) waiter();
    });
  }
  last_waiters_ != nullptr ? last_waiters_->push_back(std::move(then)) : then();
}

void Replica::append(Entry entry) {
  const Index index = entry.position.index;
  if (index <= tail_.last().index) {
    if (stored_.index >= index) stored_ = tail_.position(index - 1);
    for (Pending& pending : pending_) pending.overwritten |= pending.position.index >= index;
  }
  tail_.put(std::move(entry));
  if (state_ == State::intact) write(tail_.at(index));
}

void Replica::write(const Entry& entry) {
  pending_.push_back({entry.position});
  store_.append(entry);
}

void Replica::on_durable(Position last) {
  const auto found = std::ranges::find(pending_, last, &Pending::position);
  if (found == pending_.end()) return;
  std::for_each(pending_.begin(), found + 1, [this](const Pending& pending) {
    if (!pending.overwritten) stored_ = pending.position;
  });
  pending_.erase(pending_.begin(), found + 1);
  disk_wait_ = 0;
  listener_.on_progress();
}

bool Replica::apply_next(Index committed) {
  const Index next = applied() + 1;
  if (state_ != State::intact || store_.fault() || next > committed || !store_.may_apply(next)) return false;
  const std::uint64_t restore = store_.machine().state().access.restore;
  store_.apply(tail_.at(next));
  if (store_.machine().state().access.restore != restore) store_.take_restore_number();
  return !store_.fault();
}

bool Replica::trim(Index committed, Index shared, std::size_t limit_bytes) {
  const Index before = tail_.base().index;
  for (Index first = before + 1; first <= std::min({committed, applied(), stored_.index}); ++first) {
    if (first > shared && tail_.bytes_after(first - 1) <= limit_bytes) break;
    tail_.drop_first();
  }
  return tail_.base().index != before;
}

void Replica::tick() {
  short_of_space_ = store_.short_of_space();
  disk_wait_ = pending_.empty() ? 0 : disk_wait_ + 1;
  if (++ticks_ % kTicksBetweenCounts != 0) return;
  if (!std::exchange(size_wanted_, false) || std::exchange(measuring_, true)) return size_.reset();
  store_.measure([this](std::optional<Size> size) {
    measuring_ = false;
    size_ = size;
  });
}

void Replica::scrub(std::size_t bytes) {
  if (!scrubbed_ || state_ != State::intact || store_.fault() || std::exchange(scrubbing_, true)) return;
  Scrubber(store_).check_file(*scrubbed_, bytes, [this](std::optional<std::uint64_t> next) {
    scrubbing_ = false;
    if (scrubbed_) scrubbed_ = next;
  });
}

void Replica::wipe() {
  scrubbed_.reset();
  if (state_ == State::wiping) return;
  drop_log(State::wiping);
  copied_state_.clear();
  copied_bytes_ = 0;
  CopyTarget(store_).wipe([this] {
    if (state_ == State::wiping) state_ = State::copying;
    listener_.on_progress();
  });
}

void Replica::put(const CopyPart& part, View body) {
  vet(part, body, copied_state_, store_.options());
  copied_bytes_ += body.size();
  while (part.content != CopyPart::Content::entry && !copied_entries_.empty()) apply_copied_entry();
  switch (part.content) {
    case CopyPart::Content::pages:
      return CopyTarget(store_).put_pages(part.address, body);
    case CopyPart::Content::entry:
      return copied_entries_.push_back({part.position, static_cast<std::uint8_t>(part.entry_kind),
                                        std::make_shared<const Bytes>(body.begin(), body.end())});
    case CopyPart::Content::state:
      return word::put_bytes(copied_state_, body);
    case CopyPart::Content::end:
      return finish_copy(part.position);
  }
  word::Reader::malformed("a part of a copy is of no known kind");
}

void Replica::apply_copied_entry() {
  const Entry entry = std::move(copied_entries_.front());
  copied_entries_.pop_front();
  store_.apply(entry);
}

// The leader's window is narrower for pages than for entries. So pages that are not counted hold back only
// further pages, and a slow disk does not make this mirror fall out of the leader's tail.
std::optional<std::uint64_t> Replica::take_in_copy() {
  while (!copied_entries_.empty() && !store_.memory_is_full()) apply_copied_entry();
  if (store_.memory_is_full()) return std::nullopt;
  return copied_bytes_ - CopyTarget(store_).excess_bytes();
}

void Replica::finish_copy(Position position) {
  CopyTarget(store_).finish(position, std::exchange(copied_state_, {}), [this, position] {
    if (state_ != State::settling) return;
    state_ = State::intact;
    stored_ = position;
    for (Index index = position.index + 1; index <= tail_.last().index; ++index) write(tail_.at(index));
    listener_.on_progress();
  });
  state_ = State::settling;
  tail_ = Tail(position);
}

void Replica::salvage(Index index, std::function<void(const std::vector<std::string>&)> done) {
  if (state_ != State::faulty) drop_log(State::faulty);
  for (const Entry& entry : std::exchange(stranded_, {})) store_.apply(entry);
  Salvage(store_).run(index, [this, done = std::move(done)](const std::vector<std::string>& losses) {
    state_ = State::intact;
    stored_ = store_.applied();
    tail_ = Tail(stored_);
    done(losses);
  });
}

}  // namespace fablock::detail::server::mirror
