// For tests of stewards that are real processes.
#pragma once

#include <filesystem>
#include <fstream>

#include "fabric/locate.hpp"
#include "lock/office/candidacy.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "tests/support/child.hpp"

namespace fablock::test {

// The state and the parent of a process, or zeros once it has gone.
inline std::pair<char, pid_t> state_and_parent(const std::filesystem::path& folder) {
  std::string line;
  std::getline(std::ifstream(folder / "stat"), line);
  std::pair<char, pid_t> found{};
  std::istringstream(line.substr(line.rfind(')') + 1)) >> found.first >> found.second;
  return found.first == 'Z' || found.first == 'X' ? std::pair<char, pid_t>{} : found;
}

inline bool has_exited(pid_t process) { return state_and_parent(detail::text("/proc/", process)).first == 0; }

// Waits for the server to have a child other than that one.
inline pid_t steward_of(pid_t server, pid_t earlier = 0) {
  pid_t found = 0;
  const auto look = [&] {
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      found = std::atoi(entry.path().filename().c_str());
      if (found > 0 && found != earlier && state_and_parent(entry).second == server) return true;
    }
    return false;
  };
  if (!eventually(look)) detail::fail(Errc::timeout, "the server has started no steward");
  return found;
}

// The first office of stripe 0.
class OfficeUser {
 public:
  explicit OfficeUser(const std::string& region, const OpenOptions& options = {})
      : pool_(detail::open_pool(region, options)) {}

  detail::OfficeState state() { return candidacy_.watch().look_only(); }

  // Takes the office as a sender would, until a steward of that rank has it in a term other than `earlier`.
  detail::TermLine await_steward(detail::Rank rank, std::uint64_t earlier = 0) {
    std::unique_ptr<detail::Stewardship> held;
    detail::OfficeState now;
    const auto relieved = [&] {
      const Result<> looked = detail::attempt([&] {
        if (now = state(); now.closed()) held = candidacy_.try_take();
      });
      return looked && now.held && now.term.rank == rank && now.term.id != earlier;
    };
    if (!eventually(relieved)) detail::fail(Errc::timeout, "no steward has taken the office");
    return now.term;
  }

 private:
  const std::shared_ptr<detail::Pool> pool_;
  const std::unique_ptr<detail::Fabric> observer_ = pool_->observe();
  detail::OfficeSpaces spaces_{detail::read_layout(*observer_, pool_->spec())};
  detail::Candidacy candidacy_{detail::system_platform(), *pool_, *observer_,
                               detail::offices_on(spaces_, *observer_, pool_->costs(), 0).at(0),
                               detail::Rank::sender};
};

}  // namespace fablock::test
