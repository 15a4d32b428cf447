// TCP between simulated machines: ordered streams of bytes that take time, and can be held up or broken.
// Its events, and those of the servers, run on one thread of no process.
#pragma once

#include <map>
#include <set>

#include "sim/core.hpp"
#include "wire/bytes.hpp"

namespace fablock::sim {

using detail::word::Bytes;
using detail::word::View;

using Machine = std::uint32_t;  // A process's number, or a server's.
inline constexpr Machine kAnyMachine = ~Machine{0};

class Wires;

// One end of a connection. Its owner must close it.
class End {
 public:
  End(Wires& wires, Machine machine) : wires_(wires), machine_(machine) {}

  void send(View bytes);
  // What has been sent and has not arrived.
  std::size_t bytes_under_way() const { return bytes_under_way_; }
  Bytes take_arrived() { return std::exchange(arrived_, {}); }
  // Whether nothing more will arrive.
  bool broken() const { return broken_; }
  void close();

  std::function<void()> on_change;  // It must not wait.

 private:
  friend Wires;
  struct Packet {
    enum Kind : std::uint8_t { open, data, close };
    Kind kind;
    Time due;
    Bytes bytes;
  };

  Wires& wires_;
  const Machine machine_;
  std::weak_ptr<End> self_;
  std::shared_ptr<End> other_;  // Until this end has nothing more to say.
  std::deque<Packet> leaving_;
  std::size_t bytes_under_way_ = 0;
  Bytes arrived_;
  bool closed_ = false, broken_ = false;
};

class Wires {
 public:
  using Accept = std::function<void(std::shared_ptr<End>)>;

  Wires(Core& core, Duration round_trip);
  // Ends its thread, and drops the events that are left.
  void stop();

  // Runs the event on the wires' thread.
  void at(Time time, std::function<void()> event);

  // With nothing to accept them, calls are refused.
  void listen(const std::string& address, Machine machine, Accept accept);
  std::shared_ptr<End> connect(Machine from, const std::string& address);

  // Holds up what goes one way, as TCP does when its packets are lost.
  void cut(Machine from, Machine to, Duration duration);
  void heal();
  // Adds so much to every round trip to the machine.
  void set_distance(Machine machine, Duration distance) { distances_[machine] = distance; }
  // The two talk as over loopback.
  void put_together(Machine one, Machine other) { together_.insert(std::minmax(one, other)); }
  // What each machine takes to send a byte. At first they send 8 Gbit/s.
  void set_byte_time(Duration each) { byte_time_ = each; }
  // Breaks the machine's connections, and loses what was on them. Quietly, the other ends are not told.
  void reset(Machine machine, bool quietly = false);
  // How many connections the machine has tried to make, and how many packets it has sent to another.
  std::uint64_t calls(Machine machine) { return calls_[machine]; }
  std::uint64_t packets(Machine from, Machine to) { return packets_[{from, to}]; }
  std::uint64_t bytes_from(Machine machine) { return bytes_[machine]; }
  // Tells the machine's ends to look again.
  void rouse(Machine machine);

 private:
  friend End;
  struct Cut {
    Machine from, to;
    Time until;
  };
  struct Listener {
    Machine machine;
    Accept accept;
  };

  std::shared_ptr<End> make_end(Machine machine);
  std::vector<std::shared_ptr<End>> ends_of(Machine machine);
  void transmit(End& from, End::Packet::Kind kind, View bytes = {});
  void carry(const std::shared_ptr<End>& from);
  void deliver(End& from, const End::Packet& packet);
  void release_held();

  Core& core_;
  const Duration round_trip_;
  Duration byte_time_{1};
  std::multimap<Time, std::function<void()>> events_;
  Thread& thread_;
  bool stopped_ = false;
  std::map<std::string, Listener> listeners_;
  std::map<Machine, std::vector<std::weak_ptr<End>>> ends_;
  std::map<Machine, Time> sending_until_;
  std::map<Machine, Duration> distances_;
  std::set<std::pair<Machine, Machine>> together_;
  std::map<Machine, std::uint64_t> calls_, bytes_;
  std::map<std::pair<Machine, Machine>, std::uint64_t> packets_;
  std::vector<Cut> cuts_;
  std::vector<std::shared_ptr<End>> held_;
};

}  // namespace fablock::sim
