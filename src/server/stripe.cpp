#include "server/stripe.hpp"

namespace fablock::detail::word {

Stripe::Stripe(const ServerOptions& options)
    : report(options.report),
      file(options.region, options.stripe, options.moved),
      words(file),
      warden(file, words, options),
      engine(options.memory ? make_memory_engine(words, warden)
                            : make_durable_engine(file, words, warden, options.log_bytes)) {
  if (options.interleave) engine = make_interleaving_engine(std::move(engine));
  warden.start([this] { engine->barrier(); });
}

Stripe::~Stripe() {
  warden.stop();
  engine.reset();
  if (const Result<> closed = attempt([this] { warden.close(); }); !closed) report(closed.error().what());
}

}  // namespace fablock::detail::word
