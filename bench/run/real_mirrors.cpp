#include "run/real_mirrors.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "cli/column_hints.hpp"
#include "run/server_meter.hpp"
#include "server/mirror/status.hpp"
#include "wire/url.hpp"

namespace fablock::bench {
namespace {

namespace mirror = detail::server::mirror;
using Clock = std::chrono::steady_clock;

constexpr Duration kReportEvery = std::chrono::milliseconds(50);

void copy_sparse(const std::string& from, const std::string& to) {
  const detail::Descriptor source(open(from.c_str(), O_RDONLY | O_CLOEXEC));
  const detail::Descriptor copy(open(to.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (source.get() < 0 || copy.get() < 0 || ftruncate(copy.get(), lseek(source.get(), 0, SEEK_END)) != 0) {
    detail::fail_errno("cannot copy " + from);
  }
  for (off_t at = 0; (at = lseek(source.get(), at, SEEK_DATA)) >= 0;) {
    const off_t end = lseek(source.get(), at, SEEK_HOLE);
    for (off_t into = at; at < end;) {
      if (copy_file_range(source.get(), &at, copy.get(), &into, end - at, 0) <= 0)
        detail::fail_errno("cannot copy " + from);
    }
  }
}

}  // namespace

RealMirrors::RealMirrors(Board& board, const Cores& cores, std::string region, const RealStewards& stewards)
    : board_(board),
      cores_(cores),
      region_(std::move(region)),
      stewards_(stewards),
      ports_(board.settings.stripes),
      servers_(std::size_t{board.settings.stripes} * mirror::kMirrors),
      health_(servers_.size()) {
  for (std::uint32_t number = 0; number < servers_.size(); ++number) start(number, nullptr);
}

void RealMirrors::tend() {
  for (std::uint32_t number = 0; number < servers_.size(); ++number) {
    Server& server = servers_[number];
    if (server.fault == nullptr || Clock::now() < server.back_at) continue;
    const ServerFault* const fault = std::exchange(server.fault, nullptr);
    fault->kills ? start(number, fault) : void(kill(server.id, SIGCONT));
  }
}

std::optional<std::uint32_t> RealMirrors::leader_if_whole(std::uint32_t stripe) {
  const auto reported = health_.subspan(std::size_t{stripe} * mirror::kMirrors, mirror::kMirrors);
  const std::vector<Health> three(reported.begin(), reported.end());
  const auto count = [&](Health wanted) { return std::ranges::count(three, wanted); };
  if (count(Health::unfit) != 0 || count(Health::leader) != 1) return std::nullopt;
  return std::ranges::find(three, Health::leader) - three.begin();
}

void RealMirrors::strike(std::uint32_t stripe, std::uint32_t mirror, const ServerFault& fault) {
  const std::uint32_t number = stripe * mirror::kMirrors + mirror;
  Server& server = servers_[number];
  if (fault.kills) {
    kill_and_reap(std::exchange(server.id, 0));
    stewards_.set_lead(stripe, mirror, 0);
  } else {
    kill(server.id, SIGSTOP);
    waitpid(server.id, nullptr, WUNTRACED);
  }
  health_[number] = Health::unfit;
  server.fault = &fault;
  server.back_at = Clock::now() + kServerAway;
}

void RealMirrors::start(std::uint32_t number, const ServerFault* after) {
  servers_[number].id = start_child(board_, [&] {
    become_server(board_, cores_);
    const std::string file = detail::text(region_, ".", number);
    prepare_file(file, after);
    serve(number, file);
  });
}

void RealMirrors::prepare_file(const std::string& file, const ServerFault* after) const {
  const std::string old = file + ".old";
  if (after == nullptr) return copy_sparse(region_, file);
  switch (after->disk) {
    case ServerFault::Disk::kept:
      return copy_sparse(file, old);
    case ServerFault::Disk::old:
      return copy_sparse(std::filesystem::exists(old) ? old : region_, file);
    case ServerFault::Disk::empty:
      std::filesystem::remove(file);
  }
}

void RealMirrors::serve(std::uint32_t number, const std::string& file) const {
  const mirror::Place place{url(), number % mirror::kMirrors, number / mirror::kMirrors};
  detail::word::ServerOptions options{.region = file,
                                      .listen = {},
                                      .memory = !board_.settings.durable,
                                      .has_steward = board_.settings.starts_stewards()};
  detail::add_column_hints(options);
  mirror::await_file(options, place, [] { return std::this_thread::sleep_for(kReportEvery), false; });
  const mirror::MirrorServers servers(options, place, [&](std::uint32_t stripe, std::uint64_t term) {
    stewards_.set_lead(stripe, place.mirror, term);
  });
  const std::string address = detail::word::parse_url(url())[*place.stripe][place.mirror];
  const detail::word::Secret secret = detail::word::read_secret({});
  for (;; std::this_thread::sleep_for(kReportEvery)) {
    const auto status =
        detail::attempt([&] { return mirror::Status::ask(address, secret, std::chrono::seconds(1)); });
    health_[number] = !status || status->numbers.whole == 0 ? Health::unfit
                      : status->numbers.serving != 0        ? Health::leader
                                                            : Health::follower;
  }
}

}  // namespace fablock::bench
