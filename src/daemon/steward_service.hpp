// The work of a steward's own process. It keeps a region open, through restores, formats and outages, and
// stands by for each of its offices. It never changes a region's format, but waits for a peer to do that.
#pragma once

#include <mutex>
#include <optional>

#include "daemon/network_with_door.hpp"
#include "daemon/platform_with_own_tasks.hpp"
#include "platform/signal.hpp"
#include "platform/threads.hpp"
#include "steward/standby.hpp"
#include "wire/messages.hpp"
#include "wire/secret.hpp"

namespace fablock::detail {

struct StewardServiceOptions {
  std::string region;
  OpenOptions open{};
  word::Secret secret{};
  std::optional<std::uint32_t> stripe{};  // Or all of them.
  // The address of the server on this machine, or its address for each stripe. If there is one, the steward
  // works only on the stripes that the server leads.
  std::vector<std::string> beside{};
  std::optional<int> door{};  // To that server, as in server/io/steward_door.hpp. Without it, it uses TCP.
  // For one beside a mirror, since the others may have moved, and left their addresses to another region. The
  // first gives the id of that mirror's region, and the second that region's URL as it is now.
  std::function<std::uint64_t()> servers_region{};
  std::function<std::string()> servers_url{};
  // Hears what an operator should know. Any thread may call it.
  std::function<void(const std::string&)> report = [](const std::string&) {};
};

// It works on threads of its own. The offices that it serves beside a server all share one of them, and one
// opening of the region. Thread-safe.
class StewardService {
 public:
  static constexpr std::uint64_t kNotLeading = 0, kAlwaysLeading = ~std::uint64_t{0};

  explicit StewardService(StewardServiceOptions options);
  StewardService(const StewardService&) = delete;
  // It may wait for a server that is out of reach. A process that is about to exit need only call stop().
  ~StewardService();

  // Fails as opening the region does, or if it has no such stripe.
  static void check(const StewardServiceOptions& options);

  // The term of the mirrors in which the server beside it leads that stripe.
  void set_lead(std::uint32_t stripe, std::uint64_t term);
  // Returns once it has left every office and closed the region, or at the deadline. It waits only briefly
  // for the closing.
  void stop(Time deadline);

 private:
  struct OpenRegion;

  using Region = std::shared_ptr<const OpenRegion>;

  // The work on one stripe, for one lead and one opening of the region.
  struct Worker {
    const Region region;
    const std::uint32_t stripe;
    const std::uint64_t lead;
    std::stop_source stop{};
    std::optional<Error> failure{};  // Under the mutex.
    std::atomic<bool> has_ended = false;
    std::unique_ptr<Activity> activity{};
  };

  void keep();
  void keep_workers(const Region& region);
  void start_worker(const Region& region, std::uint32_t stripe);
  void work_on_stripe(Worker& worker);
  void work_on_office(const Worker& worker, const OfficeMap& map);
  std::unique_ptr<Activity> start(const OpenRegion& region, std::string_view name,
                                  std::function<void()> body);
  void note_failure_of(Worker& worker, const std::function<void()>& body);
  void await(const std::function<bool()>& condition, Time deadline = kNever);

  const StewardServiceOptions options_;
  PlatformWithOwnTasks platform_;
  NetworkWithDoor network_;
  std::array<std::atomic<std::uint64_t>, word::kMaxStripes> leads_{};
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> ended_ = false;
  std::atomic<unsigned> serving_ = 0;  // The offices that it holds, or is taking.
  MachineStewards machine_{usable_cores()};
  std::mutex mutex_;
  // Only the keeper changes these, and under the mutex. The region is opened afresh for one that has failed,
  // and the others go on as they are.
  std::array<std::unique_ptr<Worker>, word::kMaxStripes> workers_;
  Signal changed_{platform_};
  std::unique_ptr<Activity> keeper_;
};

}  // namespace fablock::detail
