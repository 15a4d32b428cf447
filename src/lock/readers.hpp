// Shared holds. The record's bit `shared` says that readers may be inside. spec/shared.pml is the model.
//
//   share   slot = reading;  read the bell;  then read the record and the door
//           enter if the bell is clear, the record is free and shared, its cursor rests and the door is open
//           otherwise slot = not reading;  lock as usual, for reading;  slot = reading;  release as shared
//   leave   slot = not reading
//   write   lock as usual;  if the record is shared, wait until no live seat's slot says reading
//
// S1  A reader writes its slot and then reads the door. A writer shuts the door and then reads the slots.
// S2  The record stays shared until a holder has waited for the readers. A shared record favours nobody.
// S3  The office never gets a shared record, so no steward commits a row while a reader is inside.
// S4  A reader passes no announced waiter, since it heeds the bell and the cursor (I5).
// S5  A death is clean only if the slot, read after the revocation, says that its life had changed nothing.
#pragma once

#include "lock/domain_view.hpp"
#include "lock/protocol.hpp"

namespace fablock::detail {

// One life's readers of one domain, and its waits for everybody's. Its threads share the slot, which only the
// thread that has passed the gate may write.
class Readers {
 public:
  explicit Readers(DomainView& view) : view_(view) {}

  // The way in that needs no grant. It gives the record on which the caller has entered.
  std::optional<Record> enter(const Call& call);
  // The holder becomes a reader. This comes before its release.
  void join();
  // Clears the slot if the last reader has left. Every long wait behind the gate calls it.
  void tidy();

  // Any thread may call these two.
  void leave() { --inside_; }
  bool is_untidy() const { return shown_ && inside_ == 0; }

  enum class Wait : std::uint8_t { met_none, met_some, gave_up };
  // For the holder of a shared record.
  Wait outwait(const Call& call);

 private:
  struct Sight {
    std::optional<Record> record{};  // Empty if it is being written.
    bool is_idle = false;            // It is free and shared, and the door is open.
    bool is_open = false;            // And nobody may be waiting.
  };

  Sight look(const Call& call);
  Sight try_to_enter(const Call& call);
  void show();
  std::vector<Seat> request_every_slot();
  bool is_gone(Seat seat, bool asks);
  bool has_no_rows_under_way(Seat seat, Life ended);
  void say_awaiting(bool awaiting);

  DomainView& view_;
  std::atomic<std::uint32_t> inside_{0};
  std::atomic<bool> shown_{false};  // The slot may still say `reading`.
};

// A `fablock run -s` has no epoch of its own, so its JobLock names the keeper's life in that place.
inline constexpr Epoch kReadersJob = Epoch{1} << kEpochBits;
inline Epoch epoch_for_readers_job(SeatedLife keeper) {
  return kReadersJob | Epoch{keeper.seat} << 32 | keeper.life;
}
inline std::optional<SeatedLife> reader_of_job(const JobLock& job) {
  if (job.epoch < kReadersJob) return std::nullopt;
  return SeatedLife{static_cast<Seat>((job.epoch - kReadersJob) >> 32), static_cast<Life>(job.epoch)};
}

// Whether a holder or a waiter that is no reader shows in the domain's lines. It is only a hint.
bool is_a_writer_in_the_way(Member& member, DomainIndex index);

}  // namespace fablock::detail
