#include "restore/restore.hpp"
#include "region/header.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sysexits.h>

#include <fstream>
#include <set>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/label.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "platform/system.hpp"
#include "restore/old_jobs.hpp"
#include "restore/region_notes.hpp"
#include "server/io/stripe_file.hpp"
#include "server/server.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

struct RestoreArguments {
  RegionArguments region;
  std::optional<Epoch> above;
  std::string save_to;
  bool json = false;
};

// It is added to, since an earlier restore may have written there. A line that one left unfinished stays
// apart.
void add_durably(const std::string& path, const FileAccess& region, const std::vector<Json>& objects) {
  const Result<Descriptor> opened =
      attempt([&] { return region.open_companion(path, O_RDWR | O_CREAT | O_APPEND); });
  if (!opened)
    fail(opened.error().code(), "cannot save to ", opened.error().what(), "; or restore with --save-to");
  const Descriptor& file = *opened;
  const auto add = [&](std::string_view rest) {
    while (!rest.empty()) {
      const ssize_t written = write(file.get(), rest.data(), rest.size());
      if (written < 0) fail_errno(path);
      rest.remove_prefix(written);
    }
  };
  char last = 0;
  if (pread(file.get(), &last, 1, lseek(file.get(), 0, SEEK_END) - 1) == 1 && last != '\n') add("\n");
  for (const Json& object : objects) add(object.dump() + '\n');
  if (fsync(file.get()) != 0) fail_errno(path);
  sync_folder_of(path);
}

void save_rows(const std::string& path, const FileAccess& region, std::span<const TakenRow> rows) {
  std::vector<Json> objects;
  for (const TakenRow& row : rows) {
    Json& saved = objects.emplace_back(Json{{"domain", row.domain},
                                            {"position", row.position},
                                            {"epoch", row.epoch},
                                            {"base64", base64(row.contents)}});
    if (row.block) saved["block"] = true;
  }
  add_durably(path, region, objects);
}

// Keeps the losses until a restore has printed them.
std::string losses_file(const std::string& rows_file, std::uint64_t table_id) {
  return fmt::format("{}.losses-{:x}", rows_file, table_id);
}

void note_losses(const std::string& path, const FileAccess& region, std::span<const Loss> losses) {
  std::vector<Json> objects;
  for (const Loss& loss : losses) objects.push_back(Json::array({loss.domain, loss.what}));
  add_durably(path, region, objects);
}

// Adds those of any restore that was cut short.
void recall_losses(const std::string& path, const FileAccess& region, std::vector<Loss>& losses) {
  if (!attempt([&] { return region.open_companion(path, O_RDWR); })) return;
  std::set<std::pair<std::string, std::string>> known;
  for (const Loss& loss : losses) known.emplace(loss.domain, loss.what);
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const Json noted = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!noted.is_array() || noted.size() != 2 || !noted[0].is_string() || !noted[1].is_string()) continue;
    if (Loss loss{noted[0], noted[1]}; known.emplace(loss.domain, loss.what).second)
      losses.push_back(std::move(loss));
  }
}

// A region that refuses to be looked at is out of service already, and then this gives false.
bool refuse_early(const std::string& region, const OpenOptions& open, NoteFiles& here,
                  const RestoreOptions& options) {
  const auto pool = attempt([&] { return open_pool(region, open); });
  if (!pool) return false;
  RegionNotes notes(here, **pool);
  const Result<> restorable = attempt([&] { require_restorable(system_platform(), **pool, notes, options); });
  if (!restorable.is(Errc::refused) && !restorable.is(Errc::bad_region)) restorable.value();
  return static_cast<bool>(restorable);
}

// No note of a mirror's counts, and the restore would learn that only once it had closed every stripe.
void require_above_for_mirrors(const std::string& url, const RestoreOptions& options) {
  const auto is_lone = [](const std::vector<std::string>& servers) { return servers.size() == 1; };
  if (options.above || std::ranges::any_of(word::parse_url(url), is_lone)) return;
  fail(Errc::invalid_argument,
       "no note can say how high earlier restores raised the epochs of mirrors, so give --above: the highest "
       "epoch that you know was granted, or that a restore printed");
}

// Or it would take the others for lost, and take out every row that they have a part of.
void require_every_stripe(const std::string& file) {
  if (const std::optional<std::uint32_t> stripe = server::stripe_served_elsewhere(file)) {
    fail(Errc::invalid_argument, "stripe ", *stripe, " is not served from ", file,
         ": start every stripe's server on the best file that it has, and restore their URL");
  }
}

Restored restore_region(const RegionArguments& region, const RestoreOptions& options) {
  const bool remote = word::is_remote(region.path);
  NoteFiles here(region.path);
  Restored restored;
  if (!remote) mend_label(Medium(region.path));
  const bool copy = !remote && is_copy(Medium(region.path));
  std::optional<word::LocalServers> servers;
  if (!remote && !opens_by_path(region.path)) {
    require_every_stripe(region.path);
    servers.emplace(word::ServerOptions{.region = region.path,
                                        .secret_file = region.options.secret_file,
                                        .threads = 1,
                                        .table_id_in = table_id_in});
  }
  const std::string name = servers ? servers->url() : region.path;
  const bool in_service = refuse_early(name, region.options, here, options);
  if (remote && !in_service) require_above_for_mirrors(name, options);
  const bool original = remote ? in_service : !copy;  // Servers that are out of service may have a copy.
  if (original && in_service && is_in_an_old_job(system_platform(), *open_pool(name, region.options)))
    refuse_own_job();
  const auto rewrite = [&](Pool& pool, auto...) {
    if (original || remote)
      end_old_jobs(system_platform(), pool, original ? OldJobs::all : OldJobs::orphaned);
    RegionNotes notes(here, pool);
    restored = restore_table(system_platform(), pool, notes, options);
  };
  word::is_remote(name) ? word::restore_pool(name, region.options, rewrite)
                        : restore_file(name, region.options, rewrite);
  return restored;
}

void report(const RestoreArguments& arguments, const Restored& restored,
            const std::optional<std::string>& saved_to) {
  if (arguments.json) {
    Json losses = Json::array();
    for (const Loss& loss : restored.losses)
      losses.push_back(
          {{"domain", loss.domain.empty() ? Json() : Json(loss.domain)}, {"message", loss.what}});
    return print_json({{"region", arguments.region.path},
                       {"dirty_domains", restored.domains},
                       {"epochs_above", restored.floors.epoch},
                       {"losses", losses},
                       {"saved_to", saved_to ? Json(*saved_to) : Json()}});
  }
  for (const Loss& loss : restored.losses)
    print((loss.domain.empty() ? "" : loss.domain + ": ") + loss.what + '\n');
  if (saved_to) print(fmt::format("the rows that were taken out are in {}\n", *saved_to));
  print(fmt::format("restored {}: every life is revoked, {} {} dirty, and epochs go on above {}\n",
                    arguments.region.path, restored.domains,
                    restored.domains == 1 ? "domain is" : "domains are", restored.floors.epoch));
}

int restore(const RestoreArguments& arguments) {
  const std::string& region = arguments.region.path;
  std::string path = arguments.save_to;
  // The operator's own name for the file may be a link.
  if (std::error_code unknown; std::filesystem::is_symlink(path, unknown))
    path = std::filesystem::weakly_canonical(path, unknown);
  if (path.empty())
    path = word::is_remote(region) ? (state_folder() / "taken-rows.jsonl").string()
                                   : region + ".taken-rows.jsonl";
  const FileAccess writers(region);
  std::optional<std::string> saved_to;
  const auto save = [&](std::span<const TakenRow> rows) { save_rows(saved_to.emplace(path), writers, rows); };
  const auto note = [&](std::uint64_t table_id, std::span<const Loss> losses) {
    note_losses(losses_file(path, table_id), writers, losses);
  };
  Restored restored = restore_region(arguments.region, {arguments.above, save, note});
  const std::string noted = losses_file(path, restored.table_id);
  const std::size_t own = restored.losses.size();
  recall_losses(noted, writers, restored.losses);
  if (restored.losses.size() > own && access(path.c_str(), F_OK) == 0) saved_to = path;
  report(arguments, restored, saved_to);
  unlink(noted.c_str());
  return EX_OK;
}

}  // namespace

Action declare_restore(CLI::App& command) {
  const auto arguments = std::make_shared<RestoreArguments>();
  add_region(command, arguments->region);
  command.add_option("--above", arguments->above, "An epoch known to have been granted")
      ->transform(whole_number(low_bits(kEpochBits)))
      ->type_name("EPOCH");
  command
      .add_option("--save-to", arguments->save_to,
                  "Where to add the rows that are taken out of their columns")
      ->type_name("FILE");
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock restore pool", "fablock restore tcp://one:7411,two:7411 --secret-file secret"});
  return [arguments] { return restore(*arguments); };
}

}  // namespace fablock::cli
