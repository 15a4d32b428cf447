#include "catalogue/chain.hpp"
#include "catalogue/side_by_side.hpp"
#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "platform/system.hpp"
#include "table/assemble.hpp"
#include "table/doubt.hpp"
#include "table/open_domain.hpp"
#include "table/silent_stripes.hpp"

namespace fablock {

using namespace detail;

namespace {

constexpr std::chrono::milliseconds kBetweenTriesToCreate{20};

// Runs `body(tenure, deadline)` for a name, as a public call.
template <class Body>
auto with_name(Peer& peer, std::string_view name, Deadline deadline, Body&& body) {
  return peer.call([&] {
    check_name(name);
    const Time until = deadline.from(peer.platform().now());
    const std::shared_ptr<Tenure> tenure = peer.tenure(until);
    return peer.during(*tenure, [&] { return body(tenure, until); });
  });
}

DomainEntry find_entry(const Member& member, std::string_view name, Time deadline) {
  const ScopedDeadline bounded(member.fabric, deadline);
  std::optional<DomainEntry> entry = find_domain(member.fabric, member.layout, name);
  if (!entry) fail(Errc::not_found, "there is no domain named '", name, "'");
  return *std::move(entry);
}

void require_size(const DomainEntry& entry, std::uint64_t size) {
  if (size > entry.extent.size) {
    fail(Errc::invalid_argument, "domain '", entry.name, "' exists with ", entry.extent.size,
         " bytes, fewer than the ", size, " asked for: open it with size 0, and grow it");
  }
}

// A creation that finds one of its stripes silent gives the catalogue up, and waits without it.
void create(Peer& peer, Tenure& tenure, std::span<Creation> creations, Time deadline, CallDoubt& doubt) {
  for (;;) {
    const Result<> done = attempt_in_memory([&] { tenure.catalogue.create(creations, deadline); });
    if (std::ranges::any_of(creations, &Creation::begun)) {
      doubt.begin();
      if (done.is(Errc::timeout) || done.is(Errc::system)) throw in_doubt(done.error());
    }
    if (!done.is(Errc::timeout)) return done.value();
    peer.platform().sleep_until(std::min(deadline, peer.platform().now() + kBetweenTriesToCreate));
    outwait_silent_stripes(peer, kEveryStripe, deadline);
    if (peer.platform().expired(std::min(deadline, kFarOff))) done.value();
  }
}

std::vector<DomainEntry> find_or_create(Peer& peer, Tenure& tenure, std::span<const std::string> names,
                                        std::uint64_t size, Time deadline, CallDoubt& doubt,
                                        bool dataset = false) {
  const Member& member = *tenure.member;
  std::vector<std::optional<DomainEntry>> found = [&] {
    const ScopedDeadline bounded(member.fabric, deadline);
    return find_in_chains(member.fabric, member.layout, names);
  }();
  std::vector<DomainEntry> entries(names.size());
  std::vector<Creation> creations;
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (found[i]) {
      require_size(entries[i] = *std::move(found[i]), size);
    } else {
      creations.push_back({{.name = names[i], .extent = {.size = size}, .dataset = dataset}});
    }
  }
  create(peer, tenure, creations, deadline, doubt);
  auto created = creations.begin();
  for (DomainEntry& entry : entries) {
    if (entry.index != 0) continue;
    if (created->refusal) throw Error(*created->refusal);
    entry = std::move(created++->entry);
    require_size(entry, size);
  }
  return entries;
}

// Looks again whenever the domain found is deleted before `use` is done with it.
template <class Find, class Use>
auto until_found(Find&& find, Use&& use) {
  for (;;) {
    const DomainEntry entry = find();
    auto result = attempt([&] { return use(entry); });
    if (!result.is(Errc::deleted)) return std::move(result).value();
  }
}

// A lock that is made ready at the opening spares its first call a few accesses. It also takes 1.6 KB and a
// write, which a column that is only read, or fed through a steward, never needs.
bool binds_at_opening(Tenure& tenure, std::size_t count) {
  constexpr std::size_t kMostLocks = 10'000;
  return tenure.locks.open_count() + count <= kMostLocks;
}

// A life's first domain is always bound, since that raises the clock's floor.
Domain handle(Peer& peer, const std::shared_ptr<Tenure>& tenure, const DomainEntry& entry, Time deadline,
              bool binds) {
  std::shared_ptr<OpenDomain> open = peer.open(entry);
  if (!binds && tenure->locks.has_floor()) return Access::domain(std::move(open));
  // The domain may just have been made, so the call must not say that it has done nothing. A lock binds it
  // too.
  const auto bound = attempt([&] { return open->bind(tenure, deadline); });
  if (!bound.is(Errc::timeout)) bound.value();
  return Access::domain(std::move(open));
}

}  // namespace

Result<Table> Table::open(const std::string& region, const OpenOptions& options) {
  return attempt_call([&] { return open_table(system_platform(), region, options); });
}

Result<Domain> Table::domain(std::string_view name, std::uint64_t size, Deadline deadline) const {
  return open_or_create(*peer_, name, size, false, deadline);
}

Result<Domain> detail::open_or_create(Peer& peer, std::string_view name, std::uint64_t size, bool dataset,
                                      Deadline deadline) {
  CallDoubt doubt;
  const auto open = [&](const std::shared_ptr<Tenure>& tenure, Time until) {
    return until_found(
        [&] {
          return find_or_create(peer, *tenure, std::array{std::string(name)}, size, until, doubt, dataset)
              .front();
        },
        [&](const DomainEntry& entry) {
          return handle(peer, tenure, entry, until, binds_at_opening(*tenure, 1));
        });
  };
  return doubt.in_memory([&] { return with_name(peer, name, deadline, open); });
}

Result<std::vector<Domain>> Table::domains(std::span<const std::string> names, std::uint64_t size,
                                           Deadline deadline) const {
  CallDoubt doubt;
  const auto open_all = [&] {
    std::ranges::for_each(names, check_name);
    const Time until = deadline.from(peer_->platform().now());
    const std::shared_ptr<Tenure> tenure = peer_->tenure(until);
    const bool binds = binds_at_opening(*tenure, names.size());
    std::vector<Domain> opened;
    opened.reserve(names.size());
    while (opened.size() < names.size()) {
      const auto batch =
          names.subspan(opened.size(), std::min(names.size() - opened.size(), CatalogueWriter::kMostAtOnce));
      std::vector<std::optional<Domain>> handles(batch.size());
      peer_->during(*tenure, [&] {
        const std::vector<DomainEntry> entries = find_or_create(*peer_, *tenure, batch, size, until, doubt);
        const auto open = [&](std::size_t i) {
          const Result<Domain> made =
              attempt([&] { return handle(*peer_, tenure, entries[i], until, binds); });
          handles[i] = made.is(Errc::deleted) ? *domain(batch[i], size, until) : *made;
        };
        if (binds) return side_by_side(*tenure->member, batch.size(), open);
        for (std::size_t i = 0; i < batch.size(); ++i) open(i);
      });
      for (std::optional<Domain>& made : handles) opened.push_back(std::move(made).value());
    }
    return opened;
  };
  return doubt.in_memory([&] { return peer_->call(open_all); });
}

Result<Domain> Table::find(std::string_view name, Deadline deadline) const {
  return with_name(*peer_, name, deadline, [&](const std::shared_ptr<Tenure>& tenure, Time until) {
    return until_found([&] { return find_entry(*tenure->member, name, until); },
                       [&](const DomainEntry& entry) {
                         return handle(*peer_, tenure, entry, until, binds_at_opening(*tenure, 1));
                       });
  });
}

Result<std::vector<DomainInfo>> Table::list(Deadline deadline) const {
  return peer_->call([&] {
    const Time until = deadline.from(peer_->platform().now());
    const std::shared_ptr<Tenure> tenure = peer_->tenure(until);
    const Member& member = *tenure->member;
    const ScopedDeadline bounded(member.fabric, until);
    std::vector<DomainInfo> all;
    for (DomainEntry& entry :
         peer_->during(*tenure, [&] { return list_domains(member.fabric, member.layout); }))
      all.push_back({std::move(entry.name), entry.extent.size});
    std::ranges::sort(all, {}, &DomainInfo::name);
    return all;
  });
}

Identity Table::identity() const { return peer_->identity(); }

}  // namespace fablock
