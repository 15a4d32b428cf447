// What stands behind a Follower.
#pragma once

#include <exception>
#include <list>
#include <map>

#include "follow/stripe_watch.hpp"
#include "platform/beacon.hpp"

namespace fablock::detail {

class Following {
 public:
  static Follower open(Platform& platform, const std::shared_ptr<Pool>& pool, std::span<const Cursor> cursors,
                       Deadline deadline);
  static Following& of(const Follower& follower) { return *follower.following_; }
  Following(Platform& platform, std::shared_ptr<Pool> pool);
  Following(const Following&) = delete;
  ~Following();

  void add(std::span<const Cursor> cursors, Deadline deadline);
  // The two halves of that. A start with no `next` gets that of the first row that is kept.
  struct Start {
    DomainEntry entry;
    std::optional<std::uint64_t> next;
  };
  std::vector<std::optional<DomainEntry>> find_all(std::span<const std::string_view> names, Time until) const;
  static const DomainEntry& found(const std::optional<DomainEntry>& entry, std::string_view name);
  void add(std::vector<Start>& starts, Time until);
  void remove(std::string_view name);
  // A binding that raises errors asks for them `alone`. Each then comes by itself, ahead of the other names'
  // rows.
  enum class Errors : std::uint8_t { among_rows, alone };
  std::vector<Update> read(Deadline deadline, Errors errors = Errors::among_rows);
  // For what read() has given, if its caller cannot pass it on. It comes again next.
  void put_back(std::vector<Update> news);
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
  std::vector<Update> take(Errors errors);

  const Onlooker onlooker_;
  Signal changed_;

  // It is held across accesses, and taken before the other.
  std::mutex looking_;
  std::map<std::string, std::shared_ptr<Followed>, std::less<>> followed_;
  std::map<std::uint32_t, StripeWatch> stripes_;

  std::mutex giving_;
  std::list<std::vector<Update>> ready_;  // None is empty, or has a name twice.
  std::exception_ptr failure_;            // Of the whole region or process. It is given after `ready_`.
  std::optional<Beacon> beacon_;
  std::unique_ptr<Activity> background_;

  std::atomic<bool> has_background_ = false, closing_ = false;
};

}  // namespace fablock::detail
