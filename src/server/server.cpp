#include "server/server.hpp"

#include <sched.h>

#include <future>
#include <thread>

#include "fabric/file/boot_stamp.hpp"
#include "platform/system.hpp"
#include "server/core/front_end.hpp"
#include "server/core/lone.hpp"
#include "server/io/commons.hpp"
#include "server/io/file_marks.hpp"
#include "server/io/local_user.hpp"
#include "server/io/sockets.hpp"
#include "server/io/spare_heap.hpp"
#include "server/io/stripe_file.hpp"
#include "server/times.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {
namespace {

using server::tcp;

tcp::endpoint allowed_address(const ServerOptions& options, const Secret& secret) {
  tcp::endpoint address = server::resolve(options.listen);
  if (address.address().is_loopback()) return address;
  if (!secret) {
    fail(Errc::invalid_argument, "listening on ", options.listen,
         " needs a secret, since it is not loopback: give --secret-file or set FABLOCK_SECRET_FILE");
  }
  if (!options.make_consensus && !options.unmirrored) {
    fail(Errc::invalid_argument,
         "a lone server cannot tell when its whole disk has gone back, so listening on ", options.listen,
         " needs mirrors (fablock init --mirrors 3), or --unmirrored to take that risk");
  }
  return address;
}

unsigned usual_socket_threads() {
  cpu_set_t usable;
  const bool is_known = sched_getaffinity(getpid(), sizeof usable, &usable) == 0;
  const unsigned cores = is_known ? CPU_COUNT(&usable) : std::thread::hardware_concurrency();
  return std::clamp(cores / 2, 1U, 8U);
}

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
  // The stripes of one process.
  struct Group {
    std::shared_ptr<server::Switchboard> switchboard = std::make_shared<server::Switchboard>();
    std::shared_ptr<server::Commons> commons = std::make_shared<server::Commons>();
    std::vector<Parts*> members;
  };

  explicit Parts(const ServerOptions& options, std::shared_ptr<Group> group = std::make_shared<Group>())
      : options_(options),
        group_(std::move(group)),
        secret_(options.secret()),
        loop_(options.threads != 0 ? options.threads : usual_socket_threads()),
        sockets_(
            loop_, allowed_address(options, secret_), secret_,
            [this](tcp::socket& socket) {
              return secret_ ? Intent::write : server::local_access(socket, file_->medium());
            },
            options.stripe, group_->switchboard),
        address_(text(sockets_.address())) {
    group_->members.push_back(this);
  }

  // Each stripe's threads reach the others through its trunks, so all of them stop before any goes.
  ~Parts() {
    for (Parts* const member : std::exchange(group_->members, {})) {
      if (const Result<> stopped = member->stop(); !stopped) member->options_.report(stopped.error().what());
    }
  }

  void start() {
    require_fit(options_);
    file_.emplace(options_.region, options_.stripe, options_.moved, options_.log_bytes);
    if (options_.table_id_in) file_->note_table(options_.table_id_in);
    server::StoreOptions store = file_->store_options();
    store.memory = options_.memory;
    store.cache_bytes = options_.cache_bytes;
    store.log_grows = options_.log_bytes == 0;
    member_.provide_for(store);
    store.marks =
        &marks_.emplace(*file_, options_.stripe, options_.mirror, [this] { return table_floors(); });
    if (options_.restores_a_copy) marks_->stage();
    store.watch = [this] {
      if (!file_->medium().still_named()) fail(Errc::bad_region, options_.region, " was deleted or replaced");
      marks_->look_at_file();
    };
    store.table_id = stamped_table_id(file_->medium());
    if (!secret_) {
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
    if (options_.steward_door) {
      door_.emplace(loop_, options_.steward_door(options_.stripe),
                    std::bind_front(&server::Sockets::adopt, &sockets_));
    }
    keep_trimming_heap();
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

  const std::string& address() const { return address_; }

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

  void keep_trimming_heap() {
    constexpr std::chrono::seconds kTrimEvery{1};
    loop_.post_at(loop_.now() + kTrimEvery, [this] {
      loop_.offload(server::Worker::checkpoint, server::give_back_spare_heap,
                    [this] { keep_trimming_heap(); });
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
  const std::shared_ptr<Group> group_;
  const Secret secret_;
  server::ThreadedLoop loop_;
  server::Sockets sockets_;
  const std::string address_;
  server::Commons::Member member_{group_->commons};
  std::optional<server::StripeFile> file_;
  std::optional<server::FileMarks> marks_;
  std::unique_ptr<server::Consensus> consensus_;
  std::optional<server::FrontEnd> front_end_;
  std::optional<server::StewardDoor> door_;
  bool running_ = false;
};

StripeServer::StripeServer(const ServerOptions& options) : StripeServer(std::make_unique<Parts>(options)) {}

StripeServer::StripeServer(std::unique_ptr<Parts> bound) : parts_(std::move(bound)) { parts_->start(); }

StripeServer::~StripeServer() = default;

std::vector<std::unique_ptr<StripeServer>> StripeServer::start_all(
    const std::vector<ServerOptions>& options) {
  std::vector<std::unique_ptr<Parts>> bound;
  bound.reserve(options.size());
  const auto group = std::make_shared<Parts::Group>();
  for (const ServerOptions& its : options) bound.push_back(std::make_unique<Parts>(its, group));
  std::vector<std::unique_ptr<StripeServer>> servers;
  servers.reserve(bound.size());
  for (std::unique_ptr<Parts>& parts : bound) servers.emplace_back(new StripeServer(std::move(parts)));
  return servers;
}

const std::string& StripeServer::address() const { return parts_->address(); }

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
