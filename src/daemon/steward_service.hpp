// The work of a steward's own process. It keeps a region open, through restores, formats and outages, and
// stands by for each of its offices. It never changes a region's format, but waits for a peer to do that.
#pragma once

#include <mutex>
#include <optional>

#include "daemon/network_with_door.hpp"
#include "platform/signal.hpp"
#include "steward/standby.hpp"
#include "wire/secret.hpp"

namespace fablock::detail {

struct StewardServiceOptions {
  std::string region;
  OpenOptions open{};
  word::Secret secret{};
  std::optional<std::uint32_t> stripe{};  // Or all of them.
  // The address of that stripe's server on this machine. If there is one, it works only while that leads.
  std::string beside{};
  std::optional<int> door{};  // To that server, as in server/io/steward_door.hpp. Without it, it uses TCP.
  // For one beside a mirror, since the others may have moved, and left their addresses to another region. The
  // first gives the id of that mirror's region, and the second that region's URL as it is now.
  std::function<std::uint64_t()> servers_region{};
  std::function<std::string()> servers_url{};
  // Hears what an operator should know. Any thread may call it.
  std::function<void(const std::string&)> report = [](const std::string&) {};
};

// It works on threads of its own. Thread-safe.
class StewardService {
 public:
  static constexpr std::uint64_t kNotLeading = 0, kAlwaysLeading = ~std::uint64_t{0};

  explicit StewardService(StewardServiceOptions options);
  StewardService(const StewardService&) = delete;
  // It may wait for a server that is out of reach. A process that is about to exit need only call stop().
  ~StewardService();

  // Fails as opening the region does, or if it has no such stripe.
  static void check(const StewardServiceOptions& options);

  // The term of the mirrors in which the server beside it leads.
  void set_lead(std::uint64_t term);
  // Returns once it has left every office and closed the region, or at the deadline. It waits only briefly
  // for the closing.
  void stop(Time deadline);

 private:
  struct OpenRegion;

  void keep();
  void work_on(const OpenRegion& region);
  void work_on_stripe(const OpenRegion& region, std::uint32_t stripe, std::uint64_t lead,
                      const std::stop_token& stop);
  void work_on_office(const OpenRegion& region, const OfficeMap& map, std::uint64_t lead,
                      const std::stop_token& stop);
  void note_failure_of(const std::function<void()>& body);
  std::optional<Error> take_failure();
  void await(const std::function<bool()>& condition, Time deadline = kNever);

  const StewardServiceOptions options_;
  Platform& platform_;
  NetworkWithDoor network_;
  std::atomic<std::uint64_t> lead_;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> ended_ = false;
  std::atomic<unsigned> serving_ = 0;  // The offices that it holds, or is taking.
  std::mutex mutex_;
  std::optional<Error> failure_;
  Signal changed_{platform_};
  std::unique_ptr<Activity> keeper_;
};

}  // namespace fablock::detail
