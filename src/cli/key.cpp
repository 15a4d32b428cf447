#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sysexits.h>

#include <filesystem>

#include "cli/command.hpp"
#include "platform/descriptor.hpp"
#include "platform/fail.hpp"
#include "wire/secret.hpp"

namespace fablock::cli {
namespace {

namespace word = detail::word;
using detail::Descriptor;
using detail::fail;
using detail::fail_errno;
using word::Key;
using word::Keys;

struct KeyArguments {
  std::string action, file, name;
  bool read_only = false;
};

Keys::iterator find_key(Keys& keys, const KeyArguments& arguments) {
  const auto found = std::ranges::find(keys, arguments.name, &Key::name);
  if (found == keys.end()) fail(Errc::not_found, arguments.file, " has no key named ", arguments.name);
  return found;
}

void add(Keys& keys, const KeyArguments& arguments) {
  if (std::ranges::count(keys, arguments.name, &Key::name) != 0)
    fail(Errc::already_exists, arguments.file, " has a key named ", arguments.name, " already");
  if (keys.size() == word::kMaxKeys)
    fail(Errc::invalid_argument, "a file has at most ", word::kMaxKeys, " keys");
  if (keys.empty() && arguments.read_only)
    fail(Errc::invalid_argument,
         "a file's first key is the one that its servers use, so it cannot be read-only");
  Key::Material material;
  if (getentropy(material.data(), material.size()) != 0) fail_errno("getentropy");
  keys.push_back(Key::named(arguments.name, material, arguments.read_only));
}

void use(Keys& keys, const KeyArguments& arguments) {
  const auto key = find_key(keys, arguments);
  if (key->read_only && key != keys.begin())
    fail(Errc::invalid_argument, "the key ", arguments.name,
         " is read-only, so no server could work with it");
  std::rotate(keys.begin(), key, key + 1);
}

void drop(Keys& keys, const KeyArguments& arguments) {
  const auto key = find_key(keys, arguments);
  if (key == keys.begin())
    fail(Errc::invalid_argument, "the key ", arguments.name,
         " is in use: first choose another with `fablock key use`");
  keys.erase(key);
}

// A server that reads the file sees all of the change or none. The file keeps its owner and mode.
void replace(const std::filesystem::path& file, const std::string& content) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor written(mkostemp(draft.data(), O_CLOEXEC));
  if (!written) fail_errno("cannot write beside " + file.string());
  struct stat old {};
  const bool is_like_old =
      stat(file.c_str(), &old) != 0 || (fchown(written.get(), old.st_uid, old.st_gid) == 0 &&
                                        fchmod(written.get(), old.st_mode & ACCESSPERMS) == 0);
  if (is_like_old && write(written.get(), content.data(), content.size()) == std::ssize(content) &&
      fsync(written.get()) == 0 && rename(draft.c_str(), file.c_str()) == 0)
    return;
  const int cause = errno;
  unlink(draft.c_str());
  errno = cause;
  fail_errno("cannot replace " + file.string());
}

void change(const KeyArguments& arguments, void (*step)(Keys&, const KeyArguments&)) {
  const std::filesystem::path file =
      std::filesystem::weakly_canonical(std::filesystem::absolute(arguments.file));
  // Two changes at once must not undo each other.
  const Descriptor folder(open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || flock(folder.get(), LOCK_EX) != 0) fail_errno("cannot lock the folder of " + arguments.file);
  const bool is_new = step == add && !std::filesystem::exists(file);
  if (std::filesystem::is_other(file)) fail(Errc::invalid_argument, arguments.file, " is no regular file");
  Keys keys = is_new ? Keys() : word::read_secret(arguments.file).keys();
  step(keys, arguments);
  replace(file, word::key_file_of(keys));
  if (fsync(folder.get()) != 0) fail_errno("cannot sync the folder of " + arguments.file);
  if (is_new) fmt::print("made the key file {}, since there was none\n", arguments.file);
}

void list(const Keys& keys) {
  for (const Key& key : keys)
    fmt::print("{}\t{}{}\n", key.name(), key.read_only ? "read" : "write",
               &key == keys.data() ? "\tin use" : "");
}

int run_key(const KeyArguments& arguments) {
  const std::string& action = arguments.action;
  if (arguments.file.empty()) fail(Errc::invalid_argument, "FILE must not be empty");
  if (arguments.name.empty() != (action == "list"))
    fail(Errc::invalid_argument, "`key ", action, action == "list" ? "` takes no NAME" : "` needs a NAME");
  if (arguments.read_only && action != "add")
    fail(Errc::invalid_argument, "--read-only is only for `key add`");
  if (action == "list" || action == "show") {
    Keys keys = word::read_secret(arguments.file).keys();
    action == "list" ? list(keys) : fmt::print("{}", word::key_file_of({*find_key(keys, arguments)}));
  } else {
    change(arguments, action == "add" ? add : action == "use" ? use : drop);
  }
  return EX_OK;
}

}  // namespace

Action declare_key(CLI::App& command) {
  const auto arguments = std::make_shared<KeyArguments>();
  command.add_option("ACTION", arguments->action, "`show` prints a file with that key alone, for a client")
      ->required()
      ->check(CLI::IsMember({"add", "list", "show", "use", "remove"}));
  command.add_option("FILE", arguments->file, "The servers' --secret-file")->required();
  command.add_option("NAME", arguments->name, "The key");
  command.add_flag("--read-only", arguments->read_only, "The new key can neither write nor revoke");
  add_examples(command, {"fablock key add secret reports --read-only", "fablock key show secret reports",
                         "fablock key list secret"});
  return [arguments] { return detail::attempt([&] { return run_key(*arguments); }).value(); };
}

}  // namespace fablock::cli
