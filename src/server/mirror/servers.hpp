// Mirrors as real servers: on files and sockets, in this process.
#pragma once

#include <optional>

#include "platform/descriptor.hpp"
#include "server/mirror/messages.hpp"
#include "server/server.hpp"

namespace fablock::detail::server::mirror {

struct Place {
  std::string cluster;  // tcp://a:1+b:1+c:1,d:1+e:1+f:1
  Number mirror = 0;
  std::optional<std::uint32_t> stripe{};  // Or all of them.
  bool passing_ports = false;             // They differ at each start, which is no move.
};

// Makes sure that there is a file to serve. If it is missing, empty or has lost its label or its end, this
// waits for another mirror to say what the region is, and makes one that the others will fill. `give_up` is
// called between tries, and should take some time. False if it gave up.
bool await_file(const word::ServerOptions& options, const Place& place, const std::function<bool()>& give_up);

// One mirror of one stripe, or of each. An empty `listen` means its own address in the cluster. Otherwise the
// stripes take consecutive ports.
class MirrorServers {
 public:
  // As MirrorOptions::on_lead. It is called on that stripe's thread.
  using OnLead = std::function<void(std::uint32_t stripe, Term)>;

  MirrorServers(
      const word::ServerOptions& options, const Place& place,
      const OnLead& on_lead = [](std::uint32_t, Term) {});

  const std::string& url() const { return url_; }
  // Before stop(), while their stewards still run. Those that lead hand over, side by side.
  void leave();
  Result<> stop();

 private:
  std::vector<std::unique_ptr<word::StripeServer>> servers_;
  std::string url_;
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
