#include "server/io/local_user.hpp"

#include "platform/fail.hpp"
#include "platform/socket_owner.hpp"
#include "wire/access_description.hpp"

namespace fablock::detail::server {

Intent local_access(asio::ip::tcp::socket& socket, const Medium& file) {
  const uid_t user = owner_of_other_end(socket.native_handle()).value_or(kUnknownUser);
  if (user == kUnknownUser)
    fail(Errc::refused, "it cannot tell which user has connected, so both ends need --secret-file");
  if (const FileAccess::Rights rights = file.access().rights_of(user); rights.read)
    return rights.write ? Intent::write : Intent::read;
  fail(Errc::refused, "user ", user,
       " may not read and write its file: share a secret with --secret-file, or widen the file's mode. ",
       "A group counts only if the server's group database lists the user in it");
}

word::Bytes as_readers(word::View message) {
  word::Reader reader(message);
  const auto verb = reader.take<word::Verb>();
  if (verb == word::Verb::mirror || verb == word::Verb::bundle)
    fail(Errc::refused, "a user who may only read its file cannot be a mirror, nor can a read-only key");
  if (verb == word::Verb::machine && !reader.rest().empty() &&
      reader.take<std::uint8_t>() != word::kListMirrors)
    fail(Errc::refused, "a user who may only read its file cannot change a machine, nor can a read-only key");
  if (verb != word::Verb::attach) return {message.begin(), message.end()};
  auto [attach] = reader.take_last<word::Attach>();
  attach.read_only = 1;
  attach.urgent = 0;
  return word::message(verb, attach);
}

word::Bytes describe_access(const Medium& file) { return word::describe(file.access()); }

// While the file is private, only root, its owner and this user can be the other mirror.
void take_access(const Medium& file, word::View described) {
  if (described.empty() || (file.status().st_mode & ACCESSPERMS) != kNewFileMode) return;
  word::described_access(described).give_to(file.descriptor());
}

}  // namespace fablock::detail::server
