// A seat's claim is idle during a life. So for a `fablock run` that line carries three things:
//
//   the record    from the keeper, while its command may run. See platform/job_proof.hpp.
//   the doubt     from a peer on its host that could not prove the job's end. Other hosts heed it.
//   the eviction  from `fablock revoke`, which asks the keeper to end its command and then its own life.
//
// Each names the life. A write that lands late can make a joiner try another seat, or wipe what another has
// written here, who then writes it again.
#pragma once

#include "fabric/access.hpp"
#include "platform/hash.hpp"
#include "platform/job_proof.hpp"

namespace fablock::detail {

struct JobNews {
  std::optional<JobRecord> record;  // A damaged one is there, and names nothing.
  std::optional<JobFate> doubt;
  bool evicted = false;
  bool damaged = false;
};

class JobLine {
 public:
  JobLine(std::uint64_t table, Seat seat, Life life) : table_(table), seat_(seat), life_(life) {}

  // The same as the layout's, which a pool does not know.
  Address address() const;
  JobNews decode(const Line& line) const;
  // Like any load, it fails if the reader's life is revoked.
  JobNews read(Fabric& fabric) const;

  // Each starts a write. An empty record says that the job has ended.
  void post_record(Fabric& fabric, const std::optional<JobRecord>& record) const;
  void post_doubt(Fabric& fabric, JobFate doubt) const;
  void post_eviction(Fabric& fabric) const;

 private:
  static constexpr Address kFirstSeatLine = 66;
  static constexpr Address kLinesInASeat = 5;

  enum Word : std::uint8_t {
    kClaim,
    kLifeAndInit,
    kStartAndToken,
    kGroup,
    kTop,
    kBootAndMachine,
    kChecksum,
    kDoubt
  };

  static std::uint64_t pair(std::uint32_t high, std::uint32_t low) { return std::uint64_t{high} << 32 | low; }
  static std::uint32_t high(std::uint64_t word) { return static_cast<std::uint32_t>(word >> 32); }
  static std::uint32_t low(std::uint64_t word) { return static_cast<std::uint32_t>(word); }

  static void post_words(Fabric& fabric, Address line, Word first, std::span<const std::uint64_t> words) {
    const Address address = line + first * sizeof(std::uint64_t);
    fabric.store(address, std::as_bytes(words));
    fabric.flush(address, words.size_bytes());
  }

  std::uint64_t eviction_word() const;
  std::uint64_t doubt_word(JobFate doubt) const;
  std::uint64_t checksum(Line line) const;

  std::uint64_t table_;
  Seat seat_;
  Life life_;
};

inline Address JobLine::address() const { return (kFirstSeatLine + seat_ * kLinesInASeat) * kLineBytes; }

inline std::uint64_t JobLine::eviction_word() const { return hash(std::span(&life_, 1), table_); }

inline std::uint64_t JobLine::doubt_word(JobFate doubt) const {
  return hash(std::span(&doubt, 1), eviction_word());
}

// As if the line had this life, so that damage to either the life or the rest leaves a sign of the record.
inline std::uint64_t JobLine::checksum(Line line) const {
  line[kLifeAndInit] = pair(life_, low(line[kLifeAndInit]));
  return hash(std::span(line).subspan(kLifeAndInit, kChecksum - kLifeAndInit), table_ + seat_);
}

inline JobNews JobLine::decode(const Line& line) const {
  JobNews news{.record = {}, .doubt = {}, .evicted = line[kClaim] == eviction_word()};
  for (const JobFate doubt : {JobFate::lingers, JobFate::out_of_reach, JobFate::unproven}) {
    if (line[kDoubt] == doubt_word(doubt)) news.doubt = doubt;
  }
  if (line[kChecksum] == checksum(line)) {
    news.record = JobRecord{.cgroup = {line[kGroup], line[kTop]},
                            .init = low(line[kLifeAndInit]),
                            .init_started = high(line[kStartAndToken]),
                            .boot = high(line[kBootAndMachine]),
                            .machine = low(line[kBootAndMachine]),
                            .token = low(line[kStartAndToken])};
  } else if (high(line[kLifeAndInit]) == life_) {
    news.record = JobRecord{};
    news.damaged = true;
  }
  return news;
}

inline JobNews JobLine::read(Fabric& fabric) const { return decode(read_line(fabric, address())); }

inline void JobLine::post_record(Fabric& fabric, const std::optional<JobRecord>& record) const {
  Line line{};
  if (record) {
    line[kLifeAndInit] = pair(life_, record->init);
    line[kStartAndToken] = pair(record->init_started, record->token);
    line[kGroup] = record->cgroup.group;
    line[kTop] = record->cgroup.top;
    line[kBootAndMachine] = pair(record->boot, record->machine);
    line[kChecksum] = checksum(line);
  }
  post_words(fabric, address(), kLifeAndInit, std::span(line).subspan(kLifeAndInit, kDoubt - kLifeAndInit));
}

// Memory writes back whole lines. A joiner's claim that was written back late could win it a life (I7), so
// this wipes any claim.
inline void JobLine::post_doubt(Fabric& fabric, JobFate doubt) const {
  Line line = read_line(fabric, address());
  if (line[kClaim] != eviction_word()) line[kClaim] = 0;
  line[kDoubt] = doubt_word(doubt);
  post_line(fabric, address(), line);
}

inline void JobLine::post_eviction(Fabric& fabric) const {
  const std::uint64_t word = eviction_word();
  read_line(fabric, address());  // The rest of the line is written back with it.
  post_words(fabric, address(), kClaim, {&word, 1});
}

// Why the lock stays held, for people.
inline std::string_view explain(JobFate doubt) {
  switch (doubt) {
    case JobFate::lingers:
      return "its command was killed, and has not ended yet";
    case JobFate::out_of_reach:
      return "a part of its command still runs, and the peer that watches it may not kill that";
    case JobFate::unproven:
    case JobFate::gone:
      break;
  }
  return "nothing proves that its command has ended, since no cgroup of its own shows that";
}

}  // namespace fablock::detail
