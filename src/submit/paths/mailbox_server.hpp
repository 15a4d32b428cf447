// The serving half of a stripe's exchange, for one life. It holds columns, and in each pass commits their
// parcels and this peer's own jobs. Only the exchange's present driver uses it.
#pragma once

#include <map>

#include "offer/inbox.hpp"
#include "submit/paths/own_commit.hpp"

namespace fablock::detail {

class MailboxPath;

// A column's lock, on its way to the exchange.
struct HoldToServe {
  ColumnState* column;
  std::shared_ptr<Tenure> tenure;
  std::shared_ptr<Holding> holding;
};

class MailboxServer {
 public:
  MailboxServer(MailboxPath& path, Member& member, const MailboxMap& map)
      : path_(path), member_(member), inbox_(member, map) {}

  // Whether a hold that is serving commits such a job of its own peer. The others are left for a visit.
  static bool takes(const Job& job, Holding& holding);

  void adopt(HoldToServe hold, Time now);
  bool has_holds() const { return !served_.empty(); }
  Time serving_since() const { return served_.begin()->second.since; }
  bool is_open() const { return inbox_.is_open(); }
  bool owes_farewells() const { return is_open() && inbox_.owes_farewells(); }

  // One pass, in this order. The first is for memory, where it costs less to wait for each read than to
  // pipeline them. A Fabric::complete() comes after the request.
  void fetch();
  void commit(Time now);
  void request(const pacing::Stay& stay);
  void load(const pacing::Stay& stay, Time now);

  // Says that it no longer serves, if it has held nothing since then.
  void close_idle(Time since);
  void leave_all();
  // The life has ended.
  void drop(const Error& error, Time now);

 private:
  struct Served {
    ColumnState* column;
    std::shared_ptr<Holding> holding;
    Time since;
    Time last_row;
    std::optional<Position> end{};  // Of this pass's commit, if it has one.
    JobRun own{};                   // In that commit.
    std::optional<CommitRoom> room{};
    Token token{};
    std::uint32_t passes = 0;
    std::uint64_t last_row_in_pass = 0;
    bool declared = false;   // The record says that it is serving.
    bool posted = false;     // The commit is under way.
    bool closing = false;    // It takes nothing more (O2).
    bool needs_cut = false;  // See leave_out().
    bool looks_at_bell = false;
  };

  void take_own_jobs();
  void store_own_jobs(Served& served, const Owner& owner, Time now);
  void store_parcel(Served& served, Owner& owner, const Parcel& parcel, Time now);
  bool found_space(Served& served, const Result<>& stored, Time now);
  bool should_leave(Served& served, const pacing::Stay& stay, Time now);

  MailboxPath& path_;
  Member& member_;
  Inbox inbox_;
  std::map<DomainIndex, Served> served_;
  std::vector<Parcel> parcels_;
  std::uint64_t rows_served_ = 0;
  std::uint64_t pass_ = 0;
  Time last_held_{};
};

}  // namespace fablock::detail
