// What the stripes of one process share. They may come and go while it lasts.
#pragma once

#include "server/io/commons.hpp"
#include "server/io/reception.hpp"
#include "server/server.hpp"

namespace fablock::detail::word {

class ServerProcess {
 public:
  // It may come to serve so many stripes. It has no address yet, and has not touched the file.
  ServerProcess(const ServerOptions& options, std::uint32_t most_stripes);

  // Binds HOST:PORT, and gives it with the port that it got. `stripe` is as for Reception::bind().
  std::string bind(const std::string& address, std::optional<std::uint32_t> stripe);
  // Lets callers in, once the first stripes have started.
  void open();

  const Secret& secret() const { return secret_; }
  const std::shared_ptr<server::Commons>& commons() const { return commons_; }
  server::Reception& reception() { return reception_; }
  // With no secret, this says who may connect. Call it before the first stripe starts.
  void guard_by_file();

 private:
  const ServerOptions options_;
  const Secret secret_;
  const std::uint32_t most_stripes_;
  std::optional<Medium> file_;
  server::Reception reception_;
  const std::shared_ptr<server::Commons> commons_;  // Its threads may hold the reception's sockets.
};

}  // namespace fablock::detail::word
