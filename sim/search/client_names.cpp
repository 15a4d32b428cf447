#include <fmt/format.h>

#include "catalogue/catalogue.hpp"
#include "fabric/access.hpp"
#include "platform/fail.hpp"
#include "sim/search/stage.hpp"

namespace fablock::sim {

std::string Client::pick_passing() {
  return fmt::format("passing{}", world_.random(stage_.setting.passing_names));
}

void Client::create() {
  join();  // The lasting domains first, while the table has room.
  const std::shared_ptr<Session> mine = session();
  const std::string name = pick_passing();
  const std::uint64_t size = kDomainBytes * (1 + world_.random(3));
  const bool finds = world_.random(4) == 0 && stage_.setting.passing_names > 1;
  const Deadline deadline = finds ? Deadline::never() : pick_deadline();
  const Result<Domain> domain = finds ? mine->table.find(name) : mine->table.domain(name, size, deadline);
  if (domain.is(Errc::invalid_argument) && size > kDomainBytes) return;  // It exists, and is smaller.
  if (!changed(domain, deadline, {Errc::timeout, Errc::table_full, Errc::not_found})) return;
  mine->domains.insert_or_assign(name, *domain);
  use_and_unlock(*domain, take(*domain, pick_deadline()));
}

// Nobody else asks for these names, so one whose creation has failed must never appear, however late.
void Client::create_fresh() {
  join();
  const Table table = session()->table;
  std::vector<std::string> names(1 + world_.random(3));
  for (std::string& name : names) name = fmt::format("fresh{}", ++stage_.fresh_names);
  const Deadline deadline = world_.random(2) == 0
                                ? Deadline::never()
                                : Deadline(Duration(world_.random(40'000 << world_.random(5))));
  const Result<std::vector<Domain>> made = table.domains(names, kDomainBytes, deadline);
  if (made.is(Errc::timeout) && process_.alive()) stage_.never_made.insert(names.begin(), names.end());
  if (changed(made, deadline, {Errc::timeout, Errc::table_full})) {
    for (std::size_t i = 0; i < names.size(); ++i) {
      if ((*made)[i].name() != names[i]) stage_.checker.fail("a creation gave another's domain");
    }
    use_and_unlock(made->front(), take(made->front(), pick_deadline()));
  }

  const Result<std::vector<DomainInfo>> listed = table.list();
  if (!succeeded(listed)) return;
  for (const DomainInfo& domain : *listed) {
    if (stage_.never_made.contains(domain.name))
      stage_.checker.fail(fmt::format("'{}' was created, though its call had timed out", domain.name));
  }
  // Those of calls that ended in doubt go too, once they are old.
  const auto is_old = [&](const std::string& name) {
    return name.starts_with("fresh") && std::stoull(name.substr(5)) + 40 < stage_.fresh_names;
  };
  for (const DomainInfo& domain : *listed) {
    if (is_old(domain.name) || std::ranges::count(names, domain.name) != 0) remove_name(domain.name);
  }
}

void Client::remove() { remove_name(pick_passing()); }

void Client::remove_name(const std::string& name) {
  const Table table = session()->table;
  const std::optional<DomainId> known = stage_.names.removing(name);
  const Result<> result = table.remove(name, pick_deadline());
  stage_.names.removed(name, known, process_.alive() && (result || result.is(Errc::not_found)));
  // The deadline that leaves it in doubt may be that of another thread, whose grant it shared.
  succeeded(result, {Errc::timeout, Errc::not_found, Errc::unavailable});
}

void Client::use_old_handle() {
  const std::shared_ptr<Session> mine = session();
  const auto found = mine->domains.find(pick_passing());
  if (found == mine->domains.end()) return;
  const Domain domain = found->second;
  use_and_unlock(domain, take(domain, pick_deadline()));
}

// As an operator's tool would, with no seat and no lock.
void Client::list() {
  join();
  if (!observer_) {
    auto observer = process_.pool()->observe();  // Another thread may make one meanwhile.
    if (!observer_) observer_ = std::move(observer);
  }
  const auto entries = detail::attempt([&] { return detail::list_domains(*observer_, world_.layout()); });
  if (!succeeded(entries)) return;
  const auto lasting = [](const detail::DomainEntry& entry) {
    return entry.name.starts_with("plain") || entry.name.starts_with("column");
  };
  if (std::ranges::count_if(*entries, lasting) != stage_.setting.plain_domains + stage_.setting.columns) {
    stage_.checker.fail("a list of the domains left one out");
  }
  const auto name = &detail::DomainEntry::name;
  if (stage_.calm() &&
      !std::ranges::equal(*entries, detail::list_domains(world_.memory(), world_.layout()), {}, name, name)) {
    stage_.checker.fail("a list of the domains was out of date");
  }
}

void Client::damage() {
  const Domain domain = open("damaged");
  kept_.push_back(take_surely(domain));
  const DomainIndex index = id_of(domain).first;
  for (Seat seat = 0; seat < world_.layout().seats(); ++seat) {
    if (seat != process_.identity().seat)
      detail::write_line(world_.memory(), world_.layout().domain(index).slot(seat), {1, 2, 3});
  }
  stage_.checker.expect_damage(index);
}

}  // namespace fablock::sim
