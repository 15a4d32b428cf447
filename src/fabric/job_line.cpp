#include "fabric/job_line.hpp"

#include "fabric/access.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr Address kFirstSeatLine = 66;
constexpr Address kLinesInASeat = 5;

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

std::uint64_t pair(std::uint32_t high, std::uint32_t low) { return std::uint64_t{high} << 32 | low; }
std::uint32_t high(std::uint64_t word) { return static_cast<std::uint32_t>(word >> 32); }
std::uint32_t low(std::uint64_t word) { return static_cast<std::uint32_t>(word); }

void post_words(Fabric& fabric, Address line, Word first, std::span<const std::uint64_t> words) {
  const Address address = line + first * sizeof(std::uint64_t);
  fabric.store(address, std::as_bytes(words));
  fabric.flush(address, words.size_bytes());
}

}  // namespace

Address JobLine::address() const { return (kFirstSeatLine + seat_ * kLinesInASeat) * kLineBytes; }

std::uint64_t JobLine::eviction_word() const { return hash(std::span(&life_, 1), table_); }

std::uint64_t JobLine::doubt_word(JobFate doubt) const { return hash(std::span(&doubt, 1), eviction_word()); }

// As if the line had this life, so that damage to either the life or the rest leaves a sign of the record.
std::uint64_t JobLine::checksum(Line line) const {
  line[kLifeAndInit] = pair(life_, low(line[kLifeAndInit]));
  return hash(std::span(line).subspan(kLifeAndInit, kChecksum - kLifeAndInit), table_ + seat_);
}

JobNews JobLine::decode(const Line& line) const {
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

JobNews JobLine::read(Fabric& fabric) const { return decode(read_line(fabric, address())); }

void JobLine::post_record(Fabric& fabric, const std::optional<JobRecord>& record) const {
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
void JobLine::post_doubt(Fabric& fabric, JobFate doubt) const {
  Line line = read_line(fabric, address());
  if (line[kClaim] != eviction_word()) line[kClaim] = 0;
  line[kDoubt] = doubt_word(doubt);
  post_line(fabric, address(), line);
}

void JobLine::post_eviction(Fabric& fabric) const {
  const std::uint64_t word = eviction_word();
  read_line(fabric, address());  // The rest of the line is written back with it.
  post_words(fabric, address(), kClaim, {&word, 1});
}

std::string_view explain(JobFate doubt) {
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
