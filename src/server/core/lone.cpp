#include "server/core/lone.hpp"

#include <utility>

#include "server/core/salvage.hpp"
#include "server/core/scrubber.hpp"

namespace fablock::detail::server {

using Kind = Fault::Kind;

Lone::Lone(EventLoop& loop, Disk& disk, const StoreOptions& store, LoneOptions options)
    : loop_(loop), options_(std::move(options)), store_(loop, disk, store, *this) {
  if (!store_.hard_state().empty()) {
    fail(Errc::invalid_argument, "the file is one mirror of several: serve it with --mirror and --cluster");
  }
  for (const Entry& entry : store_.take_unapplied()) store_.apply(entry);
  last_ = store_.applied();
  fault_ = store_.fault();
}

void Lone::start(Consensus::Listener& listener) {
  listener_ = &listener;
  if (fault_) return options_.report(explanation());
  store_.start();
  open_term();
}

// The first entry puts the term on disk, and takes the mark past every copy that was made before.
void Lone::open_term() {
  ++last_.term;
  append(Entry::kOpening, word::message(options_.seed + last_.term));
}

void Lone::stop(std::function<void(Result<>)> done) {
  stopped_ = true;
  if (std::exchange(leading_, false)) listener_->on_deposed();
  if (fault_ && fault_->kind != Kind::disk_failed) return done({});
  store_.close(std::move(done));
}

Index Lone::append(std::uint8_t kind, Bytes payload) {
  ++last_.index;
  proposed_.push_back({last_, kind, std::make_shared<Bytes>(std::move(payload))});
  store_.append(proposed_.back());
  return last_.index;
}

void Lone::on_durable(Position last) {
  std::vector<Entry> durable;
  for (; !proposed_.empty() && proposed_.front().position.index <= last.index; proposed_.pop_front()) {
    durable.push_back(std::move(proposed_.front()));
  }
  // The disk takes the next entry while this one is applied.
  if (leading_) listener_->on_room();
  for (const Entry& entry : durable) {
    const std::uint64_t restore = store_.machine().state().access.restore;
    store_.apply(entry);
    if (store_.machine().state().access.restore != restore) store_.take_restore_number();
    if (leading_) listener_->on_applied();
  }
  if (leading_ || stopped_ || fault_ || store_.fault() || !proposed_.empty()) return;
  leading_ = true;
  listener_->on_leading(store_.view(), pipeline_);
  for (const Step& ready : std::exchange(awaiting_salvage_, {})) ready();
}

void Lone::on_checkpoint() {
  if (leading_) listener_->on_room();
}

void Lone::on_fault() {
  if (store_.fault()) refuse(*store_.fault());
}

void Lone::refuse(const Fault& fault) {
  if (fault_ && fault.kind != Kind::disk_failed) return;
  fault_ = fault;
  salvaging_ = leading_ = false;
  awaiting_salvage_.clear();
  options_.report(explanation());
  listener_->on_deposed();
}

std::string Lone::explanation() const {
  if (fault_->kind == Kind::disk_failed)
    return fault_->cause() + ", so it serves nobody until it is restarted";
  std::string refusal = fault_->cause() + ", so it serves nobody until `fablock restore` has run";
  if (fault_->kind == Kind::copied)
    return refusal + "; if the copy was made after the server last stopped, serve it with --moved";
  if (fault_->kind == Kind::unmarked)
    return refusal + "; if only the mark was deleted, serve it with --moved";
  return refusal;
}

// A refusal ends a peer's life on every stripe. So a stripe that the others can do without, and that only
// needs a restart, is out as if its server had died.
Bytes Lone::turn_away() const {
  if (fault_ && fault_->kind == Kind::disk_failed && store_.options().stripe != 0)
    return word::Redirect{last_.term, "", explanation()}.reply();
  if (fault_) return word::refusal({Errc::refused, explanation()});
  return word::Redirect{last_.term, "", stopped_ ? "it is stopping" : "it is starting"}.reply();
}

// A file that is merely a copy, or has no mark, may have every write. Damage is the store's to name.
std::string Lone::known_loss() const {
  const bool lacks_writes = fault_ && (fault_->kind == Kind::old_disk || fault_->kind == Kind::lost_power);
  return lacks_writes ? fault_->cause() : "";
}

const StripeView* Lone::restorable() const {
  return fault_ && fault_->kind != Kind::disk_failed && !stopped_ ? &store_.view() : nullptr;
}

void Lone::prepare_restore(Step ready) {
  // If that finds damage, the restore is sent again and comes the other way.
  if (leading_) return Scrubber(store_).scrub(std::move(ready));
  awaiting_salvage_.push_back(std::move(ready));
  if (std::exchange(salvaging_, true)) return;
  const Result<> begun = attempt([this] {
    Salvage(store_).run(last_.index, [this](const std::vector<std::string>& losses) {
      for (const std::string& loss : losses) options_.report("restoring although " + loss);
      fault_.reset();
      salvaging_ = false;
      last_ = store_.applied();
      open_term();
    });
  });
  if (!begun) loop_.post([this, begun] { refuse({Kind::disk_failed, begun.error().what()}); });
}

}  // namespace fablock::detail::server
