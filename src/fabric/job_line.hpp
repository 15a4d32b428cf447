// A seat's claim is idle during a life. So for a `fablock run` that line carries three things:
//
//   the record    from the keeper, while its command may run. See platform/job_proof.hpp.
//   the doubt     from a peer on its host that could not prove the job's end. Other hosts heed it.
//   the eviction  from `fablock revoke`, which asks the keeper to end its command and then its own life.
//
// Each names the life. A write that lands late can make a joiner try another seat, or wipe what another has
// written here, who then writes it again. A dead keeper cannot. So it also seals its occupant line, which
// only its own life writes, in a way that says that there was a record.
//
// A peer that is a part of a command keeps its lineage where a keeper would have the doubt. See
// membership/lineage.hpp.
#pragma once

#include "fabric/access.hpp"
#include "platform/hash.hpp"
#include "platform/job_proof.hpp"

namespace fablock::detail {

// The last word of a seat's occupant line. Since only this word changes, the change cannot tear.
inline std::uint64_t occupant_seal(std::uint64_t table, const Line& line, bool has_job_record) {
  const std::uint64_t checksum = hash(std::span(line).first(line.size() - 1), table);
  return has_job_record ? ~checksum : checksum;
}

struct JobNews {
  std::optional<JobRecord> record;  // A damaged or wiped one is there, and names nothing.
  std::optional<JobFate> doubt;
  bool evicted = false;
  bool damaged = false;
};

class JobLine {
 public:
  JobLine(std::uint64_t table, Seat seat, Life life) : table_(table), seat_(seat), life_(life) {}

  // The same as the layout's, which a pool does not know.
  Address address() const;
  // By itself the line cannot tell that a record was wiped.
  JobNews decode(const Line& line) const;
  // Like any load, it fails if the reader's life is revoked.
  JobNews read(Fabric& fabric) const;

  // Each starts a write. A life has one job at most, so its end is final.
  void post_record(Fabric& fabric, const JobRecord& record) const;
  void post_end(Fabric& fabric) const;
  void post_doubt(Fabric& fabric, JobFate doubt) const;
  void post_eviction(Fabric& fabric) const;

  static std::uint64_t lineage_in(const Line& line) { return line[kDoubt]; }
  void post_lineage(Fabric& fabric, std::uint64_t lineage) const { post_last_word(fabric, lineage); }

 private:
  static constexpr Address kFirstSeatLine = 66;
  static constexpr Address kLinesInASeat = 5;
  static constexpr Address kOccupantLine = 3;
  static constexpr std::uint32_t kUnfreezable = 1U << 31;  // Beside the number of the first process.
  // Beside the id of the top cgroup, where it misleads no release that does not know of it.
  static constexpr std::uint64_t kStrayed = 1ULL << 63;

  enum Word : std::uint8_t { kClaim, kLifeAndInit, kStartAndToken, kGroup, kTop, kBoot, kChecksum, kDoubt };

  static std::uint64_t pair(std::uint32_t high, std::uint32_t low) { return std::uint64_t{high} << 32 | low; }
  static std::uint32_t high(std::uint64_t word) { return static_cast<std::uint32_t>(word >> 32); }
  static std::uint32_t low(std::uint64_t word) { return static_cast<std::uint32_t>(word); }

  static void post_words(Fabric& fabric, Address line, Word first, std::span<const std::uint64_t> words) {
    const Address address = line + first * sizeof(std::uint64_t);
    fabric.store(address, std::as_bytes(words));
    fabric.flush(address, words.size_bytes());
  }

  void post_last_word(Fabric& fabric, std::uint64_t word) const;
  Address occupant_address() const { return address() + kOccupantLine * kLineBytes; }
  std::uint64_t eviction_word() const;
  std::uint64_t end_word() const { return ~eviction_word(); }  // In place of the checksum.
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
  for (const JobFate doubt :
       {JobFate::lingers, JobFate::out_of_reach, JobFate::unproven, JobFate::inside, JobFate::unfrozen}) {
    if (line[kDoubt] == doubt_word(doubt)) news.doubt = doubt;
  }
  if (line[kChecksum] == checksum(line)) {
    news.record = JobRecord{.cgroup = {line[kGroup], line[kTop] & ~kStrayed},
                            .init = low(line[kLifeAndInit]) & ~kUnfreezable,
                            .init_started = high(line[kStartAndToken]),
                            .boot = line[kBoot],
                            .token = low(line[kStartAndToken]),
                            .unfreezable = (line[kLifeAndInit] & kUnfreezable) != 0,
                            .strayed = (line[kTop] & kStrayed) != 0};
  } else if (high(line[kLifeAndInit]) == life_ && line[kChecksum] != end_word()) {
    news.record = JobRecord{};
    news.damaged = true;
  }
  return news;
}

inline JobNews JobLine::read(Fabric& fabric) const {
  request_line(fabric, occupant_address());
  const Line line = read_line(fabric, address());
  const Line occupant = load_line(fabric, occupant_address());
  JobNews news = decode(line);
  const bool had_record =
      high(occupant.front()) == life_ && occupant.back() == occupant_seal(table_, occupant, true);
  if (had_record && !news.record && line[kChecksum] != end_word()) {
    news.record = JobRecord{};
    news.damaged = true;
  }
  return news;
}

// The seal follows the record, or a keeper that was killed between the two would need an operator.
inline void JobLine::post_record(Fabric& fabric, const JobRecord& record) const {
  Line line{};
  line[kLifeAndInit] = pair(life_, record.init | (record.unfreezable ? kUnfreezable : 0));
  line[kStartAndToken] = pair(record.init_started, record.token);
  line[kGroup] = record.cgroup.group;
  line[kTop] = record.cgroup.top | (record.strayed ? kStrayed : 0);
  line[kBoot] = record.boot;
  line[kChecksum] = checksum(line);
  post_words(fabric, address(), kLifeAndInit, std::span(line).subspan(kLifeAndInit, kDoubt - kLifeAndInit));
  Line occupant = read_line(fabric, occupant_address());
  if (occupant.back() != occupant_seal(table_, occupant, false)) return;
  occupant.back() = occupant_seal(table_, occupant, true);
  post_line(fabric, occupant_address(), occupant);
}

inline void JobLine::post_end(Fabric& fabric) const {
  const std::uint64_t word = end_word();
  post_words(fabric, address(), kChecksum, {&word, 1});
}

inline void JobLine::post_doubt(Fabric& fabric, JobFate doubt) const {
  post_last_word(fabric, doubt_word(doubt));
}

// Memory writes back whole lines. A joiner's claim that was written back late could win it a life (I7), so
// this wipes any claim.
inline void JobLine::post_last_word(Fabric& fabric, std::uint64_t word) const {
  Line line = read_line(fabric, address());
  if (line[kClaim] != eviction_word()) line[kClaim] = 0;
  line[kDoubt] = word;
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
    case JobFate::inside:
      return "the only peer that saw its keeper die was a part of its command, and so could not see that end";
    case JobFate::unfrozen:
      return "its keeper is silent, and its command has had work that the keeper cannot freeze, as under "
             "sudo";
    case JobFate::unproven:
    case JobFate::gone:
      break;
  }
  return "nothing proves that its command has ended, since no cgroup of its own shows that";
}

}  // namespace fablock::detail
