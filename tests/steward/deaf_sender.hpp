// A sender that never reads its verdicts, so that every run of it stays in doubt and has only its token.
#pragma once

#include "steward/sender_log.hpp"
#include "steward/settle.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {

class DeafSender {
 public:
  explicit DeafSender(StewardScene& scene)
      : process(scene.world.start_process(2)),
        table(process.open().value()),
        world_(scene.world),
        tenure_(detail::Access::peer(table).tenure(detail::kNever)),
        member_(*tenure_->member),
        outbox_(scene.map, member_.seat, member_.life, 0, member_.pool.costs()),
        log_(tenure_->locks, scene.map) {}

  detail::SeatedLife life() const { return {member_.seat, member_.life}; }
  detail::LockTable& locks() const { return tenure_->locks; }
  detail::SenderLog& log() { return log_; }

  // One parcel, with a run for each column.
  std::vector<Token> send_to_all(std::span<const detail::DomainEntry> columns, const std::string& row,
                                 bool fenced = false) {
    if (!std::exchange(open_, true)) log_.open();
    if (fenced) {
      const std::vector<detail::BatchTicket> tickets = detail::declare_fenced_rows(locks()).value();
      for (const detail::BatchTicket& ticket : tickets) std::ignore = ticket.wait({});
    }
    for (const detail::DomainEntry& column : columns) {
      outbox_.begin_run({.index = column.index,
                         .generation = column.generation,
                         .origin = column.origin,
                         .fresh = true,
                         .fenced = fenced});
      outbox_.add_row(bytes(row));
    }
    const detail::ParcelId parcel = outbox_.cut(world_.now()).value();
    detail::AccessBatch batch(member_.pool.spec(), 0);
    outbox_.add_writes(batch);
    EXPECT_EQ(open_stream(member_.fabric, 0)->post(batch).wait({}), detail::WaitEnd::done);
    std::vector<Token> tokens;
    for (std::uint32_t run = 0; const detail::DomainEntry& column : columns) {
      tokens.push_back(detail::token_of_sent({member_.layout.salt(), column.index, column.generation},
                                             {.sender = member_.seat, .parcel = parcel, .run = run++}));
    }
    return tokens;
  }
  Token send(const detail::DomainEntry& column, const std::string& row, bool fenced = false) {
    return Token::parse(send_to_all({&column, 1}, row, fenced).front().to_string()).value();
  }

  // Returns once the revocation is complete.
  void die() {
    process.kill(sim::Fate::landed);
    process.revoke();
    while (world_.revoked_through(member_.seat) < member_.life) world_.run_for(10us);
  }
  bool is_swept() const {
    return detail::read_swept(world_.memory(), world_.layout(), std::span(&member_.seat, 1)).front() >=
           member_.life;
  }

  sim::Process& process;
  const Table table;

 private:
  sim::World& world_;
  const std::shared_ptr<detail::Tenure> tenure_;
  detail::Member& member_;
  detail::OfficeOutbox outbox_;
  detail::SenderLog log_;
  bool open_ = false;
};

// A steward that has one column already, and a sender.
class FateScene : public StewardScene {
 public:
  explicit FateScene(const sim::WorldOptions& options = {}, const FormatOptions& format = small_table())
      : StewardScene(options, format) {
    EXPECT_EQ(settle(owner.table, sender.send(x, "first"), 1s).value(), Outcome::committed);
  }

  bool shows(const std::string& row) const { return std::ranges::count(rows("x"), row) == 1; }
  void drop_rows() const {
    Guard guard = owner.column("x").domain().lock().value();
    truncate(guard).value();
  }
  Result<Outcome> fate_of(const Token& token) const { return settle(owner.table, token, 3s); }

  // Sends "row", and pauses the steward at that step of its work on it. False if it has finished by then.
  bool send_and_pause_steward(std::uint64_t step, bool fenced = false) {
    steward.process.pause();
    token = sender.send(x, "row", fenced);
    steward.process.at_step(
        step, [&process = steward.process] { process.pause(); }, "task");
    steward.process.resume();
    EXPECT_TRUE(world.run_until([&] { return steward.process.paused(); }));
    return detail::read_word(world.memory(), map.seal(sender.life().seat, 1)) == 0;
  }
  void send_and_pause_steward_before(detail::Address line, bool fenced = false) {
    steward.process.before_write(line, [&process = steward.process] { process.pause(); });
    token = sender.send(x, "row", fenced);
    EXPECT_TRUE(world.run_until([&] { return steward.process.paused(); }));
  }

  const detail::DomainEntry x = column("x");
  TestSteward& steward = start_steward();
  DeafSender sender{*this};
  Token token;
};

inline Outcome outcome_if(bool committed) { return committed ? Outcome::committed : Outcome::not_committed; }

}  // namespace fablock::test
