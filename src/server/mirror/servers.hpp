// Mirrors as real servers: on files and sockets, in this process.
#pragma once

#include <optional>

#include "platform/descriptor.hpp"
#include "server/mirror/messages.hpp"
#include "server/server.hpp"

namespace fablock::detail::server::machine {
class Machine;
}

namespace fablock::detail::server::mirror {

struct Place {
  // tcp://A+B+C for three machines with all stripes, or tcp://A+B+C,D+E+F with the mirrors of each.
  std::string cluster;
  // Of every stripe. With kNobody it has those whose address is ServerOptions::listen.
  Number mirror = 0;
  std::optional<std::uint32_t> stripe{};  // Only this one, for good. Other processes may share the file.
  bool passing_ports = false;             // They differ at each start, which is no move.
  bool joins = false;                     // It starts with no mirror, and the URL names any of the machines.
  // With no `mirror`, the address at which others call it, if that is not ServerOptions::listen.
  std::string advertised{};
};

// Makes sure that there is a file to serve. If it is missing, empty or has lost its label or its end, this
// waits for another mirror to say what the region is, and makes one that the others will fill. `give_up` is
// called between tries, and should take some time. False if it gave up.
bool await_file(const word::ServerOptions& options, const Place& place, const std::function<bool()>& give_up);

// One machine's mirrors. An empty `listen` means their addresses in the cluster. Otherwise each of those
// takes the next port.
class MirrorServers {
 public:
  // As MirrorOptions::on_lead. It is called on that stripe's thread.
  using OnLead = std::function<void(std::uint32_t stripe, Term)>;

  MirrorServers(
      const word::ServerOptions& options, const Place& place,
      const OnLead& on_lead = [](std::uint32_t, Term) {});
  ~MirrorServers();

  const std::string& url() const { return url_; }
  // For a client on this machine. It names only this machine, since all the others may leave, unless that has
  // just one stripe for good.
  const std::string& own_url() const { return own_url_; }
  // Before stop(), while their stewards still run. Those that lead hand over, side by side.
  void leave();
  Result<> stop();

 private:
  std::unique_ptr<machine::Machine> machine_;
  std::string url_, own_url_;
};

// Free ports on loopback for a whole cluster, since each mirror must know the others' before it starts.
// Nothing but a server that names one can take it while this lasts.
class LocalPorts {
 public:
  explicit LocalPorts(std::uint32_t stripes);

  const std::string& url() const { return url_; }

 private:
  std::vector<Descriptor> held_;
  std::string url_;
};

// Where a cluster on one machine keeps that mirror's file.
std::string local_file(const std::string& region, Number mirror);

}  // namespace fablock::detail::server::mirror
