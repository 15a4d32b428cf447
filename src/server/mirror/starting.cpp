// How a mirror finds the others, takes its place among them, and gives it up.
#include "server/mirror/mirror.hpp"

namespace fablock::detail::server::mirror {

// Begins a start. The rules are in startup.hpp.
void Mirror::ask(const Start& earlier) {
  stand_aside();
  roster_.start_after(earlier, chance_() | 1);
  startup_ = Startup(self_);
  save([] {});
}

void Mirror::stand_aside() {
  stop_leading();
  follower_.reset();
  raft_.reset();
  links_.close_all();
}

void Mirror::retire(std::string why) {
  stopped_ = std::move(why);
  stand_aside();
  options_.report(waiting_for());
}

void Mirror::on_fault(const Fault& fault) {
  if (!stopped_.empty()) return;
  if (fault.kind == Fault::Kind::disk_failed) return retire(fault.cause());
  options_.report(text(name(self_), " needs a copy from the others: ", fault.cause()));
  if (mark_ != Mark::salvaged) mark_ = Mark::none;
  salvaging_ = restoring_ = false;
  ask(roster_.own());
}

// The others know of a start that this disk does not.
void Mirror::outranked(const Start& by) {
  const bool in_use = raft_ || replica_.remains().term >= kFirstMirroredTerm;
  if (in_use && by.place != roster_.own().place) {
    return retire("a server at another address has replaced it. To take the number back, remove its file");
  }
  ask(by);
}

void Mirror::on_report(ConnectionId connection, const Report& report, View address) {
  const StoreOptions& store = replica_.store().options();
  if (report.region != store.label.id || report.stripe != store.stripe || report.mirror >= kMirrors ||
      report.mirror == self_) {
    refused_ = text("the server at ", word::printable(address), " is mirror ", report.mirror, " of stripe ",
                    report.stripe, report.region != store.label.id ? " of another region" : "");
    links_.send_on(connection, this->report(), std::as_bytes(std::span(addresses_[self_])));
    fail(Errc::refused, refused_);
  }
  const Start& sender = report.starts[report.mirror];
  bool news = false;
  for (const Number other : others(self_)) {
    if (!roster_.hear(other, report.starts[other])) continue;
    news = true;
    startup_.forget(other);
    links_.admit(other, report.starts[other].nonce);
  }
  if (news) save([this] { send_report(); });
  if (roster_.own() < report.starts[self_]) return outranked(report.starts[self_]);

  links_.identify(connection, report.mirror, sender.nonce);
  if (sender != roster_.starts()[report.mirror]) return;
  if (report.starts[self_] != roster_.own()) return;  // rule: fresh reports
  addresses_[report.mirror] = word::printable(address);
  startup_.hear(report);
  heard_at_[report.mirror] = ticks_;
  if (raft_) in_term(report.term);
  work_soon();
}

void Mirror::begin_if_answered() {
  const bool on_disk = replica_.stored() == replica_.tail().last();
  if (raft_ || !stopped_.empty() || salvaging_ || !startup_.answered() || !on_disk) return;
  refused_.clear();
  rebuild_raft(startup_.adopt(std::max(ballot_.term, replica_.remains().term)));
  // Give a leader the time to be heard.
  timer_.hear_leader();
  bid_at_ = ticks_ + options_.tuning.bid / 4;
  save([this] { send_report(); });
}

}  // namespace fablock::detail::server::mirror
