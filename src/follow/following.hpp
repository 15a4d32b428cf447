// What stands behind a Follower.
#pragma once

#include <map>

#include "follow/stripe_watch.hpp"
#include "platform/beacon.hpp"

namespace fablock::detail {

class Following {
 public:
  static Follower open(Platform& platform, std::shared_ptr<Pool> pool, std::span<const Cursor> cursors,
                       Deadline deadline);
  Following(Platform& platform, std::shared_ptr<Pool> pool);
  Following(const Following&) = delete;
  ~Following();

  void add(std::span<const Cursor> cursors, Deadline deadline);
  void remove(std::string_view name);
  std::vector<Update> read(Deadline deadline);
  int descriptor();

  const Maker maker;

 private:
  // What to wait for after a step.
  struct Pause {
    std::vector<BatchTicket> looks;
    Time until = kNever;
    bool up_to_date = true;
  };

  Pause step(Time asked_at);
  void wait(const Pause& pause, std::uint32_t ticket, Time deadline) const;
  void look_in_the_background();
  bool forget(std::string_view name);
  bool has_something() const { return !ready_.empty() || failure_; }
  std::vector<Update> take();

  const Onlooker onlooker_;
  Signal changed_;

  // It is held across accesses, and taken before the other.
  std::mutex looking_;
  std::map<std::string, std::shared_ptr<Followed>, std::less<>> followed_;
  std::map<std::uint32_t, StripeWatch> stripes_;

  std::mutex giving_;
  std::vector<Update> ready_;
  std::optional<Error> failure_;  // Of the whole region. It is given after `ready_`.
  std::optional<Beacon> beacon_;
  std::unique_ptr<Activity> background_;

  std::atomic<bool> has_background_ = false, closing_ = false;
};

}  // namespace fablock::detail
