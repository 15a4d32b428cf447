// How a mirror finds the others, takes its place among them, and gives it up.
#include "server/mirror/mirror.hpp"

#include "server/mirror/report_body.hpp"

namespace fablock::detail::server::mirror {

// Asks the others what they know, for a new start. The rules are in incarnations.hpp and startup.hpp.
void Mirror::ask() {
  stand_aside();
  incarnations_.end_start();
  startup_ = Startup(self_);
  pledges_ = Pledges(self_);
  links_.shun(kNobody);
  save([] {});
}

void Mirror::stand_aside() {
  stop_leading();
  tell_steward();
  follower_.reset();
  raft_.reset();
  links_.close_all();
  listeners_.close_all();
  if (listening_) listening_->hang_up();
  listening_.reset();
  probe_.stop();
}

void Mirror::retire(std::string why) {
  stopped_ = std::move(why);
  stand_aside();
  options_.report(waiting_for());
}

// A start with no nonce is that of a planned move.
void Mirror::retire_as_replaced(const Start& heir) {
  is_superfluous_ = true;
  if (heir.nonce == 0) return retire("it has been moved to another machine");
  const bool has_other_stripes = replica_.store().options().label.spec.stripes > 1;
  retire(text("a server at another address has replaced it. ",
              has_other_stripes ? "Keep its file, which may have the mirrors of other stripes"
                                : "To take the number back, remove its file, and start it with --moved"));
}

// Whether that is news, which the caller saves.
bool Mirror::note_start(Number other, const Start& start) {
  const bool moved = start.place != incarnations_.starts()[other].place;
  if (!incarnations_.hear(other, start)) return false;
  startup_.forget(other);
  pledges_.note_start(other, moved);
  links_.admit(other, start.nonce);
  return true;
}

void Mirror::on_fault(const Fault& fault) {
  if (!stopped_.empty()) return;
  if (fault.kind == Fault::Kind::disk_failed) return retire(fault.cause());
  options_.report(text(name(self_), " needs a copy from the others: ", fault.cause()));
  recovery_.note_fault();
  listening_ ? listening_->hang_up() : ask();
}

// Its disk is from before a restore, so the starts that it recalls may be another history's.
bool Mirror::of_an_earlier_era(const Report& report) const {
  return era_of(report.term) != 0 && era_of(report.term) < era_of(this->report().term);
}

// Another mirror knows of a start that this disk does not. False if that has closed the connections.
bool Mirror::outranked(const Report& by) {
  const Start& known = by.starts[self_];
  if (!of_an_earlier_era(by) && (raft_ || !founding_.repeats_left_over(by))) {
    const bool took_part = raft_ || options_.listens || replica_.remains().term >= kFirstMirroredTerm;
    if (incarnations_.replaced_by(known) &&
        (took_part || incarnations_.began_here())) {  // rule: giving way unfilled
      retire_as_replaced(known);
      return false;
    }
    // Both others have heard this start, so a later one is another process's. To ask again would oust that.
    if (raft_ && known.rank() > incarnations_.own().rank()) {
      retire(
          "another process at this address has replaced it. To take the number back, stop that, and restart "
          "this");
      return false;
    }
    recovery_.note_old_disk();  // rule: a forgotten start
  }
  incarnations_.hear(self_, known);
  if (!incarnations_.started()) return true;
  ask();
  return false;
}

// Whether it still knows of every start that it has written down. A process has them in memory, whatever has
// become of its disk. A new one needs a file that has passed its marks, and --moved waives those.
bool Mirror::has_forgotten_nothing() const {
  const StoreOptions& store = replica_.store().options();
  const bool marks_are_waived = store.marks != nullptr && store.moved;
  const bool has_sound_file = replica_.has_log() && !recovery_.lost() && !marks_are_waived;
  return has_taken_part_ || has_sound_file;  // rule: no pledge for a lost disk
}

void Mirror::on_report(ConnectionId connection, const Report& report, View body) {
  const auto [last_write, address] = ReportBody::decode(report, body);
  const StoreOptions& store = replica_.store().options();
  const bool foreign = report.region != store.label.id;
  const bool in_doubt = !raft_ && founding_.may_replace(report);
  const bool left_over = in_doubt || (!raft_ && founding_.replaces(report));
  const bool misplaced = report.stripe != store.stripe || report.mirror >= kMirrors || report.mirror == self_;
  if (foreign || misplaced || left_over) {
    if (!foreign && !misplaced) founding_.note_left_over(report);
    refused_ = text("the server at ", address, " is mirror ", report.mirror, " of stripe ", report.stripe,
                    foreign     ? " of another region, or only one of the two files is a backup"
                    : in_doubt  ? " of another region, which another restore made. That has a later date, so "
                                  "empty this mirror instead, unless its restore's clock was behind"
                    : left_over ? " of another region, which an earlier restore of this backup made"
                                : "");
    links_.send_on(connection, this->report(), std::as_bytes(std::span(addresses_[self_])));
    fail(Errc::refused, refused_);
  }
  founding_.note_not_left_over(report.mirror);
  if (incarnations_.disputes(self_, report.starts[self_]) && founding_.may_repeat_left_over(report)) return;
  const Start& sender = report.starts[report.mirror];
  bool news = false;
  for (const Number other : others(self_)) {
    if (other != report.mirror && of_an_earlier_era(report)) continue;
    news |= note_start(other, report.starts[other]);
  }
  if (news) save([this] { send_report(); });
  if (incarnations_.disputes(self_, report.starts[self_]) && !outranked(report)) return;

  links_.identify(connection, report.mirror, sender.nonce);
  leeway_.hear(report.leeway);
  // A leader that has stepped down has had its leeway already.
  if (follower_ && follower_->leader() == report.mirror && report.standing != Standing::leader)
    timer_.end_leeway();
  // While the third mirror is away, nobody would say that this process has been replaced. So until that one
  // has answered, this must be the one that answers at the address which the operator gave.
  const bool needs_proof = !has_taken_part_ && (report.pledged != 0 || report.vouches_for(self_));
  const bool was_called = links_.was_dialled(connection, report.mirror);
  const bool unproven = needs_proof && !was_called;  // rule: calling the holder
  const Number witness = third(self_, report.mirror);
  if (unproven && !incarnations_.consulted(witness)) return;
  if (incarnations_.consult(report, has_forgotten_nothing(), chance_() | 1)) save([this] { send_report(); });
  if (unproven && !startup_.report(witness)) return;
  if (!incarnations_.started() || sender.nonce == 0 || sender != incarnations_.starts()[report.mirror])
    return;
  if (report.starts[self_] != incarnations_.own()) return;  // rule: fresh reports
  // The third mirror may be about to learn that its disk is old.
  const auto disputed = [&](Number other) { return incarnations_.disputes(other, report.starts[other]); };
  if (std::ranges::any_of(others(self_), disputed)) return;
  addresses_[report.mirror] = address;
  // Clients are unlikely to reach a mirror that the leader cannot call.
  Report believed = report;
  if (!has_moved(report.mirror) && !links_.has_answered_call(report.mirror)) {
    believed.bids = 0;
    believed.sought = std::min(believed.sought, Sought::by_clients);
  }
  startup_.hear(believed);
  if (!raft_ && report.vouches_for(self_)) {  // rule: taking up the pledge
    pledges_.bind_to(report.mirror);
    links_.shun(pledges_.shunned());
  }
  founding_.hear(report.mirror, last_write);
  heard_at_[report.mirror] = ticks_;
  if (report.fit != 0) listeners_.forget(sender.place);
  if (raft_) in_term(report.term);
  work_soon();
}

void Mirror::begin_if_answered() {
  const bool on_disk = replica_.stored() == replica_.tail().last();
  if (raft_ || !stopped_.empty() || recovery_.salvaging() || !startup_.may_begin() || !on_disk) return;
  refused_.clear();
  const GroupReports all = group_reports();
  if (founding_.rivals(all)) return;  // rule: waiting for the operator
  if (founding_.counts_as_empty(all) && replica_.has_log()) replica_.disown();
  rebuild_raft(startup_.adopt(report(), std::max(ballot_.term, founding_.least_term(group_reports()))));
  has_taken_part_ = true;
  // Give a leader the time to be heard.
  timer_.hear_leader(0);
  bid_at_ = ticks_ + options_.tuning.bid / 4;
  save([this] { send_report(); });
}

}  // namespace fablock::detail::server::mirror
