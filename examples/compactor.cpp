// An elected compactor. Run `compactor REGION` on several hosts: one leads, and the rest stand by.
//
// Anybody appends rows such as "pens 3" to the column `events`. The leader folds them into one row of the
// column `totals`, which starts with how far it has read, and drops what that row replaces. A crash leaves
// nothing to repair, and a leader that was paused and replaced can change neither column.
#include <csignal>
#include <fablock/fablock.hpp>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>

using namespace std::chrono_literals;
using Totals = std::map<std::string, std::int64_t>;

std::string text(fablock::Bytes row) { return {reinterpret_cast<const char*>(row.data()), row.size()}; }

// All of the row or none. It must be names and plain numbers, and every total must fit 64 bits.
bool add(Totals& totals, const std::string& row) {
  Totals changed;
  std::istringstream in(row.substr(row.starts_with("\uFEFF") ? 3 : 0) + '\n');  // Editors add that mark.
  for (auto [key, count] = std::pair<std::string, std::int64_t>(); in >> key;) {
    std::int64_t& sum = changed.try_emplace(key, totals.contains(key) ? totals[key] : 0).first->second;
    if (!(in >> count) || !std::isspace(in.peek()) || __builtin_add_overflow(sum, count, &sum)) return false;
  }
  for (const auto& [key, sum] : changed) totals[key] = sum;
  return true;
}

void lead(const fablock::Table& table, const std::stop_token& quit) {
  const fablock::StopScope until_quit(quit);
  std::stop_source term;
  fablock::Guard office = table.domain("leader/compactor")->lock().value();
  office.mark_clean();  // The domain holds no data.
  office.on_loss([&](const fablock::Error&) { term.request_stop(); }).value();
  std::cout << "leading in epoch " << office.epoch() << std::endl;
  const std::array columns{fablock::Column(table.domain("events").value()).under(office),
                           fablock::Column(table.domain("totals").value()).under(office)};
  const auto& [events, summary] = columns;
  Totals totals;
  if (const fablock::Rows known = summary.read().value(); !known.rows.empty()) {
    const std::string last = text(known[known.rows.size() - 1]) + '\n';
    if (!add(totals, last.substr(last.find('\n')))) throw std::range_error("the totals do not fit 64 bits");
    // The last leader may have died before its truncation.
    fablock::truncate_all(columns, std::array{std::stoul(last), known.rows.back().position}).value();
  }
  for (; !term.stop_requested() && !quit.stop_requested(); std::this_thread::sleep_for(5ms)) {
    const fablock::Rows fresh = events.read().value();
    if (fresh.rows.empty()) continue;
    for (std::size_t row = 0; row < fresh.rows.size(); ++row)
      if (!add(totals, text(fresh[row]))) std::cerr << "left out a row: " << text(fresh[row]) << '\n';
    std::string row = std::to_string(fresh.next);
    for (const auto& [key, total] : totals) row += '\n' + key + ' ' + std::to_string(total);
    const fablock::Receipt receipt = summary.append(std::as_bytes(std::span(row)));
    receipt.value();
    fablock::truncate_all(columns, std::array{fresh.next, receipt.position}).value();
  }
}

int main(int argc, char** argv) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const std::chrono::milliseconds lease(argc > 2 ? std::stoi(argv[2]) : 10'000);
  const auto table = fablock::Table::open(argc > 1 ? argv[1] : "compactor.region", {.lease = lease}).value();
  const std::jthread candidate([&](const std::stop_token& quit) {
    for (; !quit.stop_requested(); std::this_thread::sleep_for(50ms)) {
      try {
        lead(table, quit);
      } catch (const std::exception& error) {  // Such as a revocation. The next leader goes on from `totals`.
        if (!quit.stop_requested()) std::cerr << error.what() << '\n';
      }
    }
  });
  int signal = 0;
  sigwait(&signals, &signal);
}
