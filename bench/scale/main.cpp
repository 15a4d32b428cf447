// What one peer pays for size: to make and open many domains, and to read a long column.
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "fablock/column.hpp"
#include "load/row.hpp"
#include "run/machine.hpp"
#include "shared_array.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::bench {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::ordered_json;

double seconds_of(const std::function<void()>& work) {
  const Time began = Clock::now();
  work();
  return std::chrono::duration<double>(Clock::now() - began).count();
}

// The maker is a process of its own, so that the opener's memory is only its own.
Json many_domains(const std::string& region, std::uint32_t count) {
  std::vector<std::string> names;
  for (std::uint32_t domain = 0; domain < count; ++domain)
    names.push_back("column/" + std::to_string(domain));
  const SharedArray<double> creating(1);
  const pid_t maker = fork();
  if (maker < 0) detail::fail_errno("fork");
  if (maker == 0) {
    const Result<> made = detail::attempt([&] {
      const Table table = Table::open(region).value();
      std::vector<Domain> domains;
      creating[0] = seconds_of([&] { domains = table.domains(names, 4096).value(); });
    });
    if (!made) fmt::print(stderr, "{}\n", made.error().what());
    _exit(made ? 0 : 1);
  }
  int status = 0;
  if (waitpid(maker, &status, 0) < 0 || status != 0)
    detail::fail(Errc::system, "the domains could not be made");

  const std::uint64_t before = own_private_bytes();
  const Table table = Table::open(region).value();
  std::vector<Domain> domains;
  const double opening = seconds_of([&] { domains = table.domains(names, 4096).value(); });
  const auto megabytes = static_cast<double>(own_private_bytes() - before) / 1e6;
  for (std::uint32_t domain = 0; domain < count; ++domain) {
    if (domains[domain].name() != names[domain])
      detail::fail(Errc::corrupt, "a handle is not ", names[domain], "'s");
  }
  return {{"create_s", creating[0]}, {"open_s", opening}, {"private_mb", megabytes}};
}

// Only the reads are timed. The rows are compared between them.
Json long_column(const std::string& region, std::size_t row_bytes, std::size_t total_bytes,
                 std::uint64_t seed) {
  constexpr std::size_t kBytesAtOnce = 1 << 20;
  const std::size_t count = std::max<std::size_t>(total_bytes / row_bytes, 1);
  const Table table = Table::open(region).value();
  const Column column(table.domain("rows", (count + 1) * Column::footprint(row_bytes)).value());
  std::vector<std::byte> row;
  {
    Guard guard = column.domain().lock().value();
    for (std::size_t number = 0; number < count; ++number) {
      make_row(seed << 32 | number, row_bytes, row);
      append(guard, row).value();
    }
  }
  double seconds = 0;
  Rows rows;
  for (std::size_t number = 0; number < count;) {
    seconds +=
        seconds_of([&] { rows = column.read({.from = rows.next, .max_bytes = kBytesAtOnce}).value(); });
    if (rows.rows.empty()) detail::fail(Errc::corrupt, "the column ends after ", number, " of its rows");
    for (std::size_t place = 0; place < rows.rows.size(); ++place, ++number) {
      make_row(seed << 32 | number, row_bytes, row);
      if (!std::ranges::equal(row, rows[place])) detail::fail(Errc::corrupt, "row ", number, " is wrong");
    }
  }
  return {{"rows_verified", count},
          {"read_gb_per_s", static_cast<double>(count * row_bytes) / seconds / 1e9}};
}

int run(int count, char** arguments) {
  CLI::App app("Times one peer on many domains or a long column, on the direct back end, and prints JSON",
               "fablock-scale");
  std::uint32_t domains = 0;
  std::size_t row_bytes = 0;
  std::size_t megabytes = 256;
  std::uint64_t seed = 1;
  std::string directory = "/dev/shm";
  CLI::App* job = app.add_option_group("Job")->require_option(1);
  job->add_option("--domains", domains, "Make so many, and open them")->check(CLI::Range(1U, kMaxDomains));
  job->add_option("--bytes", row_bytes, "Read rows of this size")
      ->check(CLI::Range(std::size_t{1}, kMaxRowBytes));
  app.add_option("--megabytes", megabytes, "Of those rows")
      ->capture_default_str()
      ->check(CLI::Range(1, 1 << 14));
  app.add_option("--seed", seed, "Fixes their contents")->capture_default_str();
  app.add_option("--directory", directory, "For the region")
      ->capture_default_str()
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, count, arguments);

  const test::TemporaryFolder folder(directory);
  const std::string region = folder.file("region");
  Table::format(region, {.domains = std::max(domains, 1U), .backend = Backend::direct}).value();
  const Json report =
      domains != 0 ? many_domains(region, domains) : long_column(region, row_bytes, megabytes << 20, seed);
  fmt::print("{}\n", report.dump());
  return 0;
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) {
  try {
    return fablock::bench::run(count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "fablock-scale: {}\n", error.what());
    return 2;
  }
}
