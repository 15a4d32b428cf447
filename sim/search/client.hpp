// One process's use of the library, through its public interface alone. Any of its threads may run any act.
// An act gives up at an error that faults can explain, and reports any other.
#pragma once

#include "fablock/source.hpp"
#include "sim/check/excuses.hpp"
#include "sim/search/dataset_book.hpp"
#include "sim/search/registers.hpp"
#include "sim/search/reigns.hpp"
#include "sim/search/source_book.hpp"

namespace fablock::sim {

class Stage;

class Client {
 public:
  Client(Stage& stage, Process& process);

  Process& process() const { return process_; }
  bool joined() const { return session_ != nullptr; }
  // Says that its threads are kept from running until then, so that they may miss their deadlines.
  void held_up_until(Time time);
  Excuses& excuses() { return excuses_; }
  // Drops every handle.
  void leave();

  // Membership.
  void join();             // And opens the lasting domains.
  void die();              // And is revoked at once.
  void die_and_drop_by();  // For the first peer: its successor joins, and leaves at once.
  void idle();             // For long enough to revoke a silent peer.
  void linger();           // For long enough that a waiter announces itself.

  // Locks.
  void lock();
  void lock_briefly();     // With a deadline that is about one grant away.
  void ask_and_give_up();  // With just time enough to announce itself.
  void try_lock();
  void lock_for_long();  // For long enough that waiters suspect it.
  void lock_several();
  void lock_and_throw();
  void keep();      // Locks the first domain until let_go().
  void keep_all();  // Likewise, every plain domain.
  void let_go();

  // Shared holds.
  void share();
  void share_briefly();
  void try_to_share();
  void share_for_long();
  void keep_shared();  // The first domain, until let_go().
  void share_column();
  void share_register();
  void share_passing();

  // Names that come and go.
  void create();
  void create_fresh();
  void remove();
  void use_old_handle();
  void list();
  void damage();  // Keeps a new domain, and wrecks the other seats' slots there.

  // Columns.
  void append();
  void append_several();
  void append_under_lock();
  void truncate();
  void read_unlocked();
  void hold_column();  // For a while, and writes nothing.

  // Capacity.
  void grow_plain();  // Or a passing one.
  void grow_column();
  void back_up();
  void resize();

  // Submissions.
  void submit();
  void submit_several();
  void collect();  // Their receipts.
  void flush();
  void await_submissions();  // With no call of the library.

  // Datasets.
  void append_samples();
  void submit_samples();
  void collect_samples();
  void read_samples();
  void drop_samples();
  void wait_for_samples();
  void hold_dataset();
  void grow_dataset();

  // Sources, of the dataset if there is one.
  void feed_source();
  void list_sources();
  void remove_source();

  // Retention.
  void set_all_limits();
  void change_limit();
  void find_by_time();
  void overfill_dataset();
  void hold_snapshot();

  // Leaders.
  void lead();  // Holds a plain domain for a while, and has other threads write rows that are tied to it.
  void lead_helpers();  // The same with no tie, so that only the process's fence binds their rows.
  void lock_until_stopped();

  // Transactions, and reads with no lock.
  void transact();
  void scribble();
  void peek();

  // After the faults: is served everywhere, and reads everything.
  void try_all();  // While nobody else is asking.
  void visit_all();
  void audit();

 private:
  enum class RowOrigin { plain, source };
  struct Feed {
    SourceBook::Key key;
    SourceBook::Tick began, opened;
    RowBook::ColumnId column;
    std::uint64_t offset;  // The last that was given.
    std::variant<Column::Source, Dataset::Source> source;
    bool failed = false;  // One of its calls has, and was not made again.
  };
  struct Fed {
    std::uint64_t offset;
    std::function<void(const Receipt&)> conclude;
    std::variant<Receipt, Result<Submission>> outcome{};

    Receipt receipt() const;
  };
  struct Session {
    Table table;
    std::map<std::string, Domain> domains;
    std::uint32_t number;
    std::optional<Dataset> dataset{};
    std::deque<Feed> feeds{};  // That no thread is using.
  };
  struct Pending {
    std::vector<RowBook::RowId> rows;
    std::vector<std::uint64_t> lengths;  // In positions.
    Submission submission;
  };
  struct Term {
    ReignBook::ReignId reign;
    RowBook::Sender sender;
    bool tied;
    std::vector<Column> columns{};
    std::map<RowBook::RowId, Submission> submissions{};
    std::uint64_t calls_left = 0;  // Of those that give the rows.
  };
  using ColumnId = RowBook::ColumnId;
  static constexpr std::uint64_t kDomainBytes = 4096;

  std::shared_ptr<Session> session();
  // Waits through revocations.
  std::vector<Domain> open(const std::vector<std::string>& names);
  Domain open(const std::string& name) { return open(std::vector{name}).front(); }
  std::vector<Domain> open_columns(const std::vector<ColumnId>& numbers);
  std::vector<std::uint32_t> pick_several(std::uint32_t count);
  ColumnId pick_column();
  std::string pick_plain();
  std::string pick_passing();
  void remove_name(const std::string& name);
  Deadline pick_deadline();

  // Fails the run unless the call succeeded, was revoked or gave one of `excuses`.
  template <class T>
  bool succeeded(const Result<T>& result, std::initializer_list<Errc> excuses = {}) {
    process_.stop_if_dead();
    if (!result) explain(result.error(), excuses);
    return static_cast<bool>(result);
  }
  // The same for a change, which a deadline may also leave in doubt. The books allow for both outcomes.
  template <class T>
  bool changed(const Result<T>& result, Deadline deadline, std::initializer_list<Errc> excuses) {
    process_.stop_if_dead();
    const bool in_doubt = result.is(Errc::unavailable) && deadline.from(world_.now()) != detail::kNever;
    return !in_doubt && succeeded(result, excuses);
  }
  void explain(const Error& error, std::initializer_list<Errc> excuses);
  void explain(const Receipt& receipt, RowOrigin origin);

  std::optional<Guard> take(const Domain& domain, Deadline deadline, bool shared = false);
  bool tries_within(const Domain& domain, std::uint64_t accesses);
  Guard take_surely(const Domain& domain);
  void grow_domain(const Domain& domain);
  void use(const Domain& domain, Guard& guard);
  void use_and_unlock(const Domain& domain, std::optional<Guard> guard, Duration hold = {});
  RowBook::Sender sender(const Session& session) const { return {process_.number(), session.number}; }
  void keep_pending(const std::vector<RowBook::RowId>& rows, const Column& column,
                    const Result<Submission>& submission);
  // Gives null if the lock was not granted.
  std::shared_ptr<Term> begin_term(std::optional<Guard>& guard, bool tied);
  void work_for(Term& term);
  Dataset open_dataset();
  std::size_t pick_sample_count();
  void conclude_samples(DatasetBook::AppendId append, const Receipt& receipt,
                        RowOrigin origin = RowOrigin::plain);
  std::optional<RowRange> read_samples_from(std::optional<RowNumber> from);
  void audit_dataset();
  std::uint64_t pick_source();
  template <class Body>
  void with_source_target(Body&& body);
  std::optional<Feed> open_feed();
  Fed feed_with(const Column::Source& source, const Feed& feed, bool waits);
  Fed feed_with(const Dataset::Source& source, const Feed& feed, bool waits);
  void set_limit(ColumnId number, Deadline deadline);
  Dataset open_retained();
  void audit_retained();
  void conclude(RowBook::RowId row, const Receipt& receipt, RowOrigin origin = RowOrigin::plain);
  std::optional<Rows> read_all(ColumnId column, Guard& guard);
  Register open_register(Register::Number number);
  std::optional<Version> read_register(const Register& held, Guard& guard);
  bool transact_under(std::span<const Register> held, std::span<Guard> guards);
  void audit_registers();

  Stage& stage_;
  World& world_;
  Process& process_;
  Time held_up_until_{};
  Excuses excuses_;
  bool joining_ = false;
  bool ever_left_ = false;
  std::shared_ptr<Session> session_;
  std::uint32_t sessions_ = 0;
  std::vector<Pending> pending_;
  std::vector<std::pair<DatasetBook::AppendId, Submission>> pending_samples_;
  std::vector<Guard> kept_;
  std::unique_ptr<detail::Fabric> observer_;
};

using Act = void (Client::*)();
using Script = std::vector<Act>;

}  // namespace fablock::sim
