// What a tool asks of a machine. A machine is one `fablock serve` process, with one file and one address, and
// holds a changing set of mirrors, of which no two are of one stripe. docs/wire-format.md gives the messages.
//
// Every call but list() needs a full key, and each may be repeated. They fail with Errc::unavailable if the
// machine does not answer, and otherwise with Errc::refused.
#pragma once

#include "server/machine/atlas.hpp"

namespace fablock::detail::server::machine {

// One mirror that a machine holds.
struct Holding {
  std::uint32_t stripe = 0;
  Number mirror = 0;
  bool listens = false;                // It has no vote, and the mirror of that number is still elsewhere.
  Number preferred = mirror::kNobody;  // The stripe's preferred leader. kNobody leaves that to the default.

  static Holding take(word::Reader& reader);
  void put(Bytes& message) const;
  bool operator==(const Holding&) const = default;
};

Addresses take_three(word::Reader& reader);
void put_three(Bytes& message, const Addresses& addresses);

struct Listing {
  struct Entry {
    Holding holding;
    mirror::Status status;             // Its role, its position, and from a leader the lags.
    std::uint64_t stored_bytes = 0;    // As last measured.
    std::uint64_t bytes_a_second = 0;  // Of entries that it has logged in about the last 5 s.
  };

  std::string address;  // The machine's own, as the others spell it.
  Label label;          // The region's id and shape.
  std::uint64_t table_id = 0;
  std::uint64_t free_bytes = 0;  // On the file's disk.
  std::vector<Entry> mirrors;    // In the order of their stripes.
  Atlas atlas;

  static Listing from(View answer);
  Bytes answer() const;
  // Null if it holds none of that stripe.
  const Entry* find(std::uint32_t stripe) const;
};

// After Verb::machine, and before the region's id.
enum class Call : std::uint8_t { list = word::kListMirrors, start, promote, drop, prefer, forget, tell };

class RemoteMachine {
 public:
  // Measuring reads the file's map of holes, which takes long if a stripe is large.
  enum class Measure : bool { no, yes };

  // Every change is refused unless the machine has that region.
  RemoteMachine(std::string address, word::Secret secret, std::uint64_t region = 0)
      : address_(std::move(address)), secret_(std::move(secret)), region_(region) {}

  Listing list(Duration patience = std::chrono::seconds(1), Measure measure = Measure::yes) const;

  // Starts a listener with no data, and has it start again after a restart. `addresses` are where the
  // stripe's mirrors are now. It changes nothing if the machine holds that mirror or its listener already,
  // and is refused if it holds another of the stripe.
  void start(const Holding& holding, const Addresses& addresses) const;
  // As Mirror::promote().
  void promote(std::uint32_t stripe) const;
  // Stops a listener, or a mirror that `heir` has replaced, for good, and erases its data. It is refused for
  // any other. A machine does the same by itself once it hears that a listener has taken a mirror's place.
  void drop(std::uint32_t stripe, const mirror::Start& heir) const;
  // Each of the stripe's three machines must be told, and remembers it.
  void prefer(std::uint32_t stripe, Number leader) const;
  // Takes a machine off the list, as soon as it has no mirrors. The others hear of it from this one.
  void forget(const std::string& machine) const;
  // For another machine. It gives the two atlases, merged.
  Atlas tell(const Atlas& atlas) const;

 private:
  Bytes request(Call call) const { return word::message(word::Verb::machine, call, region_); }
  Bytes ask(const Bytes& request, Duration patience = std::chrono::seconds(10)) const;

  std::string address_;
  word::Secret secret_;
  std::uint64_t region_;
};

}  // namespace fablock::detail::server::machine
