// A cluster's machines and stripes, as the machines last described them.
#pragma once

#include "server/machine/survey.hpp"

namespace fablock::cli {

namespace machine = detail::server::machine;
namespace mirror = detail::server::mirror;

class ClusterView {
 public:
  using Entry = machine::Listing::Entry;
  struct Held {
    std::string machine;
    const Entry* entry;
  };

  // It asks a few times before it takes a machine for silent.
  ClusterView(const std::string& url, detail::word::Secret secret);

  // Asks again, but not the machines that give_up_on() has named. The sizes are measured only if that is
  // wanted.
  void refresh(machine::RemoteMachine::Measure measure);
  void give_up_on(const std::string& machine) { given_up_.emplace(machine, survey_.machines.at(machine)); }
  machine::RemoteMachine call(const std::string& machine) const {
    return {machine, secret_, survey_.label.id};
  }

  std::uint32_t stripes() const { return survey_.label.spec.stripes; }
  const machine::Atlas& atlas() const { return survey_.atlas; }
  // A machine that has a port for each stripe goes by its first address.
  std::string machine_at(const std::string& address) const;
  const std::map<std::string, Result<machine::Listing>>& machines() const { return machines_; }
  // Null unless that machine answers.
  const machine::Listing* listing(const std::string& machine) const;

  std::string machine_of(std::uint32_t stripe, mirror::Number number) const;
  // Null unless the machine where that mirror belongs answers, and has it or its listener.
  const Entry* find(std::uint32_t stripe, mirror::Number number) const;
  bool is_whole(std::uint32_t stripe, mirror::Number number) const;
  // kNobody if none serves.
  mirror::Number leader(std::uint32_t stripe) const;
  // The listeners of a stripe and the mirrors that it has replaced, wherever they are.
  std::vector<Held> extras(std::uint32_t stripe) const;
  // The latest start of that mirror that any of the three knows.
  mirror::Start start_of(std::uint32_t stripe, mirror::Number number) const;
  // The largest that a mirror of the stripe gives.
  std::uint64_t most(std::uint32_t stripe, std::uint64_t Entry::*count) const;
  // Why that mirror is not whole.
  std::string trouble(std::uint32_t stripe, mirror::Number number) const;

 private:
  void ask(const std::string& url, machine::RemoteMachine::Measure measure);

  const detail::word::Secret secret_;
  machine::Survey survey_;
  machine::Listings given_up_, machines_;
  std::map<std::string, std::string> aliases_;
};

inline bool listens(const ClusterView::Entry& entry) {
  return entry.status.numbers.report.standing == mirror::Standing::listening;
}

}  // namespace fablock::cli
