// A process's presence in a region, from life to life.
#pragma once

#include "catalogue/catalogue.hpp"
#include "fablock/table.hpp"
#include "membership/fork_grace.hpp"
#include "membership/heartbeat.hpp"
#include "membership/swept.hpp"
#include "membership/tally.hpp"
#include "platform/backoff.hpp"
#include "platform/fail.hpp"
#include "platform/fork.hpp"
#include "table/attachment.hpp"
#include "table/chores.hpp"
#include "table/open_domains.hpp"
#include "table/tenure_copies.hpp"
#include "table/timekeeping.hpp"

namespace fablock::detail {

class ProcessGuards;
class Scribe;
class Sweeper;

class DomainUser {
 public:
  // It runs in a destructor, and so must not fail.
  virtual void keep_while_needed(const std::shared_ptr<OpenDomain>& domain) = 0;

 protected:
  // A virtual one would need a thunk, in which the inspection for atomics cannot place an instruction.
  ~DomainUser() = default;
};

class Peer : public std::enable_shared_from_this<Peer> {
 public:
  // Migrates the region if need be, joins, and starts the threads that beat, sweep and rejoin. No life is
  // marked as swept by this peer until `settled` allows.
  static std::shared_ptr<Peer> join(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
                                    const OpenOptions& options, Settled settled = {}, bool is_tool = false);
  ~Peer();
  // For a process that is about to end while it still has handles. The life ends as if it had died, and no
  // other follows. False unless it is known to be fenced.
  bool abandon();

  const Layout& layout() const { return layout_; }
  Platform& platform() const { return platform_; }
  // Only for what it declares: a life may use a later one.
  const Pool& pool() const { return *pool_; }
  Pool& pool() { return *pool_; }
  const std::shared_ptr<Pool>& shared_pool() const { return pool_; }
  Identity identity();
  bool forked() const { return maker_.forked(); }
  const std::shared_ptr<ProcessGuards>& process_guards() const { return process_guards_; }
  bool is_independent() const { return options_.independent; }

  // The present life. Fails with Errc::revoked if one has ended and no call has said so yet, and with
  // Errc::timeout if the next has not begun by the deadline.
  std::shared_ptr<Tenure> tenure(Time deadline) { return await_tenure(deadline, /*tells=*/true); }
  // For work that goes on across lives. It fails with Errc::revoked only if this peer does not rejoin.
  std::shared_ptr<Tenure> any_tenure(Time deadline) { return await_tenure(deadline, /*tells=*/!rejoin_); }
  // Null between lives. It never waits, and tells no caller of an end.
  std::shared_ptr<Tenure> present_tenure() const;
  // As tenure(), for calls that many threads make at once.
  std::shared_ptr<Tenure> shared_tenure(Time deadline) { return tenure_copies_.get(*this, deadline); }
  // After Errc::revoked, later calls wait for the next life. Errc::corrupt in a revoked life throws that.
  void report(const Tenure& tenure, const Error& error);

  // Runs `body`, which uses `tenure`, and reports what it throws.
  template <class Body>
  auto during(const Tenure& tenure, Body&& body) {
    try {
      return body();
    } catch (const Error& error) {
      report(tenure, error);
      throw;
    }
  }

  template <class Body>
  auto call(Body&& body) const {
    auto result = maker_.call(body);
    if (layout_.geometry().stripes > 1) end_order();
    return result;
  }
  // At the end of a call: lets the thread's later accesses pass the writes that it has left on their way,
  // unless a guard may rely on them. None relies on those of an `independent` call.
  void end_order(bool independent = false) const;

  // The one OpenDomain of this peer for that domain.
  std::shared_ptr<OpenDomain> open(const DomainEntry& entry);

  const std::uint64_t serial = ++made;  // No other peer of this process has it, ever.
  Tally tally;
  OpenDomains domains;
  Chores chores;
  Timekeeping timekeeping;
  Attachment attachment;
  // It runs when the last pointer from join() or open() goes. Those from shared_from_this() do not count, so
  // a higher layer can keep some until then.
  std::function<void()> on_close;
  // A higher layer may use a domain that it does not own. If it sets this, it hears before a handle goes.
  std::atomic<DomainUser*> domain_user{nullptr};
  // A higher layer that could start no thread sets the flag, and the function then runs after the next beat.
  std::function<void()> start_again;
  std::atomic<bool> lacks_a_thread{false};

 private:
  Peer(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol, const OpenOptions& options,
       Settled settled);

  Layout current_layout(Deadline timeout);
  void unbind_ended_lives(const Tenure& present);
  void take_last_look();
  void outwait_borrowers();
  void stop_keeper();

  // The keeper thread.
  void keep();
  void live_one_life();
  void serve(const std::shared_ptr<Tenure>& tenure, const Occupant& me, Assistant& assistant);
  void beat_until_leaving(const std::shared_ptr<Tenure>& tenure, Heartbeat& heartbeat, Assistant& assistant,
                          std::optional<Scribe>& scribe, std::optional<Sweeper>& sweeper);
  std::shared_ptr<Tenure> await_tenure(Time deadline, bool tells);
  void leave(Tenure& tenure);
  void offer_to_callers(const std::shared_ptr<Tenure>& tenure);
  void retire(const Member& member, Cause cause);
  void renew_pool();
  bool wait_out(const Error& error);
  void tell_callers(std::optional<Error> failure);
  void pause(Duration length);

  static inline constinit std::atomic<std::uint64_t> made{0};

  Platform& platform_;
  const Maker maker_;
  // The keeper's own. It is pool_ until a mapping is lost, and the last to go, which closes the file.
  std::shared_ptr<Pool> present_pool_;
  const std::shared_ptr<Pool> pool_;
  const OpenOptions options_;
  const Protocol& protocol_;
  const Settled settled_;
  const std::chrono::milliseconds lease_;
  const std::string host_;
  const Layout layout_;
  const bool rejoin_;
  bool is_tool_ = false;  // See Applicant.
  const Time join_by_;
  const std::shared_ptr<ProcessGuards> process_guards_;

  std::atomic<bool> leaving_{false};
  std::atomic<bool> abandoned_{false};  // It may still hold locks.
  Signal wake_keeper_{platform_};
  Signal tenure_changed_{platform_};
  ForkGrace fork_grace_{platform_, wake_keeper_};

  mutable std::mutex mutex_;        // Guards the next five.
  std::shared_ptr<Tenure> tenure_;  // Null between lives.
  Identity identity_{};
  std::optional<Identity> untold_;     // A life whose end no caller has heard of.
  std::optional<Error> failure_;       // Why there will be no next life.
  bool bound_to_ended_lives_ = false;  // Some domains may be.

  // Only the keeper uses these while it runs.
  Backoff between_tries_;
  std::optional<Error> last_setback_;
  Tally::Counts tally_written_{};

  TenureCopies tenure_copies_;
  std::weak_ptr<Peer> handle_;
  std::unique_ptr<Activity> keeper_;
};

}  // namespace fablock::detail
