// The messages between a word server and its clients. docs/wire-format.md gives them byte by byte.
//
// A client's runs form a stream, which outlives its connections. After a break it sends again, in order,
// every request that was not answered. The server keeps these:
//
// W1. A stream's runs take effect in order, and so do a run's accesses.
// W2. A run is *recorded* if it has anything but plain reads. Those are numbered from 1, and the newest
//     number is part of the stripe's state. A number that was seen before writes nothing.
// W3. However often a run is sent, its pinned reads give the bytes of the first time. Plain reads are made
//     afresh, in order, and may see later writes.
// W4. Status::ok says that the run and all before it are durable, and that the life had access after them.
//
// A relaxed run has none of these promises, and no number. It takes effect whenever it arrives, at any server
// that believes that it leads.
#pragma once

#include "fabric/fabric.hpp"
#include "wire/bytes.hpp"

namespace fablock::detail::word {

inline constexpr std::uint32_t kWireVersion = 3;
// The newest format of a region that a client knows. Those of formats 2 and 3 say 0 and 1.
inline constexpr std::uint8_t kRegionFormat = 6;
inline constexpr std::uint32_t kMaxStripes = 64;
inline constexpr std::size_t kWordBytes = 8;
// The most that one run may read, and the most that its accesses may take up in a message.
inline constexpr std::size_t kMaxRunBytes = 256 * 1024;
inline constexpr std::size_t kMaxMessageBytes = kMaxRunBytes + 64;
inline constexpr std::uint64_t kMaxDiscardBytes = 64 << 20;  // In one run.
inline constexpr std::uint64_t kMaxRoomBytes = 4 << 20;      // In one question about room.
inline constexpr std::size_t kMaxUnansweredRuns = 64;        // Of one stream.
// While a server owes a connection a reply, it says Status::working about this often.
inline constexpr std::chrono::milliseconds kWorkingEvery{30};
// Status::working has this for its position if the client waits for a checkpoint, or for reads of the file,
// that have gone further meanwhile. Otherwise it has 0.
inline constexpr std::uint64_t kPacing = 1;

// A request's first byte. Each request gets one reply, in order.
enum class Verb : std::uint8_t {
  attach = 1,        // Attach -> Welcome
  run,               // RunHead, accesses -> the bytes of the reads, end to end
  revoke,            // Seat, Ended ->
  read_revocations,  // Seat first, Seat count -> an Ended for each, or an allowance for none
  begin_restore,     // std::uint64_t restore ->
  end_restore,       // ->
  next_written,      // AddressRange -> AddressRange
  // These need no attach. The mirrors define their fields.
  status,
  mirror,  // The connection is another mirror's from here on.
  // These need an attach.
  disk_use,     // -> DiskUse
  note,         // A request for the keeper of the restores' notes -> its answer, or nothing if there is none
  room,         // AddressRange -> pages, as std::uint32_t: an allowance, those on offer, and its new ones
  find_damage,  // The page to check first, as std::uint64_t -> the next or 0, and a text for each damage
  relaxed_run,  // Accesses, with the operations of a relaxed run -> the bytes of the reads, end to end
  // It needs no attach, and is for a whole machine. server/machine/calls.hpp has the rest.
  machine,
  bundle,  // The connection carries the links of many mirrors from here on. See server/io/bundle.hpp.
};

// Where the message after Verb::mirror has the number of its stripe.
inline constexpr std::size_t kStripeInReport = 9;
// After Verb::machine, this byte begins the only call that a reader may make.
inline constexpr std::uint8_t kListMirrors = 1;

// A reply's first byte. The stripe's position follows (8 bytes), and then the rest. A refusal or a redirect
// has the format number of the server's region in that place, if the client has come to the right stripe, or
// else 0.
enum class Status : std::uint8_t {
  ok,  // The answer.
  // A sentence. These three are final: they stand for every unanswered request, and the connection closes.
  revoked,
  refused,
  no_space,
  // A Redirect: this server cannot serve now, though it or another may. It stands for every unanswered
  // request too, and the connection closes, unless it answers an attach: then the client may attach again.
  redirect,
  // It answers no request. It may have a successor's address, which may be empty, and then the mirrors'.
  working,
};

enum class Role : std::uint8_t { peer = 1, observer, administrator, control };

// What the stripes of one region have in common.
struct RegionId {
  std::uint64_t format = 0;   // Random. Zero from a client that has yet to learn it.
  std::uint64_t restore = 0;  // Greater after each restore, and zero before the first.

  bool operator==(const RegionId&) const = default;
};

// The furthest that a client has seen a stripe go. A server whose past lacks it has an old disk.
struct Seen {
  std::uint64_t index = 0;
  std::uint64_t term_name = 0;
};

struct Attach {
  RegionId region;
  Seen seen;
  std::uint64_t stream = 0;  // Random, and the same on each of the stream's connections.
  std::uint32_t stripe = 0;
  std::uint32_t stripes = 1;
  Seat seat = 0;
  Life life = 0;
  Role role = Role::control;
  std::uint8_t urgent = 0;     // Served ahead of data.
  std::uint8_t restoring = 0;  // Accepts a server that serves nobody else.
  std::uint8_t read_only = 0;  // A server sets it for a user who may only read its file.
  std::uint8_t format = kRegionFormat;
  std::uint8_t wants_copy_name = 1;  // Earlier clients would take it for part of Welcome::settling_us.
  std::uint8_t wants_access = 1;     // Earlier clients would take it for a mirror's address.
  // Its URL has no comma, so it may name machines and not stripes. Mirrors then say how many stripes there
  // are.
  std::uint8_t wants_stripes = 0;
};

struct Welcome {
  RegionId region;
  std::uint64_t term = 0;       // Greater for each new leader, and each start of a lone server.
  std::uint64_t term_name = 0;  // Random.
  std::uint64_t stripe_bytes = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t first_served = 0;  // Seconds since 1970.
  std::uint16_t seats = 0;
  std::uint16_t stripes = 0;  // Only if they were asked for. An earlier server says 0.
  std::uint8_t profile = 0;
  // kRegionFormat once the stripe has no mirror of a release before format 4, and until then 0.
  std::uint8_t format = 0;
  std::uint8_t has_steward = 0;  // A steward's process runs beside this server. Only speed rests on it.
  std::uint8_t has_access = 0;   // A description of who may use the server's file follows, after its length.
  // How much of kRecoverySpread is left since this server took over. Peers may still be looking for it.
  std::uint32_t settling_us = 0;
  // Tells the server's file from its copies, but not from its snapshots. An earlier server says 0.
  std::uint32_t copy_name = 0;

  // The upper half of a lone server's term is zero, and that of a mirror which leads never is.
  bool from_mirror() const { return term >> 32 != 0; }
};

struct Redirect {
  std::uint64_t term = 0;
  std::string leader;  // HOST:PORT, or empty if none is known.
  std::string reason;  // What the stripe waits for.
  // From a machine that has no mirror of the stripe: where it last heard that they are. It closes the
  // connection.
  std::vector<std::string> mirrors{};

  static Redirect from(Reader rest);
  Bytes reply(std::uint64_t format = 0) const;
};

// How far a region's first use has come on one stripe. No peer attaches until it has been announced on every
// stripe, and then begun on every stripe. So one that has heard of neither is an unused copy, if another has
// begun.
enum class FirstUse : std::uint16_t { none, announced, begun };

// A Revocation with no padding. One of life 0 ends nobody, and has a FirstUse for its cause.
struct Ended {
  Life life = 0;
  std::uint16_t by = 0;
  std::uint16_t cause = 0;

  // Beside the cause, on stripe 0: the life may still write to a stripe that is out.
  static constexpr std::uint16_t kIncomplete = 1U << 15;

  static Ended from(const Revocation& revocation);
  static Ended telling(FirstUse stage) { return {.cause = static_cast<std::uint16_t>(stage)}; }
  Revocation revocation() const;
  bool is_complete() const { return (cause & kIncomplete) == 0; }
  bool supersedes(const Ended& other) const {
    if (life != 0 && life == other.life) return is_complete() && !other.is_complete();
    return life > other.life || (other.life == 0 && cause > other.cause);
  }
};

// Two varints.
struct RunHead {
  // A recorded run's own number, and otherwise that of the newest recorded run before it.
  std::uint64_t number = 0;
  // Recorded runs up to this one will not be sent again, so their pinned reads can be forgotten.
  std::uint64_t settled = 0;

  static RunHead take(Reader& request);
  void put(Bytes& request) const;
};

enum class Operation : std::uint8_t { read, write, pinned_read, discard };
// What the first three mean in a relaxed run.
inline constexpr Operation kRelaxedRead = Operation::read, kVolatileWrite = Operation::write,
                           kVolatileRead = Operation::pinned_read;

struct Access {
  Operation operation = Operation::read;
  Address address = 0;
  std::uint32_t size = 0;
  const std::byte* written = nullptr;  // Only for a write.

  bool reads() const { return operation == Operation::read || operation == Operation::pinned_read; }
  Address end() const { return address + size; }
};
inline constexpr std::size_t kMaxAccessHeadBytes = 5 + kMaxVarintBytes;

// An access is a varint of its size and operation, a varint of its distance from the end of the one before,
// and the bytes that it writes.
class AccessWriter {
 public:
  // With `joins`, a read or write that goes on where the last one ended becomes part of that one.
  void put(Bytes& run, const Access& access, bool joins = false);
  // Changes the read that begins there, and that nothing has joined, to the other kind or back.
  static void set_pinned(Bytes& run, std::size_t at, bool pinned);

 private:
  Access last_{Operation::discard};
  std::size_t last_at_ = 0;
};

class AccessReader {
 public:
  explicit AccessReader(View accesses) : reader_(accesses) {}

  bool done() const { return reader_.rest().empty(); }

  // The caller checks the address.
  Access take() {
    const std::uint64_t head = reader_.take_varint();
    const std::uint64_t size = head >> 2;
    if (size == 0 || size > kMaxDiscardBytes) Reader::malformed("an access is empty or too large");
    const std::uint64_t distance = reader_.take_varint();
    Access access{static_cast<Operation>(head & 3), end_ + (distance >> 1 ^ (0 - (distance & 1))),
                  static_cast<std::uint32_t>(size)};
    if (access.operation == Operation::write) access.written = reader_.take_bytes(size).data();
    end_ = access.end();
    return access;
  }

 private:
  Reader reader_;
  Address end_ = 0;
};

// The rest of a message, as the texts of up to kMaxMirrors addresses.
std::vector<std::string> take_addresses(Reader& reader);

// The final reply that carries this error, and back.
Bytes refusal(const Error& error, std::uint64_t format = 0);
Error error_of(Status status, View reason);

}  // namespace fablock::detail::word
