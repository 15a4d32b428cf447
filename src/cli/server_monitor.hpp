// What `serve --metrics` adds to a server: a page for Prometheus, and a line in the log for what is slow.
// journal/metrics.md has the reasons.
#pragma once

#include <thread>

#include "cli/http_page.hpp"
#include "inspect/steward_watch.hpp"
#include "server/times.hpp"
#include "wire/secret.hpp"

namespace fablock::cli {

class ServerMonitor {
 public:
  using Report = std::function<void(const std::string&)>;

  // It listens at once, so that a bad address stops the server before that has touched its file.
  ServerMonitor(const std::string& listen, std::string region, bool mirrored, Report report);

  const std::shared_ptr<detail::server::ServerTimes>& times() const { return times_; }
  std::string url() const { return page_.url(); }
  // Once the servers run. With no URL it looks at no steward.
  void start(const std::optional<std::string>& url, const detail::word::Secret& secret);
  // It does not wait. The destructor does.
  void ask_to_stop() { watcher_.request_stop(); }

 private:
  // What is kept of a stripe from one look to the next.
  struct Stripe {
    std::optional<inspect::StewardSight> steward;
    // The steward's own counts start again in each term. These go on.
    detail::StewardDelays delays;
    std::uint64_t rows = 0;
    std::map<std::string, detail::Time> logged_at;
  };

  void watch(const std::stop_token& stop, std::optional<inspect::StewardWatch>& stewards);
  void note_steward(Stripe& stripe, std::optional<inspect::StewardSight> sight);
  bool may_log(Stripe& stripe, const std::string& subject);
  void log_slow_server(std::uint32_t number, Stripe& stripe, detail::server::StripeTimes& times);
  void log_slow_column(std::uint32_t number, Stripe& stripe, inspect::StewardWatch& stewards);
  std::string text();

  const std::string region_;
  const bool mirrored_;
  const Report report_;
  const std::shared_ptr<detail::server::ServerTimes> times_ = std::make_shared<detail::server::ServerTimes>();
  std::mutex mutex_;  // Only the watcher changes `stripes_`, so it reads without this.
  std::map<std::uint32_t, Stripe> stripes_;
  HttpPage page_;
  std::jthread watcher_;
};

}  // namespace fablock::cli
