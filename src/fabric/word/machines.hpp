// What the answers to trunks' hellos have shown of the servers' addresses. Only speed rests on it, since a
// server closes a lane that has come to it by a wrong guess. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string>

#include "platform/platform.hpp"

namespace fablock::detail::word {

class Machines {
 public:
  // The address that stands for all of those on which the same process listens.
  std::string first_address(const std::string& address) const;
  // `ports` are as Trunk::ports().
  void note_ports(const std::string& address, std::span<const std::uint16_t> ports);
  // A trunk to it has broken, and whatever comes back may be laid out otherwise.
  void forget(const std::string& address);

  void note_refusal(const std::string& address, Time now);
  // False for a while after a refusal, and then the server may have been upgraded.
  bool takes_trunks(const std::string& address, Time now) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> first_addresses_;
  std::map<std::string, Time> refused_at_;
};

}  // namespace fablock::detail::word
