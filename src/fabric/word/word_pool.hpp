// The control plane of a region behind word servers.
//
// A revocation goes to stripe 0 only after every other stripe has applied it. So stripe 0 alone knows which
// are complete, and reading them costs one round trip whatever the other servers are doing. A revoker may
// stop halfway, so each peer asks the other stripes about its own seat now and then, and finishes what it
// finds. While a stripe is out, stripe 0 hears early too, and that revocation is marked as incomplete until
// the last stripe has agreed. The revocation of an office's seat goes to that office's stripe alone.
//
// word_pool.cpp has the plain calls. Its opening, its revocations and its restores have a file each.
#pragma once

#include <list>
#include <map>

#include "fabric/word/rollback_check.hpp"
#include "fabric/word/room_watch.hpp"
#include "fabric/word/stripe_check.hpp"
#include "platform/disk_use.hpp"

namespace fablock::detail::word {

class WordPool : public Pool {
 public:
  // With no `saved` it knows nothing of earlier clients, and leaves nothing for later ones. It tries to reach
  // the servers until `reach_by`, and at least for kReachTimeout.
  WordPool(Platform& platform, Network& network, const std::string& url, const Secret& secret, bool restoring,
           std::unique_ptr<SavedPositions> saved = nullptr, Time reach_by = Time::min());
  ~WordPool() override;

  const PoolSpec& spec() const override { return spec_; }
  Costs costs() const override;
  Time recovered_at() const override { return remote_.recovered_at(); }
  void note_crowd(int factor) override { remote_.note_crowd(factor); }
  void note_quiet(bool quiet) override { quiet_ = quiet; }
  std::uint64_t start_name() const override { return remote_.start_name(); }
  bool shares_servers_with(const WordPool& other) const { return remote_.shares_servers_with(other.remote_); }
  bool silent_for(std::uint32_t stripe, Duration length) const override {
    return links_[stripe]->silent(length);
  }
  Duration answering_for(std::uint32_t stripe) override;
  bool has_office_seats(std::uint32_t stripe) const override { return remote_.upgraded(stripe); }
  bool has_standby_steward(std::uint32_t stripe) const override { return remote_.has_steward(stripe); }
  std::unique_ptr<Fabric> attach(Seat seat, Life life) override;
  std::unique_ptr<Fabric> observe() override;
  std::unique_ptr<Fabric> administer() override;
  AddressRange next_written(AddressRange within) override;
  std::vector<DiskUse> disk_use();
  bool mirrored() const { return links_[0]->welcome().from_mirror(); }
  // The newest term in which a server of that stripe has welcomed a link.
  std::uint64_t term(std::uint32_t stripe) const { return remote_.term(stripe); }
  // Where that stripe's servers were last heard to be.
  std::vector<std::string> servers(std::uint32_t stripe) const {
    const std::vector<std::string> heard = remote_.heard_mirrors(stripe);
    return heard.empty() ? remote_.mirrors(stripe) : heard;
  }
  // New links try that address first.
  void expect_leader(std::uint32_t stripe, const std::string& address) {
    remote_.expect_leader(stripe, address);
  }
  std::vector<Bytes> ask_note_keepers(View request);
  void revoke(Seat seat, Revocation revocation) override;
  void post_revocation(Seat seat, Revocation revocation) override { start_revoking(seat, revocation); }
  void read_revocations(Seat first, std::span<Revocation> into) override;
  void read_revocations_on(std::uint32_t stripe, Seat first, std::span<Revocation> into) override;
  std::string revocation_obstacle(Seat seat) override;

  // These are for a restore that has yet to begin.
  std::uint64_t id() const { return region_.format; }
  // Those that have missed a revocation, or the region's first use.
  std::vector<std::uint32_t> older_stripes();
  // Has the server read all of its file.
  std::vector<std::string> find_damage(std::uint32_t stripe);

  // The first step of begin_restore(), for only some stripes. This pool is of no use afterwards.
  void close_for_restore(const std::vector<bool>& stripes);
  // Between these two the servers answer nobody else. The first ends every life.
  void begin_restore(Cause cause);
  void end_restore();
  std::chrono::seconds age() const;

 private:
  struct Revoking {
    Life life = 0;
    std::vector<RequestTicket> asked;  // For each stripe. Stripe 0's is null until the others have answered.
    bool told_early = false;
  };

  struct Inquiry {
    Time last = Time::min();
    std::vector<RequestTicket> asked;  // For each stripe but 0.
  };

  // Of inquiries to one stripe, each of which was answered before the next was due.
  struct Streak {
    Time first{}, last{};
  };

  struct Check {
    RequestTicket question, verdict;
  };

  static Revocation complete_part_of(const Ended& ended);
  FirstUse stage_of(std::uint32_t stripe, const LinkRequest& revocations) const;
  Check start_check(std::uint32_t stripe, StripeLink& link, const Bytes& request);
  void check_other_stripes(const Bytes& request);
  void conclude(std::uint32_t stripe, LinkRequest& verdict, const Result<>& result);
  void refuse_wrong_files();
  void refuse_rollback(std::uint32_t stripe);
  void begin_first_use();
  // Each stripe's answer to a request.
  std::vector<RequestTicket> ask_all(const Bytes& request);
  RequestTicket ask(std::uint32_t stripe, Bytes request);
  void await(std::uint32_t stripe, const LinkRequest& request) { await(*links_[stripe], request); }
  void await(StripeLink& link, const LinkRequest& request);
  void tell_all(const std::vector<Bytes>& requests);
  void end_office_lives(std::uint32_t stripe, Cause cause);
  void await_revocation(Seat seat, Duration wait);
  bool start_revoking(Seat seat, const Revocation& revocation);
  void tell_home_early(Seat seat, const Revocation& revocation);
  std::vector<Ended> read_ends(std::uint32_t stripe, Seat first, std::size_t count);
  void continue_revoking(Seat seat, const Revocation& revocation);
  void ask_routine_questions(Seat seat);
  Revocation inquire(Seat seat, Duration pause, bool& has_queued);

  Platform& platform_;
  const std::unique_ptr<SavedPositions> saved_;
  Remote remote_;
  Time reach_by_;  // Only while it is being made.
  RoomWatch room_watch_{remote_};
  PoolSpec spec_;
  RegionId region_;
  std::atomic<bool> first_use_due_ = false;
  std::atomic<bool> quiet_ = false;
  std::atomic<Time> streaks_wanted_until_ = Time::min();
  std::vector<std::atomic<Life>> revoked_;
  std::mutex mutex_;
  std::map<Seat, Revoking> revoking_;
  std::map<Seat, Inquiry> inquiries_;
  std::map<std::uint32_t, Streak> streaks_;
  std::optional<RollbackCheck> rollback_check_;
  std::list<StripeCheck> checks_;
  std::vector<std::unique_ptr<StripeLink>> links_;
};

}  // namespace fablock::detail::word
