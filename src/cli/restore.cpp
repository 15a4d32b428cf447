// Puts a region back into service after its servers or its file have lost writes. The back end only shuts
// everybody out and lets them back in. What the lines mean is known on this side alone.
#include <fmt/core.h>
#include <sysexits.h>

#include "catalogue/change.hpp"
#include "catalogue/lines.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "migrate/migrate.hpp"
#include "platform/fail.hpp"
#include "region/header.hpp"
#include "server/server.hpp"
#include "table/blank.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

// More grants than one domain can see in a century of round trips over a network of 2 ms, or in four months
// of the fastest loopback.
constexpr Epoch kLostGrants = Epoch{1} << 40;
// This only adds to the margin, and sets apart two restores of the same backup.
constexpr Epoch kGrantsPerSecond = Epoch{1} << 16;
constexpr DomainIndex kBatch = 4096;

struct RestoreArguments {
  RegionArguments region;
  Epoch above = 0;
  bool json = false;
};

class Restorer {
 public:
  explicit Restorer(Pool& pool) : fabric_(pool.administer()), layout_(read_layout(*fabric_, pool.spec())) {}

  // Gives the epoch that every domain is left at.
  Epoch run(Epoch above, std::chrono::seconds age) {
    Change redo(*fabric_, layout_);
    if (redo.adopt_log()) redo.apply();
    read_records();
    Change change(*fabric_, layout_);
    auto root = change.get<Root>(kRootLine);
    Epoch highest = std::max(above, root.epoch_floor);
    for (const std::optional<Record>& record : records_)
      highest = std::max(highest, record ? record->epoch : 0);
    root.epoch_floor = highest + kLostGrants + age.count() * kGrantsPerSecond;
    if (highest > low_bits(kEpochBits) || root.epoch_floor + kLostGrants > low_bits(kEpochBits)) {
      fail(Errc::exhausted, "the region's epochs cannot be raised any further: format it again");
    }
    // The floor covers domains that were made after this disk's time. Index 0 has no entry, so it is the
    // pivot.
    change.put(kRootLine, root);
    change.commit(state_line(layout_, kCatalogueIndex), root.epoch_floor);
    forget_other_generations();
    write_records(root.epoch_floor);
    return root.epoch_floor;
  }

  std::size_t domains() const { return domains_; }

 private:
  Cell cell(DomainIndex index) const { return {layout_.domain(index).record(), layout_.salt()}; }

  // A stripe that is older than the catalogue has garbage where the newest domains should be.
  void read_records() {
    const std::uint64_t last = read_record(*fabric_, layout_, kCatalogueIndex).cargo.value;
    for (DomainIndex index = 0; index <= last; ++index) {
      if (index % kBatch == 0) {
        for (DomainIndex next = index; next <= last && next < index + kBatch; ++next)
          cell(next).request(*fabric_);
        fabric_->fence();
      }
      const Result<Record> record = attempt([&] { return unpack<Record>(cell(index).load(*fabric_)); });
      records_.push_back(record.is(Errc::corrupt) ? std::nullopt : std::optional(*record));
    }
  }

  // Where a stripe knows nothing of the domain that the catalogue has, that domain starts empty.
  void forget_other_generations() {
    for (const DomainEntry& entry : list_domains(*fabric_, layout_)) {
      ++domains_;
      std::optional<Record>& record = records_.at(entry.index);
      if (record && record->cargo.stamp == entry.stamp()) continue;
      for (std::size_t line = 0; line < DomainLines::kColumnLines; ++line) {
        post_line(*fabric_, layout_.domain(entry.index).column(line), {});
      }
      // Behind a record that cannot be read may lie this domain's own bytes, so those stay in sight.
      if (record) post_all_blank(*fabric_, layout_, entry);
      record = {.cargo = {.stamp = entry.stamp()}};
    }
  }

  void write_records(Epoch epoch) {
    for (DomainIndex index = 0; index < records_.size(); ++index) {
      const Cargo cargo = records_[index].value_or(Record{}).cargo;
      default_protocol().post_new_domain(*fabric_, layout_, index,
                                         {.epoch = epoch, .dirty = true, .cargo = cargo});
    }
    fabric_->complete();
  }

  const std::unique_ptr<Fabric> fabric_;
  const Layout layout_;
  std::vector<std::optional<Record>> records_;
  std::size_t domains_ = 0;
};

// Pages of different ages could give two domains one extent, or one name two locks.
void require_whole_catalogue(Pool& pool) {
  const auto fabric = pool.observe();
  const std::vector<std::string> faults = check_catalogue(*fabric, read_layout(*fabric, pool.spec()));
  if (!faults.empty())
    fail(Errc::corrupt, faults.front(), ": save what `fablock cat` can read, and format again");
}

int restore(const RestoreArguments& arguments) {
  const auto& [path, options] = arguments.region;
  Epoch epoch = 0;
  std::size_t domains = 0;
  const auto rewrite = [&](Pool& pool, std::chrono::seconds age) {
    migrate_alone(pool);
    Restorer restorer(pool);
    epoch = restorer.run(arguments.above, age);
    domains = restorer.domains();
  };
  if (word::is_remote(path)) {
    word::restore_pool(path, options, rewrite);
  } else if (opens_by_path(path)) {
    restore_file(path, options, [&](Pool& pool) {
      rewrite(pool, {});
      require_whole_catalogue(pool);
    });
  } else {
    const word::LocalServers servers({.region = path, .secret_file = options.secret_file, .threads = 1});
    word::restore_pool(servers.url(), options, rewrite);
  }
  if (arguments.json) {
    print_json({{"region", path}, {"dirty_domains", domains}, {"epochs_above", epoch}});
  } else {
    print(fmt::format("restored {}: every life is revoked, {} domains are dirty, and epochs go on above {}\n",
                      path, domains, epoch));
  }
  return EX_OK;
}

}  // namespace

Action declare_restore(CLI::App& command) {
  const auto arguments = std::make_shared<RestoreArguments>();
  add_region(command, arguments->region);
  command.add_option("--above", arguments->above, "An epoch known to have been granted")
      ->transform(whole_number(low_bits(kEpochBits)))
      ->type_name("EPOCH");
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock restore pool", "fablock restore tcp://one:7411,two:7411 --secret-file secret"});
  return [arguments] { return restore(*arguments); };
}

}  // namespace fablock::cli
