// How a dead peer's domain is reclaimed while another stripe is out, so that no revocation can complete.
//
// A hold is `wide` if a change that it binds may be on its way to another stripe, and otherwise `narrow`.
// Each seat has a word on each stripe, in which a life may say that all its holds there are narrow. Any other
// contents mean wide.
//
// M1  A change that is bound to a hold sets out only once that word is known to have been erased.
// M2  A repairer goes by a word that it has read after the life's revocation on that stripe.
// M3  A seat's next life begins only once the last is revoked everywhere: see fabric/word/word_pool.hpp.
// M4  No beat and no clock bears on these.
// M5  The life must be revoked on stripe 0 too, since a holder may be changing its domain's catalogue entry.
//
// spec/reach.pml is the model.
#pragma once

#include <mutex>

#include "membership/member.hpp"
#include "platform/gate.hpp"

namespace fablock::detail {

// While it lives, the locks that the calling thread takes are for a program's guards, whose changes all obey
// M1. Any other hold is wide from its start.
class MayBeNarrow {
 public:
  explicit MayBeNarrow(Platform& platform);
  MayBeNarrow(const MayBeNarrow&) = delete;
  ~MayBeNarrow() { on_ = outer_; }

 private:
  bool& on_;
  const bool outer_;
};

// One life's words. Thread-safe.
class Reach {
 public:
  // Names one writing of a stripe's word. 0 is none.
  using Declaration = std::uint64_t;

  explicit Reach(Member& member);

  bool applies() const { return !words_.empty(); }
  // For a caller that is counted among the life's engagements, and is about to ask for that domain. It starts
  // a write that travels with the request. If that erases the word, give the result to note_erased() after a
  // grant. It may fail with Errc::timeout.
  Declaration prepare(DomainIndex index);
  void note_erased(std::uint32_t stripe, Declaration erased);
  // Erases their words, and waits until that has landed.
  void widen(Stripes stripes);
  // The same for those whose erasure has not begun, and it gives up on a silent server.
  void try_to_widen(Stripes stripes);

  // The stripes whose words may say narrow. It outlives the life, for the sake of its guards.
  const std::shared_ptr<std::atomic<Stripes>> narrow = std::make_shared<std::atomic<Stripes>>(0);

 private:
  struct Word {
    Gate gate;  // A write is chosen and queued behind it, so the writes land in the order of those choices.
    Declaration declared = 0;
    bool is_being_erased = false;
  };

  void erase(std::uint32_t stripe);
  Passage pass_gate(std::uint32_t stripe);
  Declaration start_erasing(std::uint32_t stripe);
  void write(std::uint32_t stripe, std::uint64_t word);

  Member& member_;
  std::vector<Word> words_;  // For each stripe, if there are several servers.
  std::mutex mutex_;         // For what they say.
  Declaration declarations_ = 0;
};

// These ask the servers only while another stripe is out, and are otherwise false.
// Whether that life can write no more to this domain's stripe.
bool has_ended_beside(Member& member, DomainIndex index, SeatedLife who);
// The same, and nothing that is bound to its holds there can land anywhere.
bool has_ended_narrow(Member& member, DomainIndex index, SeatedLife who);

}  // namespace fablock::detail
