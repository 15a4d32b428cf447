// The holder's side of all its mailboxes on one stripe, for one life. A `request` starts a read, which its
// `load` ends after a fence. A `post` starts writes, which a fence ends.
#pragma once

#include "membership/member.hpp"
#include "offer/life_table.hpp"
#include "offer/parcel.hpp"

namespace fablock::detail {

struct Parcel {
  Seat sender = 0;
  ParcelHeader header{};
  PackedRows rows{};
};

class Inbox {
 public:
  Inbox(Member& member, const MailboxMap& map);

  // It must be open, and that fenced, before a record says that this life is serving (O4).
  bool is_open() const { return open_; }
  void post_open(bool open);

  void request_heads() const;
  // False if no sender has anything new.
  bool load_heads();
  // For what the last heads showed.
  void request_parcels() const;
  // Each sender's are in order, and none is given twice (O2). They last until the next load.
  std::span<const Parcel> load_parcels();

  // Before the commit, and after it (O3).
  void intend(const Parcel& parcel, std::uint64_t position);
  void post_intents() { verdicts_.post(); }
  void post_seals();

  // Tells sweepers of the revoked lives that it will never serve again. No parcel may be between its load and
  // its seal.
  bool owes_farewells() const { return member_.roster.lives_revoked() != lives_bid_farewell_; }
  void post_farewells();

 private:
  struct Sender {
    std::uint64_t head_word = 0;
    Life life = 0;      // That of the last parcel, or 0.
    Life farewell = 0;  // Lives up to this one are not served.
    std::uint32_t next_number = 0;
    std::uint32_t cursor = 0;  // Where that parcel will be, unless the sender has emptied its ring.
    bool lost = false;         // It was not there.
  };

  struct Fetch {
    Seat sender;
    std::uint32_t from;
    std::uint32_t size;
    std::uint16_t number;  // Of the parcel at `from`.
    bool at_cursor;
  };

  std::uint32_t distance(std::uint32_t from, std::uint32_t to) const {
    return (to + map_.ring_bytes() - from) % map_.ring_bytes();
  }
  Fetch plan(Seat seat, const Head& head);
  // False if it met something other than the next parcel.
  bool unpack(const Fetch& fetch, std::span<const std::byte> bytes);

  Member& member_;
  Fabric& fabric_ = member_.fabric;
  const MailboxMap map_;
  LifeTable farewells_;
  WordTable verdicts_;
  std::vector<Sender> senders_;
  std::vector<std::uint64_t> heads_;
  std::vector<Fetch> fetches_;
  std::vector<std::byte> fetched_;
  std::vector<Parcel> parcels_;
  std::vector<std::pair<std::size_t, std::uint64_t>> seals_;
  std::uint64_t lives_bid_farewell_ = 0;
  bool open_ = false;
};

}  // namespace fablock::detail
