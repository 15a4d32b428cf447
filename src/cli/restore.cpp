#include "restore/restore.hpp"
#include "region/header.hpp"

#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/new_region.hpp"
#include "cli/restore_files.hpp"
#include "cli/stopped_server.hpp"
#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/label.hpp"
#include "fabric/file/latest.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "platform/system.hpp"
#include "restore/old_jobs.hpp"
#include "restore/region_notes.hpp"
#include "restore/rehearsal.hpp"
#include "server/io/stripe_file.hpp"
#include "server/machine/calls.hpp"
#include "server/server.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

struct RestoreArguments {
  RegionArguments region;
  std::optional<Epoch> above;
  std::string save_to;
  bool accept_loss = false;
  bool json = false;
  NewRegion to{};
};

// Fails if the restore would, while the region still works. One that refuses to be looked at is out of
// service already, and then this gives false.
bool refuse_early(Pool& pool, NoteFiles& here, const RestoreOptions& options) {
  RegionNotes notes(here, pool);
  const Result<> restorable = attempt([&] { require_restorable(system_platform(), pool, notes, options); });
  if (!restorable.is(Errc::refused) && !restorable.is(Errc::bad_region)) restorable.value();
  return static_cast<bool>(restorable);
}

// No note of a mirror's counts, and the restore would learn that only once it had closed every stripe.
void require_above_for_mirrors(const std::string& url, const OpenOptions& open,
                               const RestoreOptions& options) {
  const auto is_lone = [&](const std::vector<std::string>& servers) {
    using detail::server::machine::RemoteMachine;
    const RemoteMachine first(servers.front(), word::read_secret(open.secret_file));
    return servers.size() == 1 &&
           !attempt([&] { first.list(std::chrono::seconds(3), RemoteMachine::Measure::no); });
  };
  if (options.above || std::ranges::any_of(word::parse_url(url), is_lone)) return;
  fail(Errc::invalid_argument,
       "no note can say how high earlier restores raised the epochs of mirrors, so give --above: the highest "
       "epoch that you know was granted, or that a restore printed");
}

// Or it would take the others for lost, and take out every row that they have a part of.
void require_every_stripe(const std::string& file) {
  if (const std::optional<std::uint32_t> stripe = server::stripe_served_elsewhere(file)) {
    fail(Errc::invalid_argument, "stripe ", *stripe, " is not served from ", file,
         ", or was not when another took writes: start every stripe's server on the best file that it has, "
         "and restore their URL");
  }
}

std::string lines_of(std::span<const Loss> losses) {
  std::string lines;
  for (const Loss& loss : losses) lines += (loss.domain.empty() ? "" : loss.domain + ": ") + loss.what + '\n';
  return lines;
}

Json json_of(std::span<const Loss> losses) {
  Json list = Json::array();
  for (const Loss& loss : losses)
    list.push_back({{"domain", loss.domain.empty() ? Json() : Json(loss.domain)}, {"message", loss.what}});
  return list;
}

class RestoreCommand {
 public:
  explicit RestoreCommand(const RestoreArguments& arguments)
      : arguments_(arguments),
        path_(arguments.region.path),
        open_(arguments.region.options),
        files_(path_, arguments.save_to),
        here_(path_),
        options_{
            .above = arguments.above,
            .save = [this](std::span<const TakenRow> rows) { files_.save(rows); },
            .note = [this](std::uint64_t id, std::span<const Loss> losses) { files_.note(id, losses); }} {}

  void run() {
    if (!arguments_.to.path.empty()) return restore_to_new_region();
    restore_in_place();
    report(path_, all_losses(restored_));
    files_.forget(restored_.table_id);
    files_.forget(pool_id_);
  }

 private:
  void restore_in_place() {
    if (word::is_remote(path_)) {
      restore_through_servers(path_);
    } else {
      mend_label(Medium(path_));
      is_copy_ = is_copy(Medium(path_));
      opens_by_path(path_) ? restore_mapped_file() : restore_servers_file();
    }
  }

  void restore_to_new_region() {
    if (word::is_remote(path_) || Medium(path_).is_device())
      fail(Errc::invalid_argument, "--to reads a file: take a backup of ", path_, " first, and restore that");
    check_new_region(arguments_.to);
    mend_label(Medium(path_));
    is_copy_ = is_copy(Medium(path_));
    if (opens_by_path(path_)) {
      const std::shared_ptr<Pool> pool = open_file_alone(path_, open_);
      ask_marks(*pool);
      return copy_restored(*pool);
    }
    const word::LocalServers servers = serve_file();
    survey_servers(servers.url());
    const auto pool = attempt([&] { return word::open_pool_to_replace(servers.url(), open_); });
    if (pool.is(Errc::refused))
      fail(Errc::refused, path_, " cannot be read until it has been restored in place (", pool.error().what(),
           ")");
    copy_restored(*pool.value());
  }

  // The source is restored only in memory. The new region is then restored as any backup is, which checks the
  // copy, and leaves the notes and marks that later restores go by.
  void copy_restored(Pool& source) {
    const NewRegion& to = arguments_.to;
    const bool is_original = !is_copy_ || is_served_original_;
    if (is_original) refuse_if_in_own_job(source);
    refuse_losses_in(source);
    OverlayPool overlay(source);
    if (is_original) end_old_jobs(system_platform(), overlay);
    RegionNotes notes(here_, source);
    restored_ = restore_in_overlay(system_platform(), overlay, notes, options_);
    const Restored again = std::filesystem::is_character_file(to.path)
                               ? write_new_device(to, overlay, named_hosts(source), options_)
                               : restore_new_file(overlay, named_hosts(source));
    restored_.floors = again.floors;
    // A row that is damaged stays so, and both restores name it.
    for (const Loss& loss : again.losses) {
      if (std::ranges::count(restored_.losses, loss) == 0) restored_.losses.push_back(loss);
    }
    report(to.path, all_losses(restored_));
  }

  Restored restore_new_file(Pool& restored, const std::vector<std::string>& hosts) const {
    const NewRegion& to = arguments_.to;
    write_new_file(to, restored, hosts);
    const RestoreArguments of_copy{.region = {to.path, open_},
                                   .above = restored_.floors.epoch,
                                   .save_to = arguments_.save_to,
                                   .accept_loss = !restored_.losses.empty()};
    RestoreCommand copy(of_copy);
    copy.restore_in_place();
    copy.files_.forget(copy.restored_.table_id);
    if (to.mirrors > 1) mark_as_mirrored(to.path);
    return copy.restored_;
  }

  void ask_marks(Pool& pool) {
    const auto [has_all_writes, mark] = writes_kept_by(pool, here_.folders());
    options_.ordered_writes = has_all_writes;
    if (mark)
      pool_losses_ = {
          {{}, text("the file lacks writes, or may: the mark ", *mark, " remembers later state")}};
    options_.lacks_writes = !pool_losses_.empty();
  }

  void restore_mapped_file() {
    if (const auto pool = attempt([&] { return open_pool(path_, open_); }); pool && !is_copy_)
      refuse_if_in_own_job(**pool);
    const auto look = [&](Pool& pool) {
      ask_marks(pool);
      refuse_losses_in(pool);
      require_writable_mark();
      refuse_early(pool, here_, options_);
      files_.note(pool_id_, pool_losses_);
    };
    if (!is_copy_) jobs_to_end_ = OldJobs::all;
    const auto rewrite = [&](Pool& pool) {
      dismiss_jobs(pool);
      rewrite_table(pool);
    };
    restore_file(path_, open_, rewrite, look);
  }

  // It must come before refuse_early(), which proves that the notes can be written by replacing them.
  void require_writable_mark() const {
    const Medium medium(path_);
    Marks(medium, read_label(medium).id).require_writable();
  }

  word::LocalServers serve_file() {
    require_every_stripe(path_);
    is_served_original_ = jobs_of_stopped_server(path_).has_value();
    return word::LocalServers({.region = path_,
                               .secret_file = open_.secret_file,
                               .restores_a_copy = is_copy_,
                               .threads = 1,
                               .table_id_in = table_id_in});
  }

  void restore_servers_file() { restore_through_servers(serve_file().url()); }

  void restore_through_servers(const std::string& url) {
    const bool remote = word::is_remote(path_);
    const bool in_service = look_at_servers(url);
    // Servers that are out of service may have a copy. A file that has only been served has no stamp to say.
    const bool original = remote ? in_service : !is_copy_ || is_served_original_;
    if (original && in_service) refuse_if_in_own_job(*word::open_pool_to_replace(url, open_));
    jobs_to_end_ = original ? OldJobs::all : OldJobs::orphaned;
    files_.note(pool_id_, pool_losses_);
    word::restore_pool(url, open_, [&](Pool& pool, auto...) {
      dismiss_jobs(pool);  // Even if it is refused now, since a second try could not tell whose they are.
      refuse_losses_in(pool, "Its data is unchanged, but its servers take no clients until a restore ends");
      rewrite_table(pool);
    });
  }

  void survey_servers(const std::string& url) {
    const word::StripeSurvey survey = word::survey_stripes(url, open_);
    pool_id_ = survey.pool_id;
    for (const std::string& sentence : survey.losses) pool_losses_.push_back({{}, sentence});
    files_.recall(pool_id_, pool_losses_);
    options_.lacks_writes = !pool_losses_.empty();
    options_.ordered_writes = !options_.lacks_writes;
  }

  // Refuses the restore for all that can be seen before the servers are shut. True if they are in service.
  bool look_at_servers(const std::string& url) {
    survey_servers(url);
    const auto pool = attempt([&] { return word::open_pool_to_replace(url, open_); });
    if (!arguments_.accept_loss) refuse_foreseen_losses(pool, kUnchanged);
    const bool in_service = pool && refuse_early(**pool, here_, options_);
    if (word::is_remote(path_) && !in_service) require_above_for_mirrors(url, open_, options_);
    if (word::is_remote(path_) && !in_service && !arguments_.accept_loss) {
      refuse_foreseen_losses(
          attempt([&] { return word::open_refused_stripes(url, open_); }),
          "Its data is unchanged, but the stripes that were out of service stay so until a restore ends");
    }
    return in_service;
  }

  // What fails here is tried again once nobody else can write.
  void refuse_foreseen_losses(const Result<std::shared_ptr<Pool>>& pool, std::string_view state) {
    const Result<Restored> foreseen = attempt([&] {
      RegionNotes notes(here_, *pool.value());
      return rehearse_restore_in_service(system_platform(), **pool, notes, options_);
    });
    refuse(foreseen ? all_losses(*foreseen) : pool_losses_, state);
  }

  static void refuse_if_in_own_job(Pool& pool) {
    if (is_in_an_old_job(pool)) refuse_own_job();
  }

  // For a pool that nobody else can write.
  void refuse_losses_in(Pool& pool, std::string_view state = kUnchanged) {
    if (arguments_.accept_loss) return;
    RegionNotes notes(here_, pool);
    refuse(all_losses(rehearse_restore(system_platform(), pool, notes, options_)), state);
    options_.rehearsed = true;
  }

  void refuse(std::span<const Loss> losses, std::string_view state) const {
    if (losses.empty()) return;
    if (arguments_.json) print_json({{"region", path_}, {"restored", false}, {"losses", json_of(losses)}});
    fail(Errc::corrupt, path_, " is not restored, because a restore would end with these losses:\n",
         lines_of(losses), state, ". Put back a better copy, or run this again with --accept-loss");
  }

  // Every life must have been revoked.
  void dismiss_jobs(Pool& pool) const {
    if (jobs_to_end_) end_old_jobs(system_platform(), pool, *jobs_to_end_);
    forget_old_jobs(pool);
  }

  void rewrite_table(Pool& pool) {
    RegionNotes notes(here_, pool);
    restored_ = restore_table(system_platform(), pool, notes, options_);
    dismiss_jobs(pool);  // Those that a damaged header has hidden until now.
  }

  // With those of any restore that was cut short.
  std::vector<Loss> all_losses(const Restored& restored) {
    std::vector<Loss> losses = pool_losses_;
    losses.insert(losses.end(), restored.losses.begin(), restored.losses.end());
    files_.recall(restored.table_id, losses);
    return losses;
  }

  void report(const std::string& region, std::span<const Loss> losses) const {
    const std::optional<std::string>& saved_to = files_.saved_to();
    if (arguments_.json) {
      return print_json({{"region", region},
                         {"restored", true},
                         {"dirty_domains", restored_.domains},
                         {"epochs_above", restored_.floors.epoch},
                         {"losses", json_of(losses)},
                         {"saved_to", saved_to ? Json(*saved_to) : Json()}});
    }
    print(lines_of(losses));
    if (saved_to)
      print(fmt::format("the rows that were {} are in {}\n", losses.empty() ? "never committed" : "taken out",
                        *saved_to));
    print(fmt::format("restored {}: every life is revoked, {} {} dirty, and epochs go on above {}\n", region,
                      restored_.domains, restored_.domains == 1 ? "domain is" : "domains are",
                      restored_.floors.epoch));
  }

  static constexpr std::string_view kUnchanged = "Nothing has been changed";

  const RestoreArguments& arguments_;
  const std::string& path_;
  const OpenOptions& open_;
  RestoreFiles files_;
  NoteFiles here_;
  RestoreOptions options_;
  bool is_copy_ = false;
  bool is_served_original_ = false;
  std::optional<OldJobs> jobs_to_end_;
  std::uint64_t pool_id_ = 0;      // Of servers. Their table cannot be read while they are out of service.
  std::vector<Loss> pool_losses_;  // Those that servers and marks know of, and the table does not show.
  Restored restored_;
};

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
  command.add_flag("--accept-loss", arguments->accept_loss,
                   "Go on even if data is lost; without it, such a restore only lists the losses");
  add_new_region(command, arguments->to);
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock restore pool", "fablock restore tcp://one:7411,two:7411 --secret-file secret",
                "fablock restore monday --to larger --peers 256 --mirrors 3"});
  return [arguments] {
    RestoreCommand(*arguments).run();
    return EX_OK;
  };
}

}  // namespace fablock::cli
