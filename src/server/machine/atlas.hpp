// What a machine knows of its cluster. It is all hints, on which only speed rests: a client checks the region
// and the position of whatever it finds, and the mirrors of a stripe decide among themselves who they are.
// A machine lets go of a mirror on a hint only if the mirror takes no part, and agrees that it is replaced.
//
// Atlases merge in any order, so machines simply tell each other of every change.
#pragma once

#include <map>

#include "server/mirror/links.hpp"
#include "server/mirror/status.hpp"
#include "wire/url.hpp"

namespace fablock::detail::server::machine {

using mirror::Addresses;
using mirror::Number;

// As mirror::Start::place.
std::uint64_t place_of(const std::string& address);

// Where one mirror was last known to be.
struct Whereabouts {
  std::string address;
  std::uint64_t era = 0;    // As mirror::era_of(). Of two hints, that with the later era and moves is newer.
  std::uint32_t moves = 0;  // As mirror::Start::moves.
  bool placed = false;      // It came there as a listener, and by no command line.

  // True if that has changed the address or `placed`.
  bool merge(const Whereabouts& other);
  bool operator==(const Whereabouts&) const = default;
};

struct Atlas {
  std::vector<std::array<Whereabouts, mirror::kMirrors>> stripes;
  // For machines that may have no mirror. A count is odd while its machine belongs to the cluster.
  std::map<std::string, std::uint32_t> comings_and_goings{};

  static Atlas take(word::Reader& reader);
  void put(Bytes& message) const;

  Addresses addresses(std::uint32_t stripe) const;
  word::StripeAddresses all_addresses() const;
  // Every address that has a mirror, or has joined and not been drained. They are sorted.
  std::vector<std::string> machines() const;
  // The same, with those that have been drained.
  std::vector<std::string> machines_ever() const;
  // Whether it has anything that the command lines do not.
  bool has_grown() const;

  // Each is true if it has changed something that the other machines should hear of.
  bool merge(const Atlas& other);
  // From a mirror that takes part in its stripe.
  bool merge(const mirror::Status& status);
  bool set_member(const std::string& machine, bool belongs);
};

}  // namespace fablock::detail::server::machine
