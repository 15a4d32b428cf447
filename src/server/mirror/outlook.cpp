// How the stripe looks from one mirror, for the others, for clients and for operators.
#include "server/mirror/mirror.hpp"

namespace fablock::detail::server::mirror {
namespace {

constexpr Ticks kTicksBetweenNews = 100;

}  // namespace

Report Mirror::report() const {
  const StoreOptions& store = replica_.store().options();
  Report report{.region = store.label.id,
                .stripe = store.stripe,
                .mirror = self_,
                .starts = replica_.saved().starts,
                .term = std::max({replica_.saved().ballot.term, startup_.adopted(), replica_.remains().term}),
                .last = replica_.tail().last(),
                .remains = replica_.remains()};
  const bool saved = report.starts[self_] == incarnations_.own();  // rule: telling only of a saved start
  report.starts[self_] = incarnations_.started() && saved ? incarnations_.own() : Start{};
  report.standing = !stopped_.empty()                            ? Standing::stopped
                    : listening_                                 ? Standing::listening
                    : !raft_                                     ? Standing::starting
                    : leader_                                    ? Standing::leader
                    : replica_.state() != Replica::State::intact ? Standing::copying
                    : raft_->campaigning()                       ? Standing::candidate
                                                                 : Standing::follower;
  report.knows_format_4 = 1;
  pledges_.describe(report);
  founding_.describe(report);
  recovery_.describe(report);
  report.fit = report.standing == Standing::follower && whole() && ticks_ >= calm_at_ &&
               !replica_.short_of_space() && !leaving_;
  report.has_room = replica_.has_log() && !replica_.short_of_space();
  report.bids = rank_ == 0 && ticks_ >= bid_at_ && load_.usual().rests == 0 &&
                (shunned_at_ == 0 || seekers_.last() > shunned_at_ + options_.tuning.bid);
  report.sought = sought();
  report.leeway = leeway_.own_steps();
  return report;
}

Sought Mirror::sought() const {
  if (!seekers_.any_stuck(ticks_)) return Sought::no;
  const bool calls_in_vain =
      follower_ && !has_moved(follower_->leader()) &&
      links_.called_in_vain_for(follower_->leader()) > options_.tuning.unreachable + leeway_.ticks();
  return calls_in_vain ? Sought::and_cannot_call_leader : Sought::by_clients;
}

std::optional<GroupReports> Mirror::fresh_reports() const {
  const auto stale = [this](Number other) { return report_is_stale(other); };
  if (!raft_ || !startup_.answered() || std::ranges::any_of(others(self_), stale)) return std::nullopt;
  // A leader's entries may come before its report does.
  if (follower_ && !timer_.leader_silent()) return std::nullopt;
  return group_reports();
}

std::string Mirror::name(Number mirror) const {
  return text("mirror ", mirror, " (", addresses_[mirror], ")");
}

std::string Mirror::why_no_service() const {
  const std::string loss = text(kTwoAreLost, ". ");
  const GroupReports all = group_reports();
  if (all.sound_rival() == kNobody) {
    return loss +
           "`fablock restore` goes on from what is left, and marks every domain dirty. It needs --above and "
           "--accept-loss";
  }
  return text(loss, "The file of ", name(all.best_remains()), " has the latest, but is damaged, and that of ",
              name(all.sound_rival()), " is sound, but behind. Choose one: move the other file away, ",
              "start its mirror again, and run `fablock restore`");
}

std::string Mirror::why_no_founding(Number one, Number other) const {
  const bool has_other_stripes = replica_.store().options().label.spec.stripes > 1;
  return text("clients have used the files of both ", name(one), " and ", name(other),
              ", which may have different writes. Choose one: stop the other mirror, move its file away, ",
              "and start it again with no file",
              has_other_stripes ? ". If that file has the only copy of another stripe, go on serving "
                                  "that stripe from it, with --stripe"
                                : "");
}

// Empty if this mirror leads, or follows with a log.
std::string Mirror::waiting_for() const {
  if (!stopped_.empty()) return text(name(self_), " has stopped: ", stopped_);
  if (listening_) return text("the listener for mirror ", self_, " ", listening_->describe());
  if (serving_) return {};
  const bool has_leader = follower_ && !timer_.leader_silent();
  if (has_leader && replica_.state() == Replica::State::intact) return {};
  if (has_leader) {
    return text(name(self_), " is copying the stripe from ", name(follower_->leader()), ": ",
                replica_.copied_bytes() >> 20, " MiB so far");
  }
  if (restorer() != kNobody) return why_no_service();
  if (const auto rivals = !raft_ && startup_.answered() ? founding_.rivals(group_reports()) : std::nullopt)
    return why_no_founding(rivals->first, rivals->second);
  std::string absent;
  for (const Number other : others(self_)) {
    if (incarnations_.started() ? links_.reaches(other) && startup_.report(other)
                                : incarnations_.consulted(other))
      continue;
    absent += text(absent.empty() ? "" : " and ", name(other));
    if (!links_.trouble(other).empty()) absent += text(" [", links_.trouble(other), "]");
  }
  if (!absent.empty()) {
    return text(name(self_), raft_ ? " has no leader, and" : " has just started, and", " waits for ", absent,
                refused_.empty() ? "" : "; ", refused_);
  }
  if (leader_) return text(name(self_), " is elected, and waits for another to catch up");
  const auto is_empty = [this](Number other) { return startup_.report(other)->remains.index == 0; };
  if (replica_.remains().index == 0 && std::ranges::all_of(others(self_), is_empty)) {
    return "all three mirrors are empty: one must be given the file that `fablock init` made, or a backup";
  }
  return "the mirrors are electing a leader";
}

Bytes Mirror::turn_away() const {
  const Number chosen = restorer();
  const std::uint64_t format = replica_.store().options().label.id;
  if (chosen == self_) return word::refusal(Error(Errc::refused, waiting_for()), format);
  const Number leader = follower_ && !timer_.leader_silent() ? follower_->leader() : chosen;
  return word::Redirect{report().term, leader == kNobody ? "" : addresses_[leader], waiting_for()}.reply(
      format);
}

Status Mirror::status() const {
  Status status{{report(), replica_.applied(), replica_.copied_bytes(), whole(), serving_},
                replica_.store().options().label,
                waiting_for(),
                addresses_,
                replica_.store().options().table_id};
  if (status.note.empty() && !whole()) status.note = "it is catching up";
  if (const Number holder = pledges_.holder(); raft_ && holder != kNobody && !links_.reaches(holder))
    status.note += text(status.note.empty() ? "" : "; ", "it has pledged to work only with ", name(holder));
  if (replica_.short_of_space())
    status.note += status.note.empty() ? "its disk is full" : "; its disk is full";
  if (leader_) {
    const Index committed = raft_->committed();
    const auto lag = [committed](Index stored) { return committed - std::min(committed, stored); };
    for (const Feed& feed : leader_->feeds()) status.numbers.lag[feed.follower()] = lag(feed.matched());
    status.numbers.lag[self_] = lag(replica_.stored().index);
  }
  return status;
}

// Tells the operator of each change of leader at once, and of a wait or a copy each second that it lasts.
void Mirror::announce() {
  const bool settled = serving_ || (follower_ && !timer_.leader_silent() && startup_.whole());
  unsettled_ = settled ? 0 : unsettled_ + 1;
  if (unsettled_ % kTicksBetweenNews != 0) return;
  std::string news = waiting_for();
  if (news.empty()) news = name(self_) + (serving_ ? " leads" : " follows " + name(follower_->leader()));
  if (news != std::exchange(announced_, news)) options_.report(news);
}

}  // namespace fablock::detail::server::mirror
