// Offers the benchmark's load to another system, on one machine or in parts, and reports as fablock-bench
// does.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "check/histogram.hpp"
#include "load/plan.hpp"

namespace fablock::bench::service {

// Like fablock's workers, a busy peer wakes once for several rows.
inline constexpr Duration kTick = std::chrono::microseconds(250);
inline bool is_busy(const Settings& settings) { return settings.rate / settings.peers > 2000; }

// What one peer saw, or several. Times count from the start of the load.
struct Outcome {
  void add_row(const Plan& plan, Duration intended, Duration ended, bool committed);

  Histogram commit;
  Histogram first_second;
  std::uint64_t missed = 0;  // In the timed part, as are the times in `commit`.
  std::uint64_t acknowledged = 0;
  std::uint64_t grants = 0;
  std::uint64_t verified = 0;
  std::uint64_t violations = 0;
  std::vector<std::uint64_t> rows;  // Acknowledged, by column, if the service wants them for check_all().
  Duration last{};
};

struct Options {
  Settings settings{.seconds = 5};
  std::vector<std::string> shards;
  std::string password;
};

class Sender {
 public:
  virtual ~Sender() = default;

  virtual void run(Time start) = 0;
  // Once every peer of the run has done that.
  virtual Outcome check() = 0;
};

// The parts meet and report through the system itself.
class Service {
 public:
  virtual ~Service() = default;

  virtual std::unique_ptr<Sender> connect(std::uint32_t peer) = 0;
  // A list that all parts share. post() gives its new length.
  virtual std::uint64_t post(const std::string& message) = 0;
  virtual std::uint64_t posted() = 0;
  virtual std::string read(std::uint64_t index) = 0;
  // Makes the checks that need every peer's outcome.
  virtual void check_all(Outcome& /*all*/) {}
};

using Connect = std::function<std::unique_ptr<Service>(const Plan&, const Options&)>;

// Adds the common flags, parses, runs, prints and gives the exit status.
int main(CLI::App& app, int count, char** arguments, const Connect& connect);

}  // namespace fablock::bench::service
