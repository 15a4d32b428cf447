#include "server/process.hpp"

#include "platform/threads.hpp"

namespace fablock::detail::word {
namespace {

unsigned threads_for_clients(const ServerOptions& options, std::uint32_t stripes) {
  if (options.threads != 0) return options.threads;
  return std::clamp(usable_cores() / 2, 1U, stripes == 1 ? 8U : 16U);
}

}  // namespace

ServerProcess::ServerProcess(const ServerOptions& options, std::uint32_t most_stripes)
    : options_(options),
      secret_(options.secret()),
      most_stripes_(most_stripes),
      reception_(
          secret_,
          [this](server::tcp::socket& socket) {
            return secret_ ? Intent::write : server::local_access(socket, *file_);
          },
          threads_for_clients(options, most_stripes),
          std::min(most_stripes, 2 * threads_for_clients(options, most_stripes))),
      commons_(std::make_shared<server::Commons>(most_stripes)) {}

std::string ServerProcess::bind(const std::string& address, std::optional<std::uint32_t> stripe) {
  const server::tcp::endpoint found = server::resolve(address);
  const bool is_exposed = !found.address().is_loopback();
  if (is_exposed && !secret_) {
    fail(Errc::invalid_argument, "listening on ", address,
         " needs a secret, since it is not loopback: give --secret-file or set FABLOCK_SECRET_FILE");
  }
  if (is_exposed && !options_.mirror && !options_.unmirrored) {
    fail(Errc::invalid_argument,
         "a lone server cannot tell when its whole disk has gone back, so listening on ", address,
         " needs mirrors (fablock init --mirrors 3), or --unmirrored to take that risk");
  }
  if (!stripe && most_stripes_ > 1) reception_.bundle_links();
  return text(reception_.bind(found, stripe));
}

void ServerProcess::guard_by_file() {
  if (!secret_ && !file_) file_.emplace(options_.region, Intent::read);
}

void ServerProcess::open() {
  guard_by_file();
  if (options_.steward_door) reception_.open_door(*options_.steward_door);
  reception_.open();
}

}  // namespace fablock::detail::word
