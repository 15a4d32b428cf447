#include "server/core/store.hpp"

#include <utility>

#include "server/core/checkpoint.hpp"
#include "server/core/checkpoint_pace.hpp"
#include "server/core/file_check.hpp"
#include "server/core/log.hpp"
#include "server/core/recovery.hpp"

namespace fablock::detail::server {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;

// Discarded bytes leave the file with a checkpoint. It comes the later, the more pages it has to write.
constexpr Duration kEraseSoonest = 1s, kEraseLatest = 30s, kEraseLaterForEachPage = 1ms;
constexpr Duration kLongestPause = 16ms;  // Between a checkpoint's pieces.
constexpr Duration kWatchEvery = 500ms;
constexpr std::size_t kPagesScrubbedAtOnce = 256;
constexpr Duration kLongestScrub = 10ms;  // Of one turn, so that clients go on hearing from the server.
// Room for the largest entry, twice.
constexpr std::uint64_t kSpareLogBlocks = 2 * kMaxPayloadBytes / kBlockContentBytes + 8;

std::uint32_t stored(std::optional<Kind> fault) { return fault ? static_cast<std::uint32_t>(*fault) : 0; }

}  // namespace

std::string Fault::cause() const {
  const std::string more = detail.empty() ? "" : " (" + detail + ")";
  switch (kind) {
    case Kind::empty:
      return "its file was being filled from a mirror, and is not whole" + more;
    case Kind::damaged:
      return "its file is damaged" + more;
    case Kind::lost_power:
      return "it ran with --memory and lost power, or its file was copied while it ran" + more;
    case Kind::copied:
      return "its file is a copy, and so may be an old disk" + more;
    case Kind::old_disk:
      return "it has an old disk" + more;
    case Kind::unmarked:
      return "its mark is missing, so it may have an old disk" + more;
    default:
      return "its disk has failed" + more;
  }
}

class Store::Parts : public Log::Listener {
 public:
  Parts(EventLoop& loop, Disk& disk, const StoreOptions& options, Store::Listener& listener)
      : loop(loop),
        disk(disk),
        options(options),
        listener(listener),
        found(recover(disk, area, ledger_record, options)),
        hard_state(hard_state_record.load().value_or(Bytes())),
        pages(std::in_place, disk, area, ledger.root, options.cache_bytes, *options.page_memory),
        machine(*pages, this->options.label, options.stripe, std::move(found.state)) {
    pages->redo([&] {
      for (const Entry& entry : found.unwritten) machine.redo(entry);
    });
    found.unwritten = {};
    if (!fault && !pages->damage().empty()) fault = {Kind::damaged, pages->damage().front()};
  }

  void start();
  void make_mark();
  void keep_watching();
  std::uint64_t pages_left();
  void raise(Fault found_now);
  void tidy();
  void after_use();
  PageNumber scrub_some(PageNumber page);
  void scrub_from(PageNumber page, Step done);

  // Runs the step once no job is under way, and no checkpoint waits to be.
  void when_quiet(Step step);
  // The log is empty and the pages are those in memory, at applied, from `done` on.
  void rebase(Kind fault_midway, std::optional<Kind> fault_after, Step done);
  void consider_checkpoint();
  void begin_checkpoint(Step done);
  void consider_erasing(Time discarded_at);
  void launch_checkpoint();
  void write_piece();
  void end_piece(const Result<>& outcome);
  void retry_piece();
  bool in_a_hurry() const {
    return under_way->done || under_way->awaited || !awaiting_quiet.empty() || filling || cramped;
  }
  void end_checkpoint();
  void go_on();

  void on_flushed(std::optional<Position> last) override;
  void on_flush_failed(const Error& error) override;

  template <class T>
  T hastened(T limit) const {
    return limit * (100 - options.haste_percent) / 100;
  }
  std::size_t max_dirty_pages() const { return options.cache_bytes / kPageBytes; }
  // As in CheckpointPace.
  double log_load() const {
    const std::uint64_t usable = log->blocks() / 8 * 7 - kSpareLogBlocks;
    return static_cast<double>(log->used_blocks()) / usable;
  }
  double memory_load() const { return static_cast<double>(pages->unsaved_pages()) / max_dirty_pages(); }
  double load() const { return std::max(log_load(), memory_load()); }

  EventLoop& loop;
  Disk& disk;
  const StoreOptions options;
  Store::Listener& listener;
  const Area area{options.label, options.stripe};
  TwinRecord ledger_record{disk, area.ledger_at(), area.seed()};
  TwinRecord hard_state_record{disk, area.hard_state_at(), area.seed()};

  Recovery found;
  Ledger ledger = found.ledger;  // As on disk.
  std::optional<Fault> fault = found.fault;
  Position applied = ledger.position;
  Bytes hard_state;
  std::optional<Pages> pages;
  StateMachine machine;
  std::optional<Log> log;  // From start() on.

  struct UnderWay {
    Checkpoint checkpoint;
    Step done;
    CheckpointPace pace;
    bool awaits_log = true;
    bool paused = false;   // Between two pieces.
    bool awaited = false;  // By a write that lacks room.
    Result<> outcome{};
  };
  std::unique_ptr<UnderWay> under_way;
  std::uint64_t pieces = 0;
  std::optional<Error> checkpoint_trouble;
  bool checkpoint_wanted = false;
  std::optional<Time> discarded;  // First, since the last checkpoint began.
  bool unsummed = ledger.unsummed != 0;
  bool written = found.written;
  bool mapped = ledger.mapped != 0;
  bool ever_logged = found.unused_block != 0;
  bool wipe_waits = false;  // Its step is the last that awaits quiet.
  bool filling = false;     // A copy is coming in.
  bool salvaging = false;
  bool stopping = false;
  std::deque<Step> awaiting_quiet;
  std::function<void(Result<>)> closed;

  RoomGauge gauge{disk};
  std::uint64_t promised = 0;
  bool cramped = false;  // As room() last found.
};

void Store::Parts::start() {
  ++ledger.starts;
  if (options.witness != nullptr) ledger.begin({options.witness->stint(), found.log_end()});
  ledger.home = options.home;
  ledger.unsynced_on = options.memory ? options.boot : 0;
  ledger.fault = stored(fault ? std::optional(fault->kind) : std::nullopt);
  ledger_record.save(ledger.stored());
  hard_state_record.save(hard_state);
  // A log that is about to be dropped gets no more than a place.
  if (fault) found.flushes.clear();
  log.emplace(loop, disk, area, hard_state_record,
              Log::Options{ledger.log_blocks, ledger.starts, options.memory, options.witness}, *this,
              ledger.log_first, ledger.written, std::exchange(found.flushes, {}));
  if (options.watch) keep_watching();
  if (fault) return;
  make_mark();
  log->erase_below(ledger.erase_below);
  loop.post([this] { consider_checkpoint(); });
  if (!unsummed) return;
  scrub_from(0, [this] {
    unsummed = false;
    checkpoint_wanted = true;
    consider_checkpoint();
  });
}

// The log must be on disk, and no checkpoint under way. The ledger speaks of the mark only once it is there.
void Store::Parts::make_mark() {
  if (options.witness == nullptr) return;
  options.witness->save({ledger.restore, log->head()});
  const std::uint64_t place = options.witness->testimony().place;
  if (std::exchange(ledger.marked_at, place) != place) ledger_record.save(ledger.stored());
}

void Store::Parts::keep_watching() {
  loop.post_at(loop.now() + kWatchEvery, [this] {
    pages_left();  // So that the other stripes hear of what an idle one has written since.
    const Result<> watched = attempt(options.watch);
    watched ? keep_watching() : raise({Kind::disk_failed, watched.error().what()});
  });
}

std::uint64_t Store::Parts::pages_left() {
  // With --memory the log takes its space during its first lap.
  const std::uint64_t log_blocks = options.memory ? log->blocks() : 0;
  const std::uint64_t log_pages = log_blocks - std::min(log_blocks, log->head());
  const std::uint64_t free = gauge.free_pages(loop.now(), pages->new_pages() + log_pages + promised);
  // Some file systems need room for an overwrite too, for a moment. That keeps none from the other stripes.
  const std::uint64_t owed = pages->unsaved_pages() + log_pages;
  const std::uint64_t left =
      checkpoint_trouble || log->trouble() ? 0 : std::min(free - std::min(free, owed), Room::kPlenty);
  cramped = left < Room::kFew;
  return left;
}

void Store::Parts::raise(Fault found_now) {
  if (fault && found_now.kind != Kind::disk_failed && !filling) return;
  filling = salvaging = false;
  fault = std::move(found_now);
  if (closed) std::exchange(closed, {})(Error(Errc::system, fault->cause()));
  loop.post([this] { listener.on_fault(); });
}

// It may be called between an entry's commands, where no checkpoint may begin.
void Store::Parts::tidy() {
  if (!pages->damage().empty() && !salvaging) raise({Kind::damaged, pages->damage().front()});
  pages->evict();
}

void Store::Parts::after_use() {
  tidy();
  if (machine.take_discarded() && !discarded) consider_erasing(discarded.emplace(loop.now()));
  consider_checkpoint();
}

void Store::Parts::consider_erasing(Time discarded_at) {
  if (discarded != discarded_at) return;
  const Duration wait =
      kEraseLaterForEachPage * static_cast<Duration::rep>(cramped ? 0 : pages->dirty_pages());
  const Time due = discarded_at + hastened(std::clamp(wait, kEraseSoonest, kEraseLatest));
  if (const Time now = loop.now(); now < due) {
    return loop.post_at(std::min(due, now + kEraseSoonest),
                        [this, discarded_at] { consider_erasing(discarded_at); });
  }
  checkpoint_wanted = true;
  consider_checkpoint();
}

PageNumber Store::Parts::scrub_some(PageNumber page) {
  const Time until = loop.now() + kLongestScrub;
  for (std::size_t count = 0; count < kPagesScrubbedAtOnce && page < area.pages(); ++count) {
    page = pages->next_stored({page, area.pages()});
    if (page < area.pages()) pages->find(page++);
    if (loop.now() > until) break;
  }
  return page;
}

void Store::Parts::scrub_from(PageNumber page, Step done) {
  page = scrub_some(page);
  after_use();
  if (fault && !salvaging) return;
  loop.post([this, page, done = std::move(done)] { page < area.pages() ? scrub_from(page, done) : done(); });
}

void Store::Parts::when_quiet(Step step) {
  awaiting_quiet.push_back(std::move(step));
  loop.post([this] { go_on(); });
}

void Store::Parts::go_on() {
  if (under_way && under_way->awaits_log && log->durable() >= under_way->checkpoint.after.position.index) {
    Ledger& after = under_way->checkpoint.after;
    after.log_first = log->first_block_after(after.position.index);
    launch_checkpoint();
  }
  while (!awaiting_quiet.empty() && !under_way && log->idle()) {
    const Step step = std::move(awaiting_quiet.front());
    awaiting_quiet.pop_front();
    step();
  }
  consider_checkpoint();
}

void Store::Parts::consider_checkpoint() {
  if (under_way && under_way->paused && (in_a_hurry() || under_way->pace.piece_is_due(load()))) write_piece();
  if (!log || under_way || stopping || (fault && !filling)) return;
  const bool log_is_long = log_load() > hastened(0.55) && applied != ledger.position && !filling;
  if (!checkpoint_wanted && !log_is_long && pages->dirty_pages() < hastened(max_dirty_pages() / 2)) return;
  begin_checkpoint({});
  // What is copied in has no log, and is worth nothing until it is whole.
  filling ? launch_checkpoint() : go_on();
}

void Store::Parts::begin_checkpoint(Step done) {
  Ledger midway = ledger;
  midway.position = applied;
  midway.unsummed = unsummed ? 1 : 0;
  midway.used = written ? 1 : 0;
  midway.mapped = mapped ? 1 : 0;
  midway.state_place ^= 1;
  if (std::exchange(discarded, std::nullopt)) midway.erase_below = log->head();
  Ledger after = midway;
  after.written = applied.index;
  if (!log->erasing() && after.erase_below == ledger.erase_below) after.erase_below = 0;
  checkpoint_wanted = false;
  under_way = std::make_unique<UnderWay>(UnderWay{
      {pages->freeze(), machine.state().save(), midway, after}, std::move(done), CheckpointPace(load())});
}

void Store::Parts::launch_checkpoint() {
  under_way->awaits_log = false;
  write_piece();
}

void Store::Parts::write_piece() {
  UnderWay& job = *under_way;
  job.paused = false;
  const std::size_t bytes = in_a_hurry() ? Checkpoint::kLargestPieceBytes : job.pace.piece_bytes(load());
  loop.offload(
      Worker::checkpoint,
      [this, &job, bytes] {
        job.outcome = attempt([&] { job.checkpoint.write_piece(disk, area, ledger_record, bytes); });
        // If this fails, the next checkpoint or stop makes up for it.
        if (job.outcome && job.checkpoint.done() && options.witness != nullptr)
          std::ignore = attempt([this] { options.witness->note_floors(); });
      },
      [this, &job] { end_piece(job.outcome); });
}

void Store::Parts::end_piece(const Result<>& outcome) {
  if (!outcome) {
    checkpoint_trouble = outcome.error();
    if (outcome.is(Errc::no_space)) loop.post_at(loop.now() + kRetryAfter, [this] { retry_piece(); });
    return on_flush_failed(outcome.error());
  }
  if (under_way->checkpoint.done()) return end_checkpoint();
  under_way->pace.note_progress(under_way->checkpoint.progress());
  under_way->paused = true;
  loop.post_at(loop.now() + kLongestPause, [this, piece = ++pieces] {
    if (piece == pieces && under_way && under_way->paused) write_piece();
  });
  consider_checkpoint();
  listener.on_checkpoint();
}

// It may never fit, and a wipe has no use for it, or for what was to follow it.
void Store::Parts::retry_piece() {
  if (!wipe_waits || !log->idle()) return write_piece();
  under_way.reset();
  awaiting_quiet.erase(awaiting_quiet.begin(), awaiting_quiet.end() - 1);
  go_on();
}

void Store::Parts::end_checkpoint() {
  checkpoint_trouble.reset();
  const std::unique_ptr<UnderWay> job = std::move(under_way);
  pages->finish(job->checkpoint.changes);
  gauge.expire();
  ledger = job->checkpoint.after;
  if (job->done) job->done();
  log->trim(ledger.log_first);
  if (!fault) log->erase_below(ledger.erase_below);
  go_on();
  listener.on_checkpoint();
}

void Store::Parts::rebase(Kind fault_midway, std::optional<Kind> fault_after, Step done) {
  log->drop_queue();
  // A whole lap on, so that no block in the ring can be taken for a new one.
  const BlockNumber first = std::max(log->head(), found.unused_block) + log->blocks();
  begin_checkpoint([this, first, done = std::move(done)] {
    log->restart(first, applied.index);
    const Result<> marked = attempt([this] { make_mark(); });
    marked ? done() : raise({Kind::disk_failed, marked.error().what()});
  });
  // From now on it outranks whatever has been in this place.
  if (options.witness != nullptr)
    under_way->checkpoint.after.restore = options.witness->next_restore(ledger.restore);
  under_way->checkpoint.frees_first = fault_after == Kind::empty;
  under_way->checkpoint.midway.fault = stored(fault_midway);
  under_way->checkpoint.after.fault = stored(fault_after);
  under_way->checkpoint.after.log_first = first;
  // What the old log has may have been discarded in entries that this store never saw.
  if (ever_logged) under_way->checkpoint.after.erase_below = first;
  launch_checkpoint();
}

void Store::Parts::on_flushed(std::optional<Position> last) {
  if (last && !(fault && fault->kind == Kind::empty)) listener.on_durable(*last);
  go_on();
}

void Store::Parts::on_flush_failed(const Error& error) {
  if (closed) std::exchange(closed, {})(error);
  if (error.code() != Errc::no_space) raise({Kind::disk_failed, error.what()});
}

void Store::create(Disk& disk, const StoreOptions& options, std::size_t log_bytes) {
  create(disk, options, log_bytes, blank_state(options.label), std::nullopt);
}

void Store::create(Disk& disk, const StoreOptions& options, std::size_t log_bytes, const State& state,
                   std::optional<Fault::Kind> fault, Index entries, Index visits) {
  if (log_bytes < kMinLogBytes || log_bytes > kMaxLogBytes) {
    fail(Errc::invalid_argument, "the log must have 4 to 256 MiB, not ", log_bytes, " bytes");
  }
  const Area area(options.label, options.stripe);
  disk.discard(area.ledger_at(), area.end() - area.ledger_at());
  const Ledger first{.home = options.home,
                     .fault = stored(fault),
                     .position = {kFirstPosition.index + entries + visits, kFirstPosition.term},
                     .written = kFirstPosition.index + entries + visits,
                     .log_blocks = log_bytes / kBlockBytes,
                     // No mark has heard of version 1's restores.
                     .restore = entries != 0 ? 0 : state.access.restore,
                     .used = entries != 0 ? 1U : 0U,
                     .mapped = visits != 0 ? 1U : 0U};
  TwinRecord record(disk, area.ledger_at(), area.seed());
  Checkpoint({.root = kUnsummed, .holes = {}, .items = {}}, state.save(), first, first)
      .write_all(disk, area, record);
}

Store::Store(EventLoop& loop, Disk& disk, const StoreOptions& options, Listener& listener)
    : parts_(std::make_unique<Parts>(loop, disk, options, listener)) {}

Store::~Store() = default;

const StoreOptions& Store::options() const { return parts_->options; }

const std::optional<Fault>& Store::fault() const { return parts_->fault; }

bool Store::written() const { return parts_->written; }

bool Store::was_mapped() const { return parts_->mapped; }

// The marks hear first, since the ledger has to wait for its turn.
void Store::condemn(std::string why) {
  Parts& parts = *parts_;
  if (parts.fault) return;
  parts.raise({Kind::old_disk, std::move(why)});
  if (Witness* const witness = options().witness)
    std::ignore = attempt([&] { witness->save({parts.ledger.restore, Rank::kCondemned}); });
  parts.when_quiet([&parts] {
    parts.ledger.fault = stored(Kind::old_disk);
    std::ignore = attempt([&] { parts.ledger_record.save(parts.ledger.stored()); });
  });
}

void Store::take_restore_number() {
  Parts& parts = *parts_;
  if (options().witness == nullptr) return;
  parts.when_quiet([&parts] {
    if (parts.fault) return;
    const Result<> taken = attempt([&] {
      parts.ledger.restore = parts.options.witness->next_restore(parts.ledger.restore);
      parts.ledger_record.save(parts.ledger.stored());
      parts.make_mark();
    });
    if (!taken) parts.raise({Kind::disk_failed, taken.error().what()});
  });
}

std::vector<Entry> Store::take_unapplied() { return std::exchange(parts_->found.unapplied, {}); }

void Store::start() { parts_->start(); }

void Store::close(std::function<void(Result<>)> done) {
  Parts& parts = *parts_;
  if (fault() && fault()->kind == Kind::disk_failed) return done(Error(Errc::system, fault()->cause()));
  if (fault() || !parts.log) return done({});
  parts.stopping = true;
  parts.closed = std::move(done);
  parts.when_quiet([&parts] {
    parts.begin_checkpoint([&parts] {
      parts.when_quiet([&parts] {
        if (parts.closed) std::exchange(parts.closed, {})(attempt([&parts] { parts.make_mark(); }));
      });
    });
    parts.under_way->checkpoint.after.unsynced_on = 0;
    parts.go_on();
  });
}

void Store::append(Entry entry) {
  parts_->written |= entry.has_commands();
  parts_->ever_logged = true;
  parts_->log->append(std::move(entry));
}

bool Store::congested() const {
  return parts_->log->used_blocks() + kSpareLogBlocks / 2 > parts_->log->blocks() ||
         parts_->pages->unsaved_pages() > 2 * parts_->max_dirty_pages();
}

bool Store::crowded() const {
  const double load = parts_->load();
  return load > 1 || (parts_->under_way && parts_->under_way->pace.holds_writers(load));
}

bool Store::memory_is_full() const { return parts_->under_way && parts_->memory_load() > 1; }

std::uint64_t Store::checkpoint_pieces() const { return parts_->pieces; }

View Store::hard_state() const { return parts_->hard_state; }

void Store::save_hard_state(Bytes state, Step saved) {
  parts_->hard_state = state;
  parts_->log->save_hard_state(std::move(state), std::move(saved));
}

// A checkpoint waits until its entry is durable, so that entry must not be waiting for a checkpoint.
bool Store::may_apply(Index index) const {
  const Log& log = *parts_->log;
  return parts_->filling || index <= log.durable() || log.used_blocks() <= log.blocks();
}

void Store::apply(const Entry& entry) {
  if (options().note_apply) options().note_apply(entry);
  parts_->written |= entry.has_commands();
  parts_->applied = entry.position;
  const bool was_restoring = machine().state().access.restoring;
  parts_->machine.apply(entry);
  // The marks learn a restore's floors from the file.
  if (was_restoring && !machine().state().access.restoring && options().witness != nullptr)
    parts_->checkpoint_wanted = true;
  parts_->after_use();
}

Position Store::applied() const { return parts_->applied; }

Position Store::checkpointed() const { return parts_->ledger.position; }

StateMachine& Store::machine() { return parts_->machine; }

const StateMachine& Store::machine() const { return parts_->machine; }

void Store::tidy() { parts_->tidy(); }

Bytes Store::save_state() const { return parts_->machine.state().save(); }

StoredPages Store::read_stored(Address from, std::size_t max_bytes) {
  Pages& pages = *parts_->pages;
  const Address start = options().stripe * options().label.spec.stripe_bytes;
  const PageNumber end = parts_->area.pages();
  PageNumber page = pages.next_stored({std::min((std::max(from, start) - start) / kPageBytes, end), end});
  StoredPages stored{start + page * kPageBytes, {}};
  for (; page < end && stored.bytes.size() < std::max(max_bytes / kPageBytes, 1UL) * kPageBytes; ++page) {
    const std::byte* const bytes = pages.find(page);
    if (bytes == nullptr) break;
    word::put_bytes(stored.bytes, {bytes, kPageBytes});
  }
  parts_->after_use();
  return stored;
}

void Store::wipe(Step done) {
  Parts& parts = *parts_;
  if (fault() && fault()->kind == Kind::disk_failed) return;
  parts.filling = false;
  parts.fault = {Kind::empty};
  parts.log->drop_queue();
  if (parts.under_way && parts.under_way->awaits_log) parts.under_way.reset();
  parts.wipe_waits = true;
  parts.when_quiet([&parts, done = std::move(done)] {
    parts.filling = parts.wipe_waits = false;
    parts.found.stranded = parts.found.unapplied = {};
    parts.found.losses = parts.found.damage = {};
    parts.pages.emplace(parts.disk, parts.area, kHole, parts.options.cache_bytes, *parts.options.page_memory);
    parts.pages->discard({0, parts.area.pages()});
    parts.machine.replace(blank_state(parts.options.label));
    parts.applied = kFirstPosition;
    parts.unsummed = parts.written = parts.mapped = false;
    parts.rebase(Kind::empty, Kind::empty, [&parts, done] {
      parts.filling = true;
      parts.loop.post(done);
    });
  });
}

void Store::put_pages(Address address, View bytes) {
  const PageNumber first = (address - options().stripe * options().label.spec.stripe_bytes) / kPageBytes;
  const std::size_t count = bytes.size() / kPageBytes;
  if (address % kPageBytes != 0 || bytes.size() % kPageBytes != 0 || first > parts_->area.pages() ||
      count > parts_->area.pages() - first) {
    fail(Errc::refused, bytes.size(), " bytes at ", address, " are not whole pages of the stripe");
  }
  for (std::size_t page = 0; page < count; ++page) {
    std::memcpy(parts_->pages->change(first + page), &bytes[page * kPageBytes], kPageBytes);
  }
  parts_->after_use();
}

void Store::finish_copy(Position position, View state, Step done) {
  Parts& parts = *parts_;
  parts.machine.replace(State::load(state, position.index));
  parts.applied = position;
  if (!std::exchange(parts.filling, false)) return;
  parts.when_quiet([&parts, done = std::move(done)] {
    parts.rebase(Kind::empty, std::nullopt, [&parts, done] {
      if (!parts.awaiting_quiet.empty()) return;  // It is to be wiped again.
      parts.fault.reset();
      parts.loop.post(done);
    });
  });
}

void Store::scrub(Step done) { parts_->scrub_from(0, std::move(done)); }

std::pair<std::uint64_t, std::vector<std::string>> Store::find_damage(std::uint64_t from) const {
  Parts& parts = *parts_;
  const PageNumber next = parts.scrub_some(from);
  parts.tidy();
  std::vector<std::string> damage = parts.found.damage;
  damage.insert(damage.end(), parts.pages->damage().begin(), parts.pages->damage().end());
  return {next < parts.area.pages() ? next : 0, std::move(damage)};
}

// Checkpoints have the same worker, so none can change those pages before they have been read.
void Store::check_file(std::uint64_t from, std::size_t max_bytes,
                       std::function<void(std::optional<std::uint64_t>)> done) {
  Parts& parts = *parts_;
  const auto job =
      std::make_shared<FileCheck>(*parts.pages, parts.area, from, std::max(max_bytes / kPageBytes, 1UL));
  parts.after_use();
  parts.loop.offload(
      Worker::checkpoint, [&parts, job] { job->run(parts.disk); },
      [&parts, job, done = std::move(done)] {
        if (job->damage()) parts.raise({Kind::damaged, *job->damage()});
        done(job->next());
      });
}

void Store::salvage(Index index, std::function<void(const std::vector<std::string>&)> done) {
  Parts& parts = *parts_;
  if (!parts.fault) parts.fault = {Kind::old_disk};
  if (!parts.log) parts.start();
  parts.salvaging = true;
  parts.filling = false;
  for (std::vector<Entry>* entries : {&parts.found.unapplied, &parts.found.stranded}) {
    for (const Entry& entry : std::exchange(*entries, {})) {
      index = std::max(index, entry.position.index);
      parts.applied.term = std::max(parts.applied.term, entry.position.term);
      parts.machine.apply(entry);
    }
  }
  const Step rebased = [&parts, done = std::move(done)] {
    std::vector<std::string> losses = std::exchange(parts.found.losses, {});
    parts.found.damage.clear();
    for (std::string& damage : std::exchange(parts.pages->damage(), {})) losses.push_back(std::move(damage));
    parts.fault.reset();
    parts.salvaging = false;
    parts.loop.post([done, losses] { done(losses); });
  };
  parts.scrub_from(0, [&parts, index, rebased] {
    parts.when_quiet([&parts, index, rebased] {
      State state = parts.machine.state();
      state.access.restoring = true;
      state.streams = {};
      state.last_write = {};
      parts.machine.replace(std::move(state));
      parts.applied.index = std::max({index, parts.applied.index, parts.log->durable()}) + 1;
      parts.unsummed = false;
      parts.rebase(Kind::damaged, std::nullopt, rebased);
    });
  });
}

std::optional<Error> Store::lack_of_space() const {
  // A checkpoint that waits for space holds nobody up until the log or the memory is used up too.
  const std::optional<Error>& trouble =
      crowded() && parts_->checkpoint_trouble ? parts_->checkpoint_trouble : parts_->log->trouble();
  if (!trouble || trouble->code() != Errc::no_space) return std::nullopt;
  return Error(Errc::no_space, text("the server's disk is full: ", trouble->what()));
}

DiskUse Store::disk_use() const { return parts_->disk.use(); }

bool Store::checkpoint_lacks_space() const {
  return parts_->checkpoint_trouble && parts_->checkpoint_trouble->code() == Errc::no_space;
}

// No checkpoint can end between the count and its report.
void Store::measure(std::function<void(std::optional<Size>)> done) {
  Parts& parts = *parts_;
  const auto bytes = std::make_shared<Result<std::uint64_t>>(0);
  parts.loop.offload(
      Worker::checkpoint,
      [&parts, bytes] {
        *bytes = attempt([&] {
          return parts.disk.data_bytes(parts.area.page_at(0), parts.area.page_at(parts.area.pages()));
        });
      },
      [&parts, bytes, done = std::move(done)] {
        done(*bytes ? std::optional(Size{**bytes / kPageBytes, parts.pages->new_pages()}) : std::nullopt);
      });
}

Room Store::room() { return {parts_->pages_left(), applied().index}; }

bool Store::checkpoint_is_going_on() const { return parts_->under_way && !parts_->checkpoint_trouble; }

void Store::hurry_checkpoint() {
  parts_->under_way->awaited = true;
  if (parts_->under_way->paused) parts_->write_piece();
}

void Store::promise_pages(std::uint64_t pages) { parts_->promised = pages; }

}  // namespace fablock::detail::server
