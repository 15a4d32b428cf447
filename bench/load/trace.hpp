// The CSV format of recorded traffic. docs/benchmark.md describes it.
#pragma once

#include <optional>
#include <string_view>

#include "settings.hpp"

namespace fablock::bench {

enum class Action : std::uint8_t { append, read, truncate };

// The calls of a mix are timed apart, by these kinds.
enum class Kind : std::uint8_t { lock, truncate, append, large, joint, create, plain };
inline constexpr std::array<const char*, 6> kKindsOfAMix{"lock",  "truncate", "append",
                                                         "large", "joint",    "create"};

struct Request {
  Duration at{};  // The intended start.
  std::uint32_t peer = 0;
  Action action = Action::append;
  Kind kind = Kind::plain;
  std::uint32_t first_domain = 0;  // With `domain_count`, a range of Trace::domain_lists.
  std::uint32_t domain_count = 1;
  std::uint32_t bytes = 0;
  Duration hold{};

  bool appends() const { return action == Action::append; }
  bool operator==(const Request&) const = default;
};

struct TimedFault {
  Duration at{};
  std::uint32_t peer = 0;
  Fault fault = Fault::kill;
  Duration length{};  // Of a pause.

  bool operator==(const TimedFault&) const = default;
};

struct Trace {
  std::vector<std::string> names;           // A domain's number is its place here.
  std::vector<std::uint32_t> domain_lists;  // The requests' domains, end to end.
  std::vector<Request> requests;
  std::vector<TimedFault> faults;
  std::uint32_t peers = 0;  // One more than the highest peer named.
  Duration length{};

  bool operator==(const Trace&) const = default;
};

// Both fail with Errc::invalid_argument, naming the line and the cause.
Trace parse_trace(std::string_view text, std::uint32_t most_peers = kMaxPeers);
Trace read_trace(const std::string& path, std::uint32_t most_peers = kMaxPeers);

}  // namespace fablock::bench
