// Every opening of a source, and every call made through one. Each opening goes on from the offset that it
// was given, in steps of one. So the calls of a source that land must have the offsets 1, 2, 3 and so on.
#pragma once

#include "sim/search/oracles.hpp"

namespace fablock::sim {

class SourceBook {
 public:
  using Key = std::pair<std::string, std::string>;  // The domain's name and the source's.
  using Tick = std::uint64_t;
  // Where a call's rows lie, if they have been seen. It is asked once every row has been read.
  using Locate = std::function<std::optional<std::uint64_t>()>;

  explicit SourceBook(Checker& checker) : checker_(checker) {}

  Tick now() { return ++ticks_; }
  // A name is removed only while nobody is opening it, and is never used again.
  Key begin_opening(const std::string& domain, std::uint64_t number, const Process& process);
  void end_opening(const Key& key, const Process& process);
  std::optional<Key> retire(const std::string& domain, std::uint64_t number);

  // `opened` is when its opening returned.
  void called(const Key& key, Tick opened, std::uint64_t offset, Locate locate);
  void confirmed(const Key& key, std::uint64_t offset);
  // What a call that began then was told. An opening also shuts out those that had returned by then.
  void opened(const Key& key, Tick began, std::uint64_t offset);
  void listed(const std::string& domain, Tick began, const std::vector<SourceInfo>& sources);
  void removed(const Key& key);
  // An opening with no failed call was found closed. `began` is when it was asked for.
  void closed(const Key& key, Tick began);
  // A backup has those sources, and the rows before `end`.
  void backed_up(const std::string& domain, const std::vector<SourceInfo>& sources, std::uint64_t end);
  void audit();

 private:
  struct Call {
    Tick opened, made;
    std::uint64_t offset;
    Locate locate;
  };
  struct History {
    std::vector<Call> calls;
    std::map<Tick, std::uint64_t> known;     // The highest offset that anybody had been told of, by then.
    std::map<Tick, std::uint64_t> openings;  // What each was told, by when it began.
    std::multimap<std::uint64_t, std::uint64_t> backups;  // The offsets, by the ends of their rows.
    std::vector<const Process*> openers;
    std::vector<Tick> openers_left;
    bool retired = false;
    Tick removed = ~Tick{0};

    std::uint64_t known_before(Tick tick) const;
  };

  Key present_key(const std::string& domain, std::uint64_t number);
  void told(const Key& key, Tick began, std::uint64_t offset);
  void audit(const Key& key, const History& history);
  void fail(const Key& key, const std::string& what);

  Checker& checker_;
  Tick ticks_ = 0;
  std::map<std::pair<std::string, std::uint64_t>, std::uint64_t> retirements_;
  std::map<Key, History> sources_;
};

}  // namespace fablock::sim
