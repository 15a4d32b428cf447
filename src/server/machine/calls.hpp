// What a tool asks of a machine. A machine is one `fablock serve` process, with one file and one address, and
// holds a changing set of mirrors, of which no two are of one stripe. docs/wire-format.md gives the messages.
//
// Every call but list() needs a full key. Each returns once its effect is on the machine's disk, so that it
// outlasts a restart, and each may be repeated. They fail with Errc::unavailable if the machine does not
// answer, and otherwise with Errc::refused.
#pragma once

#include <optional>

#include "server/mirror/links.hpp"
#include "server/mirror/status.hpp"

namespace fablock::detail::server::machine {

using mirror::Addresses;
using mirror::Number;

// One mirror that a machine holds.
struct Holding {
  std::uint32_t stripe = 0;
  Number mirror = 0;
  bool listens = false;                // It has no vote, and the mirror of that number is still elsewhere.
  Number preferred = mirror::kNobody;  // The stripe's preferred leader. kNobody leaves that to the default.

  bool operator==(const Holding&) const = default;
};

// Where one mirror was last known to be. It is a hint, on which only speed rests.
struct Whereabouts {
  std::string address;
  std::uint64_t era = 0;    // As mirror::era_of(). Of two hints, that with the later era and moves is newer.
  std::uint32_t moves = 0;  // As mirror::Start::moves.
  bool placed = false;      // A call put it there, and no command line.

  bool operator==(const Whereabouts&) const = default;
};

// What a machine knows of its cluster. Machines tell each other of every change.
struct Atlas {
  std::vector<std::array<Whereabouts, mirror::kMirrors>> stripes;
  std::vector<std::string> joined;   // The machines that were started with --join.
  std::vector<std::string> drained;  // Those that forget() has named, and that have not joined since.

  Addresses addresses(std::uint32_t stripe) const;
  // Every address that has a mirror, or has joined and not been drained. They are sorted.
  std::vector<std::string> machines() const;
};

struct Listing {
  struct Entry {
    Holding holding;
    mirror::Status status;             // Its role, its position, and from a leader the lags.
    std::uint64_t stored_bytes = 0;    // In the file, as measured some seconds ago.
    std::uint64_t bytes_a_second = 0;  // Of entries that it has lately logged.
  };

  std::string address;  // The machine's own, as the others spell it.
  Label label;          // The region's id and shape.
  std::uint64_t table_id = 0;
  std::uint64_t free_bytes = 0;  // On the file's disk.
  std::vector<Entry> mirrors;    // In the order of their stripes.
  std::vector<Holding> stopped;  // Those whose data has yet to be erased.
  Atlas atlas;
};

class RemoteMachine {
 public:
  // It refuses every change unless the machine has that region.
  RemoteMachine(std::string address, word::Secret secret, std::uint64_t region = 0)
      : address_(std::move(address)), secret_(std::move(secret)), region_(region) {}

  Listing list(Duration patience = std::chrono::seconds(1)) const;

  // Starts a mirror or a listener with no data. `addresses` are where the stripe's mirrors are now, and the
  // machine takes its own in place of that mirror's. It changes nothing if the machine holds that already, as
  // either kind, and is refused if it holds another mirror of the stripe. A mirror's start counts as a
  // move, which shuts the old one out.
  void start(const Holding& holding, const Addresses& addresses) const;
  // Makes the stripe's listener its mirror: it stops, and starts again on the same data, as with --moved.
  void promote(std::uint32_t stripe, const Addresses& addresses) const;
  // Hands over any lead, and stops the mirror or listener. Its data stays, and it does not start again, even
  // after a restart of the machine, unless resume() is called.
  void stop(std::uint32_t stripe) const;
  // Starts a stopped mirror again on its data, if that has not been erased.
  void resume(std::uint32_t stripe) const;
  // Gives back the disk space of a stripe that is not running here.
  void erase(std::uint32_t stripe) const;
  // Each of the stripe's three machines must be told.
  void prefer(std::uint32_t stripe, Number leader) const;
  // Takes a machine that has no mirrors off the list of machines. The others hear of it from this one.
  void forget(const std::string& machine) const;

 private:
  std::string address_;
  word::Secret secret_;
  std::uint64_t region_;
};

}  // namespace fablock::detail::server::machine
