#include "fabric/word/client.hpp"

#include "fabric/word/caller.hpp"
#include "fabric/word/word_pool.hpp"
#include "platform/state_folder.hpp"
#include "platform/system.hpp"
#include "wire/url.hpp"

namespace fablock::detail::word {

std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, Time reach_by) {
  const Secret secret = read_secret(options.secret_file);
  return std::make_shared<WordPool>(system_platform(), system_network(), region, secret, /*restoring=*/false,
                                    std::make_unique<SavedPositions>(state_folder(), region), reach_by);
}

std::shared_ptr<Pool> open_pool_to_replace(const std::string& region, const OpenOptions& options) {
  return std::make_shared<WordPool>(
      system_platform(), system_network(), region, read_secret(options.secret_file), /*restoring=*/false,
      std::make_unique<SavedPositions>(state_folder(), region, SavedPositions::ByTheFile::no));
}

std::shared_ptr<Pool> open_pool(Platform& platform, Network& network, const std::string& region,
                                const Secret& secret) {
  return std::make_shared<WordPool>(platform, network, region, secret, /*restoring=*/false);
}

PoolSpec served_spec(const std::string& region) {
  return WordPool(system_platform(), system_network(), region, read_secret({}), /*restoring=*/true).spec();
}

void create_pool(const std::string& region, const PoolSpec& spec, bool overwrite,
                 const std::function<void(Pool&)>& fill) {
  WordPool pool(system_platform(), system_network(), region, read_secret({}), /*restoring=*/true);
  if (!overwrite) fail(Errc::already_exists, region, " holds a region already");
  PoolSpec served = pool.spec();
  served.profile = spec.profile;
  if (served != spec) {
    fail(Errc::invalid_argument, region, " has ", served.seats, " seats, ", served.stripes, " stripes, ",
         served.size(), " bytes and a table of ", served.table_bytes,
         " bytes a stripe; to change its shape, stop its servers and format the file");
  }
  pool.begin_restore(Cause::reformatted);
  fill(pool);
  pool.end_restore();
}

StripeSurvey survey_stripes(const std::string& region, const OpenOptions& options) {
  WordPool pool(system_platform(), system_network(), region, read_secret(options.secret_file),
                /*restoring=*/true);
  StripeSurvey survey{pool.id(), {}};
  const auto name = [&](std::uint32_t stripe, std::string_view what) {
    std::string loss = text("stripe ", stripe, ": ", what);
    if (std::ranges::count(survey.losses, loss) == 0) survey.losses.push_back(std::move(loss));
  };
  for (const std::uint32_t stripe : pool.older_stripes())
    name(stripe, "its file is older than another stripe's, and lacks whatever was written to it since");
  for (std::uint32_t stripe = 0; stripe < pool.spec().stripes; ++stripe) {
    const Result<std::vector<std::string>> damage = attempt([&] { return pool.find_damage(stripe); });
    if (damage.is(Errc::refused)) {
      name(stripe, text("its server, which may need an upgrade, cannot say what is damaged: ",
                        damage.error().what()));
      continue;
    }
    for (const std::string& sentence : damage.value()) name(stripe, sentence);
  }
  return survey;
}

std::shared_ptr<Pool> open_refused_stripes(const std::string& region, const OpenOptions& options) {
  const Secret secret = read_secret(options.secret_file);
  const auto open = [&] {
    return std::make_shared<WordPool>(system_platform(), system_network(), region, secret,
                                      /*restoring=*/true);
  };
  const std::shared_ptr<WordPool> pool = open();
  std::vector<bool> refusing;
  while (refusing.size() < pool->spec().stripes) {
    Attach client;
    client.stripe = refusing.size();
    client.stripes = pool->spec().stripes;
    refusing.push_back(std::ranges::any_of(pool->servers(client.stripe), [&](const std::string& server) {
      return attempt([&] { ask(server, message(Verb::attach, client), secret, kReachTimeout); })
          .is(Errc::refused);
    }));
  }
  if (std::ranges::count(refusing, !refusing.front()) == 0)
    fail(Errc::refused, "the stripes of ", region, " are all in service, or all out of it");
  pool->close_for_restore(refusing);
  return open();
}

void restore_pool(const std::string& region, const OpenOptions& options,
                  const std::function<void(Pool&, std::chrono::seconds age)>& rewrite) {
  WordPool pool(system_platform(), system_network(), region, read_secret(options.secret_file),
                /*restoring=*/true);
  pool.begin_restore(Cause::restored);
  rewrite(pool, pool.age());
  pool.end_restore();
}

Bytes ask(const std::string& address, View request, const Secret& secret, Duration patience, View sequel) {
  Platform& platform = system_platform();
  Time deadline = platform.now() + patience;
  const auto converse = [&] {
    Signal ready(platform);
    SocketConnection connection(system_network(), address, 0, secret, ready);
    connection.send(request);
    if (!sequel.empty()) connection.send(sequel);
    for (std::uint32_t ticket = ready.ticket(); platform.now() < deadline; ticket = ready.ticket()) {
      while (const std::optional<Reply> reply = connection.receive()) {
        if (reply->status == Status::ok) return Bytes(reply->rest.begin(), reply->rest.end());
        if (reply->status == Status::redirect)
          fail(Errc::unavailable, Redirect::from(Reader(reply->rest)).reason);
        if (reply->status != Status::working) throw error_of(reply->status, reply->rest);
      }
      if (connection.heard()) deadline = platform.now() + patience;
      connection.flush();
      ready.wait(ticket, deadline);
    }
    fail(Errc::unavailable, "it does not answer");
  };
  std::optional<Result<Bytes>> answer;
  platform.start_urgent_task([&] { answer = attempt(converse); }).reset();
  if (!*answer) fail(answer->error().code(), "word server ", address, ": ", answer->error().what());
  return **std::move(answer);
}

std::uint64_t round_trips() { return round_trips(system_platform()); }

std::uint64_t round_trips(Platform& platform) { return this_caller(platform).round_trips; }

}  // namespace fablock::detail::word
