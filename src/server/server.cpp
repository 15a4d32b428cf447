#include "server/server.hpp"

#include <future>

#include "fabric/file/boot_stamp.hpp"
#include "platform/system.hpp"
#include "server/core/front_end.hpp"
#include "server/core/lone.hpp"
#include "server/io/commons.hpp"
#include "server/io/file_marks.hpp"
#include "server/io/local_user.hpp"
#include "server/io/sockets.hpp"
#include "server/io/stripe_file.hpp"
#include "server/process.hpp"
#include "server/times.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {
namespace {

using server::tcp;

// Before the first start changes the file.
void require_fit(const ServerOptions& options) {
  const Medium medium(options.region);
  const Label label = read_ready_label(medium);
  if (label.mirrored && !options.make_consensus) {
    fail(Errc::invalid_argument, options.region,
         " was made for mirrors: serve it with --mirror and --cluster");
  }
  if (!medium.is_device()) Marks(medium, label.id, options.stripe).require_writable();
}

}  // namespace

class StripeServer::Parts {
 public:
  Parts(const ServerOptions& options, std::shared_ptr<ServerProcess> process)
      : options_(options),
        process_(std::move(process)),
        sockets_(loop_, process_->reception(), options.stripe) {}

  ~Parts() {
    if (const Result<> stopped = stop(); !stopped) options_.report(stopped.error().what());
  }

  void start() {
    require_fit(options_);
    file_.emplace(options_.region, options_.stripe, options_.moved, options_.log_bytes,
                  options_.busy_columns_in);
    if (options_.table_id_in) file_->note_table(options_.table_id_in);
    server::StoreOptions store = file_->store_options();
    store.memory = options_.memory;
    store.cache_bytes = options_.cache_bytes;
    store.log_grows = options_.log_bytes == 0;
    store.column_lines = options_.column_lines_in(file_->label().spec);
    member_.provide_for(store);
    store.marks =
        &marks_.emplace(*file_, options_.stripe, options_.mirror, [this] { return table_floors(); });
    if (options_.restores_a_copy) marks_->stage();
    store.watch = [this] {
      if (!file_->medium().still_named()) fail(Errc::bad_region, options_.region, " was deleted or replaced");
      marks_->look_at_file();
    };
    store.table_id = stamped_table_id(file_->medium());
    process_->guard_by_file();
    if (!process_->secret()) {
      store.describe_access = [this] { return server::describe_access(file_->medium()); };
      store.take_access = [this](View described) { server::take_access(file_->medium(), described); };
    }
    if (options_.times) count_times(options_.times->of(options_.stripe), store);
    consensus_ = options_.make_consensus ? options_.make_consensus(loop_, sockets_, file_->disk(), store)
                                         : make_lone(store);
    front_end_.emplace(
        loop_, sockets_, *consensus_,
        server::FrontEndOptions{file_->label().spec, options_.stripe, options_.max_connections, note_keeper(),
                                options_.has_steward, static_cast<std::uint32_t>(store.home) | 1,
                                store.describe_access, store.page_memory});
    loop_.start();
    running_ = true;
    // A lone server serves once its first entry is on disk, and that job is ahead of this one.
    const auto started = std::make_shared<std::promise<void>>();
    loop_.offload(
        server::Worker::log, [] {}, [started] { started->set_value(); });
    started->get_future().wait();
  }

  std::future<void> leave() {
    const auto left = std::make_shared<std::promise<void>>();
    std::future<void> result = left->get_future();
    loop_.post([this, left] { consensus_->leave([left] { left->set_value(); }); });
    return result;
  }

  Result<> stop() {
    std::promise<Result<>> closed;
    if (std::exchange(running_, false)) {
      loop_.post([&] { consensus_->stop([&](const Result<>& outcome) { closed.set_value(outcome); }); });
    } else {
      closed.set_value({});
    }
    Result<> outcome = closed.get_future().get();
    loop_.stop();
    return outcome;
  }

  void post(server::Step step) { loop_.post(std::move(step)); }

 private:
  void count_times(server::StripeTimes& times, server::StoreOptions& store) {
    file_->disk().times = &times;
    store.note_append = [this, &times](const auto& entry) {
      times.note_append(entry.position.index, loop_.now());
    };
    store.note_apply = [this, &times](const auto& entry) {
      times.note_apply(entry.position.index, loop_.now());
    };
    loop_.post([this, &times] { keep_timing_delay(times); });
  }

  void keep_timing_delay(server::StripeTimes& times) {
    const Time due = loop_.now() + std::chrono::milliseconds(20);
    loop_.post_at(due, [this, &times, due] {
      times.add(server::StripeTimes::delay, loop_.now() - due);
      keep_timing_delay(times);
    });
  }

  // The lines may be torn by a checkpoint, or not copied in yet. Their own checksums show that.
  RestoredTo table_floors() {
    if (!options_.floors_in) return {};
    const auto read = [this](Address address) { return file_->stored_line(address); };
    const auto floors = attempt([&] { return options_.floors_in(read); });
    return floors ? RestoredTo{(*floors)[0], (*floors)[1]} : RestoredTo{};
  }

  std::function<Bytes(View)> note_keeper() {
    if (!options_.note_keeper) return nullptr;
    return [this](View request) {
      Bytes answer = options_.note_keeper(request);
      marks_->note_floors();
      return answer;
    };
  }

  std::unique_ptr<server::Consensus> make_lone(const server::StoreOptions& store) {
    const server::LoneOptions lone{.seed = system_platform().random(), .report = options_.report};
    auto made = std::make_unique<server::Lone>(loop_, file_->disk(), store, lone);
    if (options_.stripe == 0 && !made->refuses()) stamp_served_here(file_->medium());
    return made;
  }

  const ServerOptions options_;
  const std::shared_ptr<ServerProcess> process_;
  server::ThreadedLoop loop_{process_->commons()->threads()};
  server::Sockets sockets_;
  server::Commons::Member member_{process_->commons()};
  std::optional<server::StripeFile> file_;
  std::optional<server::FileMarks> marks_;
  std::unique_ptr<server::Consensus> consensus_;
  std::optional<server::FrontEnd> front_end_;
  bool running_ = false;
};

StripeServer::StripeServer(const ServerOptions& options) {
  const auto process = std::make_shared<ServerProcess>(options, 1);
  address_ = process->bind(options.listen, options.stripe);
  parts_ = std::make_unique<Parts>(options, process);
  parts_->start();
  process->open();
}

StripeServer::StripeServer(const ServerOptions& options, std::shared_ptr<ServerProcess> process)
    : address_(options.listen), parts_(std::make_unique<Parts>(options, std::move(process))) {
  parts_->start();
}

StripeServer::~StripeServer() = default;

std::vector<std::unique_ptr<StripeServer>> StripeServer::start_all(std::vector<ServerOptions> options) {
  const auto process = std::make_shared<ServerProcess>(options.front(), options.size());
  for (ServerOptions& its : options) its.listen = process->bind(its.listen, its.stripe);
  std::vector<std::unique_ptr<StripeServer>> servers;
  servers.reserve(options.size());
  for (const ServerOptions& its : options) servers.push_back(std::make_unique<StripeServer>(its, process));
  process->open();
  return servers;
}

void StripeServer::post(std::function<void()> step) { parts_->post(std::move(step)); }

std::string StripeServer::url() const { return text(kScheme, address()); }

std::future<void> StripeServer::leave() { return parts_->leave(); }

Result<> StripeServer::stop() { return parts_->stop(); }

std::uint32_t count_stripes(const std::string& region) {
  return read_ready_label(Medium(region)).spec.stripes;
}

LocalServers::LocalServers(ServerOptions options) : url_(kScheme) {
  const tcp::endpoint first = server::resolve(options.listen);
  const std::uint32_t stripes = count_stripes(options.region);
  std::vector<ServerOptions> each;
  for (options.stripe = 0; options.stripe < stripes; ++options.stripe) {
    if (options.stripe > 0 && first.port() != 0) {
      options.listen = text(tcp::endpoint(first.address(), first.port() + options.stripe));
    }
    each.push_back(options);
  }
  servers_ = StripeServer::start_all(each);
  for (const std::unique_ptr<StripeServer>& server : servers_)
    url_ += (server == servers_[0] ? "" : ",") + server->address();
}

Result<> LocalServers::stop() {
  Result<> outcome;
  for (const std::unique_ptr<StripeServer>& server : servers_) {
    if (Result<> stopped = server->stop(); outcome) outcome = std::move(stopped);
  }
  return outcome;
}

}  // namespace fablock::detail::word
