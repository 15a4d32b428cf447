// An exiting interpreter frees nothing that a daemon thread has. So a table may outlast it, and its file
// would then need a restore after the machine's next start.
#include <cstdlib>

#include "calls.hpp"
#include "fabric/locate.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {
namespace {

// The interpreter's lock guards these, for as long as there is one.
auto& peers = *new std::vector<std::weak_ptr<detail::Peer>>();
bool interpreter_has_ended = false;

// Any other exit() may come while Python's threads are running, or from a signal's handler.
void abandon_peers() {
  if (!interpreter_has_ended) return;
  for (const auto& known : peers) {
    const std::shared_ptr<detail::Peer> peer = known.lock();
    if (peer && !peer->forked()) detail::close_file_early(peer->pool(), [&] { return peer->abandon(); });
  }
}

}  // namespace

// It comes before any table, and so runs after the library's own handler has waited for the last rows.
void prepare_exit() {
  if (std::atexit(abandon_peers) != 0 || Py_AtExit([] { interpreter_has_ended = true; }) != 0)
    throw py::import_error("cannot register a handler for the process's exit");
}

void close_at_exit(const Table& table) {
  std::erase_if(peers, [](const auto& peer) { return peer.expired(); });
  peers.push_back(detail::Access::peer(table).weak_from_this());
}

}  // namespace fablock::python
