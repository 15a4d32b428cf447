// The table of public calls. Each row is a call, and each test is a trouble that every call must bear: the
// call keeps its deadline, keeps no lock, and never says "not done" of what it did.
//
// tests/structure/test_table_of_calls.py fails if a public header has a call that has no row.
#pragma once

#include "fablock/fablock.hpp"
#include "tests/column/scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {

// What a call has said of itself.
struct Said {
  template <class T>
  Said(const Result<T>& result) {
    if (result) return;
    error = result.error();
    const bool in_doubt = result.is(Errc::unavailable) || result.is(Errc::revoked);
    outcome = in_doubt ? Outcome::unknown : Outcome::not_committed;
  }
  Said(const Receipt& receipt) : outcome(receipt.outcome), error(receipt.error) {}

  bool is(Errc code) const { return error && error->code() == code; }
  std::string text() const { return error ? detail::text(name(error->code()), ": ", error->what()) : "done"; }

  Outcome outcome = Outcome::committed;
  std::optional<Error> error;
};

// Makes the domains that the calls use. Of two stripes, they are all on the second but for "near-1" to
// "near-4".
void furnish(const Table& table);
// All that a call may change, as text.
std::string contents(const Table& table);

// The caller's handles.
struct Handles {
  Handles(Table opened, DomainReader reader, std::string path = {});

  Table table;
  DomainReader reader;
  std::string path;  // Empty in the simulator.
  Column events{table.find("events").value()};
  std::array<Column, 2> both{events, Column(table.find("audit").value())};
  Domain plain = table.find("plain").value();
  Dataset set = Dataset::find(table, "set").value();

  // A row's `prepare` fills those that it needs.
  std::vector<Guard> guards;
  std::optional<Column::Source> source;
  std::optional<Dataset::Source> set_source;
  std::optional<Snapshot> snapshot;
  std::optional<Follower> follower;
  std::optional<Consumer> consumer;
  std::vector<Update> updates;
  std::optional<Batch> batch;
  std::optional<TemporaryFolder> folder;
  std::optional<Result<Table>> second;
  Token token;
};

struct PublicCall {
  enum Trait {
    kReads = 0,
    kChanges = 1,     // It changes contents().
    kNoDeadline = 2,  // It takes none, and may wait for as long as its own server is silent.
    kByPath = 4,      // It needs a region's name or a descriptor, which the simulator does not have.
    kGivesUp = 8,     // It may give up on a silent server, even with no deadline.
  };

  // The names of its calls, as in the headers. A remark in brackets tells overloads apart.
  std::string name;
  int traits;
  std::function<Said(Handles&, Deadline)> call;
  std::function<void(Handles&)> prepare = [](Handles&) {};

  bool has(Trait trait) const { return (traits & trait) != 0; }
};

std::vector<PublicCall> public_calls();
void PrintTo(const PublicCall& row, std::ostream* out);  // NOLINT(readability-identifier-naming)
std::string test_name(const testing::TestParamInfo<PublicCall>& info);

// The promises that one cell of the table has broken, each with its first example.
class Breaches {
 public:
  enum Promise { kEndsInTime, kWaitsItOut, kKeepsNoLock, kTellsTheTruth, kStaysAlive };

  void expect(Promise promise, bool kept, const std::string& example);
  void expect_truth(const PublicCall& row, const Said& said, bool changed, const std::string& when);
  // Fails the test unless they are just those that known_breaches.cpp lists for this cell.
  void judge(const PublicCall& row) const;

 private:
  std::map<Promise, std::string> found_;
};

}  // namespace fablock::test
