// A mirrored cluster on loopback, each server a child process with a file of its own. Its own process must
// have one thread. The servers end with it.
#pragma once

#include "run/child.hpp"
#include "run/mirrors.hpp"
#include "run/real_stewards.hpp"
#include "server/mirror/servers.hpp"

namespace fablock::bench {

class RealMirrors final : public Mirrors {
 public:
  // `region` is a formatted file, which stays as it is.
  RealMirrors(Board& board, const Cores& cores, std::string region, const RealStewards& stewards);

  const std::string& url() const { return ports_.url(); }
  // Brings back the servers whose time has come.
  void tend();

  std::optional<std::uint32_t> leader_if_whole(std::uint32_t stripe) override;
  void strike(std::uint32_t stripe, std::uint32_t mirror, const ServerFault& fault) override;

 private:
  enum class Health : std::uint8_t { unfit, follower, leader };
  struct Server {
    pid_t id = 0;
    const ServerFault* fault = nullptr;
    Time back_at{};
  };

  void start(std::uint32_t number, const ServerFault* after);
  void prepare_file(const std::string& file, const ServerFault* after) const;
  [[noreturn]] void serve(std::uint32_t number, const std::string& file) const;

  Board& board_;
  const Cores& cores_;
  const std::string region_;
  const RealStewards& stewards_;
  const detail::server::mirror::LocalPorts ports_;
  // Both by stripe, then mirror.
  std::vector<Server> servers_;
  SharedArray<std::atomic<Health>> health_;
};

}  // namespace fablock::bench
