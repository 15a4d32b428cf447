#include "cli/stopped_server.hpp"

#include <algorithm>

#include "platform/system.hpp"
#include "server/io/original_file.hpp"

namespace fablock::cli {

using namespace detail;

std::optional<std::vector<OldJob>> jobs_of_stopped_server(const std::string& file) {
  std::optional<std::vector<OldJob>> jobs;
  std::ignore = attempt([&] {
    server::read_if_original(file, [&](Fabric& table, const PoolSpec& spec) {
      jobs.emplace();
      jobs = read_old_jobs(system_platform(), table, spec);
    });
  });
  if (jobs && std::ranges::any_of(*jobs, [](const OldJob& job) { return job.name.includes_this_process(); }))
    refuse_own_job();
  return jobs;
}

}  // namespace fablock::cli
