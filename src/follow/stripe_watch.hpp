// Looks for news in a follower's domains on one stripe. journal/following.md and following-many.md have the
// reasons.
//
//   look    one batch: the stripe's news;  the records that the last news named;  the frames that are known
//   or
//           said to be there
//   judge   a record that only shows more frames: give those that have come;  any other change: read slowly
//   probe   once a second, a quiet column that shares rows: if a row at its tail names a decider, read slowly
//
// On memory, and for a few domains, there is no news, and each look reads every record.
//
// Frames are read after the record that commits them, and their checksums cover their positions. So those
// that pass are the committed rows, whatever has happened since, if the record was of the extent that the
// entry names. Anything that does not pass is read again slowly, which gives the exact error.
#pragma once

#include "fabric/batch_stream.hpp"
#include "follow/catalogue_check.hpp"
#include "follow/followed.hpp"
#include "follow/news_reader.hpp"
#include "follow/slow_work.hpp"

namespace fablock::detail {

// Not thread-safe.
class StripeWatch {
 public:
  StripeWatch(const Onlooker& onlooker, std::uint32_t stripe);

  // It is forgotten once it has ended.
  void add(std::shared_ptr<Followed> domain);
  // Begins a look if one is due, or if it is not up to `asked_at`, and takes in one that has ended. Adds at
  // most one update for a domain. Only a slow read waits for a server. Unless there is a backlog, looks begin
  // on the multiples of `beat`, if it is not zero.
  void advance(std::vector<Update>& news, Time asked_at, Duration beat);
  // How fast the stripe's list of changes has lately grown, whoever follows those columns.
  double bytes_of_news_in_a_second() const { return news_ ? news_->bytes_in_a_second() : 0; }

  // Whether it has given all that was committed before then.
  bool is_up_to(Time time) const { return up_to_ >= time; }
  bool has_backlog() const { return has_backlog_; }
  // What to wait for: the look that is on its way, or else that time.
  const std::optional<BatchTicket>& look() const { return look_; }
  Time due_at() const { return due_at_; }

 private:
  struct Read {
    Followed* domain;
    ReadSlot slot;
    ReadSlot companion{};
  };

  void admit_added();
  void forget_ended();
  void open(Followed& domain);
  void tell(Followed& domain, Followed::Told told);
  void take_news(Time now);

  bool is_idle(Time now) const;
  bool is_in_a_new_second(Time now) const;
  void begin_glance(Time now);
  void end_glance();

  void begin_look(Time now);
  void plan_probes();
  void add_records(Time now, bool thorough);
  void add_fetches();
  void add_probe(Followed& domain);

  void end_look(std::vector<Update>& news);
  void judge(Followed& domain, Bytes seen, Time now);
  void take_probe(Followed& domain, Bytes seen);
  bool note_caught_up(Time now);
  bool review_open(bool catalogue_answers, bool slow_work_is_answered);
  Time time_of_the_next_look(Time now, bool has_more) const;

  const Onlooker& onlooker_;
  const std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;

  // Only a look's beginning takes any out of `domains_`, so the other lists have plain pointers to those.
  std::vector<std::shared_ptr<Followed>> added_, domains_;
  std::size_t forget_at_ = 0;        // A size of `domains_`.
  std::vector<Followed*> by_place_;  // See NewsLines::place_of().
  std::vector<Followed*> open_;      // All that are not settled, or that the news has named.
  std::size_t next_to_check_ = 0;

  std::unique_ptr<NewsReader> news_;  // Null while each look reads every record.
  std::optional<BatchTicket> look_;
  std::uint64_t looks_ = 0;
  Time look_began_{};
  std::vector<Read> records_, fetches_, probes_;
  std::vector<Followed*> wanting_;
  std::vector<std::pair<Followed*, std::uint64_t>> grown_;  // With the units that the news has told of.
  bool has_backlog_ = false;                                // The last look had no room for all frames.

  CatalogueCheck catalogue_;
  SlowWork slow_work_;
  Time due_at_{}, changed_at_{};
  Duration beat_{};
  Time told_at_ = Time::min();  // Each domain that had changed by then has been opened.
  Time up_to_ = Time::min(), asked_at_ = Time::min();
};

}  // namespace fablock::detail
