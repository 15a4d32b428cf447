// The direct back end's control plane, in the fabric memory itself.
//
// Every line has one host that writes it. A host's caches are coherent, so its processes may use atomics on
// its own lines. Each host has a row of revocations, and a seat's state is the greatest in any row.
#pragma once

#include <optional>
#include <vector>

#include "fabric/direct/open_stores.hpp"
#include "fabric/direct/process.hpp"
#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

using Host = std::uint32_t;
inline constexpr Host kMaxHosts = 64;

// Fails with Errc::invalid_argument, naming the fault, unless these hosts can share the spec's seats.
void check_hosts(const PoolSpec& spec, const std::vector<std::string>& hosts);

// The process that last attached to a seat.
struct Attacher {
  Life life = 0;
  bool detached = false;
  ProcessName process;
};

// A host's sign of life, which gives away a second machine or container under the same name.
struct Pulse {
  std::uint32_t boot = 0;
  std::uint32_t count = 0;

  bool operator==(const Pulse&) const = default;
};

class HostBoard {
 public:
  enum class Stage : std::uint8_t { requested, completed };
  // A read that skips damaged words may give too low a life.
  enum class Damage : std::uint8_t { fails, is_skipped };

  static void format(const PoolFile& file, const std::vector<std::string>& hosts);
  // `host` is as in OpenOptions.
  HostBoard(const PoolFile& file, const std::string& host);

  // Empty if this process is on none of the region's hosts. Then it can only read.
  std::optional<Host> here() const { return here_; }
  Host require_here() const;
  const std::string& name(Host host) const { return names_[host]; }
  // As they were given to format().
  std::vector<std::string> named_hosts() const;
  Host owner(Seat seat) const;
  // The first of its seats, and one past the last.
  std::pair<Seat, Seat> seats_of(Host host) const;

  // A file's hosts share their caches. So its format, which is on no host in particular, writes the row that
  // the seat's own process looks at before every store.
  bool speaks_for_owner(const Revocation& revocation) const;
  void post(Stage stage, Seat seat, const Revocation& revocation) const;
  void read(Stage stage, Seat first, std::span<Revocation> into, Damage damage = Damage::fails) const;
  Revocation read(Stage stage, Seat seat, Damage damage = Damage::fails) const;
  // The word in this host's row, if it is damaged.
  std::optional<std::uint64_t> damage_here(Stage stage, Seat seat) const;
  // False if the word has changed since.
  bool replace_damage(Stage stage, Seat seat, std::uint64_t found, const Revocation& revocation) const;
  // Whether this host has heard the request, or its word is damaged. It costs no trip to the memory.
  bool closed_here(Seat seat, Life life) const;
  // The word that closed_here() goes by.
  const RevocationWord& request_here(Seat seat) const { return row(owner(seat), Stage::requested)[seat]; }

  Attacher occupant(Seat seat) const;
  // For the holder of the seat's latch.
  void occupy(Seat seat, Life life, const ProcessName& process) const;
  void detach(Seat seat, Life life) const;
  OpenStores& open_stores(Seat seat) const { return open_stores_[seat]; }

  // Of this host.
  Pulse pulse() const;
  void beat_pulse() const;

  // Among the words that are not damaged.
  Life highest_life() const;
  // Each only while no life is attached.
  void add_checks() const;
  void reset(const Revocation& revocation) const;

 private:
  using Word = RevocationWord;
  struct Roll;
  struct AttachmentLine;
  struct alignas(kLineBytes) PulseLine {
    std::atomic<Pulse> pulse;
  };

  std::span<Word> row(Host host, Stage stage) const;
  void advance(Word& word, const Revocation& revocation) const;
  bool is_replaced() const;
  bool is_damaged(std::uint64_t word) const;

  const PoolFile& file_;
  const Roll& roll_;
  std::vector<std::string> names_;
  std::string own_name_;
  std::optional<Host> here_;
  std::span<AttachmentLine> occupants_;
  std::size_t row_words_;
  std::span<Word> rows_;
  std::span<OpenStores> open_stores_;
  std::span<PulseLine> pulses_;
};

}  // namespace fablock::detail
