#include "run/real_stewards.hpp"

#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "daemon/steward_service.hpp"
#include "fabric/batch_stream.hpp"
#include "fabric/word/client.hpp"
#include "lock/office/load.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "run/server_meter.hpp"

namespace fablock::bench {
namespace {

using namespace detail;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kRestartAfter = 0ms;  // As by `fablock serve`.
constexpr Duration kCountEvery = 20ms;

// Reads how many rows a stripe's steward says that it has committed, if it is beside the leader.
class RowCounter {
 public:
  RowCounter(const std::string& url, std::uint32_t stripe)
      : pool_(word::open_pool(system_platform(), system_network(), url, word::read_secret({}))) {
    OfficeSpaces spaces(read_layout(*observer_, pool_->spec()));
    offices_ = offices_on(spaces, *observer_, pool_->costs(), stripe);
  }

  std::uint64_t new_rows() {
    if (offices_.empty()) return 0;
    const OfficeMap& map = offices_.front();
    AccessBatch batch(pool_->spec(), map.stripe());
    const ReadSlot of_term = batch.read_relaxed(map.term(), kLineBytes);
    const ReadSlot of_load = batch.read_volatile(map.load(), kLineBytes);
    if (open_stream(*observer_, map.stripe(), StreamKind::main)->post(batch).wait({}) != WaitEnd::done)
      return 0;
    const TermLine term = decode_term(map, line_of(batch, of_term));
    const std::optional<StewardCounts> counts = decode_load(map, term.id, line_of(batch, of_load));
    if (!counts || term.rank != Rank::beside_leader) return 0;
    if (std::exchange(term_, term.id) != term.id) rows_ = 0;
    const std::uint64_t before = std::exchange(rows_, std::max(rows_, counts->rows));
    return rows_ - before;
  }

 private:
  const std::shared_ptr<Pool> pool_;
  const std::unique_ptr<Fabric> observer_ = pool_->observe();
  std::vector<OfficeMap> offices_;
  std::uint64_t term_ = 0, rows_ = 0;
};

}  // namespace

RealStewards::RealStewards(Board& board, const Cores& cores)
    : board_(board),
      cores_(cores),
      mirrors_(board.settings.mirrors),
      processes_(std::size_t{board.settings.stripes} * mirrors_),
      leads_(processes_.size()) {
  for (Lead& lead : leads_) {
    lead.term = mirrors_ == 1 ? StewardService::kAlwaysLeading : StewardService::kNotLeading;
    sem_init(&lead.changed, /*pshared=*/1, 0);
  }
}

void RealStewards::start_all(const std::string& url) {
  url_ = url;
  for (std::uint32_t number = 0; number < processes_.size(); ++number) start(number);
}

void RealStewards::set_lead(std::uint32_t stripe, std::uint32_t mirror, std::uint64_t term) const {
  Lead& lead = leads_[stripe * mirrors_ + mirror];
  lead.term = term;
  sem_post(&lead.changed);
}

bool RealStewards::strike(std::uint32_t stripe, bool kills) {
  const auto of_stripe = leads_.subspan(std::size_t{stripe} * mirrors_, mirrors_);
  const Lead& newest =
      *std::ranges::max_element(of_stripe, {}, [](const Lead& lead) { return lead.term.load(); });
  Process& process = processes_[&newest - leads_.data()];
  if (process.id == 0 || process.back_at != kNever) return false;
  if (kills) {
    kill_and_reap(std::exchange(process.id, 0));
  } else {
    kill(process.id, SIGSTOP);
    waitpid(process.id, nullptr, WUNTRACED);
  }
  process.back_at = Clock::now() + (kills ? kRestartAfter : board_.settings.pause_ms * 1ms);
  return true;
}

void RealStewards::tend() {
  for (std::uint32_t number = 0; number < processes_.size(); ++number) {
    Process& process = processes_[number];
    if (process.back_at == kNever || Clock::now() < process.back_at) continue;
    process.back_at = kNever;
    process.id == 0 ? start(number) : void(kill(process.id, SIGCONT));
  }
}

void RealStewards::start(std::uint32_t number) {
  processes_[number].id = start_child(board_, [&] {
    become_server(board_, cores_, "steward");
    const std::uint32_t stripe = number / mirrors_;
    StewardServiceOptions options;
    options.region = url_;
    options.secret = word::read_secret({});
    options.stripe = stripe;
    options.beside = {word::parse_url(url_)[stripe][number % mirrors_]};
    StewardService service(options);
    std::thread([this, number] { count_rows(number); }).detach();
    for (;; sem_wait(&leads_[number].changed)) service.set_lead(stripe, leads_[number].term);
  });
}

// The steward of a server that was paused has not heard that it lost the lead.
void RealStewards::count_rows(std::uint32_t number) const {
  const std::uint32_t stripe = number / mirrors_;
  const auto leads_later = [&](const Lead& other) { return other.term > leads_[number].term; };
  for (std::optional<RowCounter> counter;; std::this_thread::sleep_for(kCountEvery)) {
    if (leads_[number].term == StewardService::kNotLeading ||
        std::ranges::any_of(leads_.subspan(std::size_t{stripe} * mirrors_, mirrors_), leads_later))
      continue;
    std::ignore = attempt([&] {
      if (!counter) counter.emplace(url_, stripe);
      board_.signals().counters.add("steward_rows", counter->new_rows());
    });
  }
}

}  // namespace fablock::bench
