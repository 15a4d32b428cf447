// Looks for news in a follower's domains on one stripe. journal/following.md has the reasons.
//
//   look    one batch: the frames that the last look showed to be committed, and every domain's record
//   judge   a record that only shows more frames: fetch them in the next look;  any other change: read slowly
//   probe   once a second, a quiet column that shares rows: if a row at its tail names a decider, read slowly
//
// Frames are read after the record that commits them, and their checksums cover their positions. So those
// that pass are the committed rows, whatever has happened since, if the record was of the extent that the
// entry names. Anything that does not pass is read again slowly, which gives the exact error.
#pragma once

#include "fabric/batch_stream.hpp"
#include "follow/followed.hpp"

namespace fablock::detail {

// Not thread-safe.
class StripeWatch {
 public:
  StripeWatch(const Onlooker& onlooker, std::uint32_t stripe);

  // It is forgotten once it has ended.
  void add(std::shared_ptr<Followed> domain);
  // Begins a look if one is due, or if none has begun since `asked_at`, and takes in one that has ended. Adds
  // at most one update for a domain. Only a slow read waits for a server.
  void advance(std::vector<Update>& news, Time asked_at);

  // Whether it has given all that was committed before then.
  bool is_up_to(Time time) const { return up_to_ >= time; }
  // What to wait for: the look that is on its way, or else that time.
  const std::optional<BatchTicket>& look() const { return look_; }
  Time due_at() const { return due_at_; }

 private:
  struct Read {
    Followed* domain;
    ReadSlot slot;
  };
  struct Sight {
    Followed* domain;
    Record record;
  };

  void begin_look(Time now);
  void add_fetches();
  void add_probe(Followed& domain);
  void take_probe(Followed& domain, Bytes seen);
  void end_look(std::vector<Update>& news);
  void take_frames(Followed& domain, Bytes frames, std::vector<Update>& news);
  void judge(Followed& domain, Bytes seen, Time now);
  void ask_the_catalogue();
  void read_slowly(std::vector<Update>& news, Time deadline);
  void try_slow_work(std::vector<Update>& news, Time now);
  Duration pause(Time now) const;
  Ring ring_of(const Followed& domain) const;

  const Onlooker& onlooker_;
  const std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;
  std::vector<std::shared_ptr<Followed>> domains_;
  std::size_t looked_at_ = 0;  // So many of the first are known to a look, which has plain pointers to them.

  std::optional<BatchTicket> look_;
  Time look_began_{};
  std::vector<Read> fetches_, records_, probes_;

  // What the last look left to do.
  std::vector<Followed*> behind_, slow_;
  std::vector<Sight> unconfirmed_;
  bool look_again_ = false;

  Time due_at_{}, changed_at_{}, slow_work_at_{};
  int slow_patience_ = 1;  // As a multiple of the usual.
  Time up_to_ = Time::min();
};

}  // namespace fablock::detail
