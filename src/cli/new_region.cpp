#include "cli/new_region.hpp"

#include "capacity/reshape.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "restore/format.hpp"
#include "restore/region_notes.hpp"
#include "table/assemble.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

struct Shape {
  FormatOptions options;
  LayoutKind kind;
  std::uint64_t table_id;

  Layout layout() const {
    Geometry geometry = plan_layout(system_platform(), options, default_protocol(), kind).geometry();
    geometry.table_id = table_id;
    return Layout(geometry);
  }
};

Shape shape_of(const NewRegion& wanted, Pool& source, const std::vector<std::string>& hosts, bool is_device) {
  const std::unique_ptr<Fabric> fabric = source.observe();
  const Layout old = read_layout(*fabric, source.spec());
  const Quotas quotas = read_quotas(*fabric, old);
  const bool stays_direct =
      wanted.fabric.empty() && wanted.mirrors <= 1 && source.spec().backend == Backend::direct;
  const bool is_direct = is_device || wanted.fabric == "direct" || stays_direct;
  const bool for_servers = wanted.mirrors > 1 || (wanted.mirrors == 0 && old.for_servers() && !is_direct);
  const auto given_or = [](auto given, auto otherwise) { return given != 0 ? given : otherwise; };
  const std::uint32_t usual_stripes = for_servers == old.for_servers() ? old.geometry().stripes
                                      : for_servers                    ? kUsualMirroredStripes
                                                                       : 1;
  return {{.peers = given_or(wanted.peers, quotas.peers),
           .domains = given_or(wanted.domains, quotas.domains),
           .size = given_or(wanted.size, quotas.size),
           .dead_after = std::chrono::floor<std::chrono::milliseconds>(old.geometry().dead_after),
           .backend = is_direct ? Backend::direct : Backend::shim,
           .profile = source.spec().profile,
           .stripes = given_or(wanted.stripes, usual_stripes),
           .hosts = is_direct && wanted.hosts.empty() ? hosts : wanted.hosts},
          for_servers ? LayoutKind::for_servers : LayoutKind::with_tools,
          old.salt()};
}

[[noreturn]] void fail_too_small(const Error& error) {
  fail(error.code(), error.what(), error.code() == Errc::pool_full ? ": give a larger --size" : "");
}

// The table that a device has may have gone on after the backup, or be another one.
std::optional<Epoch> epochs_of_device(const std::string& device, const RestoreOptions& options) {
  if (!has_had_a_table(device)) return {};
  const Result<OldTable> old = attempt([&] { return read_old_table(device); });
  if (old && old->own_job) refuse_own_job();
  if (old) return old->floors.epoch;
  if (options.above) return {};
  fail(Errc::invalid_argument, "cannot tell how high the epochs in ", device,
       " went, so give the highest that was granted as --above (", old.error().what(), ")");
}

}  // namespace

void add_new_region(CLI::App& command, NewRegion& wanted) {
  CLI::Option* const to =
      command
          .add_option("--to", wanted.path,
                      "Leave the file as it is, and make this new file or DAX device of it")
          ->type_name("NEW");
  const auto add_count = [&](const char* name, std::uint32_t& count, std::uint32_t most,
                             const char* description) {
    command.add_option(name, count, description)
        ->transform(whole_number(most))
        ->check(CLI::PositiveNumber.description(""))
        ->needs(to);
  };
  add_count("--peers", wanted.peers, kMaxPeers, "The most peers at one time");
  add_count("--domains", wanted.domains, kMaxDomains, "The most domains at one time");
  add_size_option(command, "--size", wanted.size, "The new region's size")->needs(to);
  add_count("--stripes", wanted.stripes, UINT32_MAX, "The stripes that the new region is spread over");
  command.add_option("--mirrors", wanted.mirrors, "The servers that keep each stripe")
      ->check(CLI::IsMember({1, 3}))
      ->needs(to);
  command.add_option("--fabric", wanted.fabric, "The new region's back end")
      ->check(CLI::IsMember({"shim", "direct"}))
      ->type_name("")
      ->needs(to);
  command.add_option("--hosts", wanted.hosts, "Direct only: the hosts that share the seats")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("HOST,...")
      ->needs(to);
  command
      .add_flag("--force", wanted.replaces_a_device, "Replace the table of a DAX device, revoking its peers")
      ->needs(to);
}

void check_new_region(const NewRegion& wanted) {
  if (word::is_remote(wanted.path))
    fail(Errc::invalid_argument, "--to needs a path: serve that file afterwards");
  const bool is_device = std::filesystem::is_character_file(wanted.path);
  if (wanted.mirrors > 1 && (is_device || wanted.fabric == "direct"))
    fail(Errc::invalid_argument, "--mirrors is for a file that word servers will serve");
  if (is_device && wanted.fabric == "shim")
    fail(Errc::invalid_argument, "a DAX device needs --fabric direct");
  if (!is_device && std::filesystem::exists(wanted.path))
    fail(Errc::already_exists, wanted.path, " exists: --to needs a new file");
  if (is_device && !wanted.replaces_a_device && has_had_a_table(wanted.path))
    fail(Errc::already_exists, wanted.path, " holds a region already (--force destroys it)");
}

// A size that was not given is doubled until the domains fit, which costs a sparse file nothing.
void write_new_file(const NewRegion& wanted, Pool& restored, const std::vector<std::string>& hosts) {
  constexpr std::uint64_t kLargestDoubledSize = std::uint64_t{4} << 40;
  Shape shape = shape_of(wanted, restored, hosts, /*is_device=*/false);
  const auto can_double = [&] { return wanted.size == 0 && shape.options.size <= kLargestDoubledSize; };
  for (;; shape.options.size *= 2) {
    const Result<Layout> layout = attempt([&] { return shape.layout(); });
    if (!layout && can_double()) continue;
    const Result<> made = attempt([&] {
      create_backup_file(
          wanted.path, pool_spec(layout.value(), shape.options), shape.options.hosts, BackupSource::path,
          [&](Pool& target) { reshape_table(restored, target, *layout, quotas_of(shape.options)); });
    });
    if (made) return;
    if (!made.is(Errc::pool_full) || !can_double()) fail_too_small(made.error());
  }
}

// Nobody can open a device until it has been filled, so its own restore is a part of that.
Restored write_new_device(const NewRegion& wanted, Pool& restored, const std::vector<std::string>& hosts,
                          const RestoreOptions& options) {
  const Shape shape = shape_of(wanted, restored, hosts, /*is_device=*/true);
  const Layout layout = shape.layout();
  const Quotas quotas = quotas_of(shape.options);
  const PoolSpec spec = pool_spec(layout, shape.options);
  if (const Result<> fits = attempt([&] { rehearse_reshaping(restored, spec, layout, quotas); }); !fits)
    fail_too_small(fits.error());
  RestoreOptions again{
      .above = read_floors(*restored.observe(), read_layout(*restored.observe(), restored.spec()), 0).epoch};
  const auto look = [&] { again.above = std::max(again.above, epochs_of_device(wanted.path, options)); };
  Restored done;
  const auto fill = [&](Pool& device) {
    reshape_table(restored, device, layout, quotas);
    NoteFiles here(wanted.path);
    RegionNotes notes(here, device);
    done = restore_table(system_platform(), device, notes, again);
  };
  create_pool(wanted.path, spec, wanted.replaces_a_device, fill, shape.options.hosts, look,
              [](Pool& old) { end_old_jobs(system_platform(), old); });
  return done;
}

}  // namespace fablock::cli
