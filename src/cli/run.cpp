#include "catalogue/catalogue.hpp"
#include "cli/command.hpp"
#include "cli/run/job.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

// Nothing fences the command's own writes, so a busy or throttled machine must not look dead.
constexpr std::chrono::seconds kDefaultLease{10};

}  // namespace

// getopt(3) takes any start of a long option that is not ambiguous.
std::string spell_out_flock_option(const std::string& word) {
  const std::string name = word.substr(0, word.find('='));
  if (name.size() <= 2) return word;
  for (const std::string_view option :
       {"--nonblocking", "--timeout", "--wait", "--conflict-exit-code", "--exclusive", "--verbose"}) {
    if (option.starts_with(name)) return std::string(option) + word.substr(name.size());
  }
  return word;
}

Action declare_run(CLI::App& command, std::span<char* const> words) {
  const auto job = std::make_shared<Job>();
  job->words = words;
  job->region.options.rejoin = false;  // A new life would only hide why the last one ended.
  job->region.options.lease = kDefaultLease;
  command.option_defaults()->take_last();
  add_region(command, job->region);
  add_domain_name(command, job->domain);
  add_command_words(command, "the command and its arguments");
  const CLI::Option* nonblock = command.add_flag("-n,--nb,--nonblock,--nonblocking")
                                    ->description("Give up at once if the lock is held");
  // As with flock, the later of the two counts.
  const auto kind = [job](bool shared) { return [job, shared] { job->shared = shared; }; };
  command
      .add_flag_callback("-s,--shared", kind(true), "Only read: run beside other such commands, and no owner")
      ->trigger_on_parse();
  command.add_flag_callback("-x,-e,--exclusive", kind(false), "Hold the lock alone (the default)")
      ->trigger_on_parse();
  add_patience(command, job->patience);
  command
      .add_option("-E,--conflict-exit-code", job->conflict_status,
                  "The exit status on giving up (default: 1)")
      ->transform(whole_number(255))
      ->type_name("CODE");
  command
      .add_option_function<double>(
          "--lease",
          [job](double seconds) {
            job->region.options.lease =
                std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
          },
          "The silence after which the lock is taken away (default: 10)")
      ->check(number_between(0.01, 3600))
      ->type_name("SECONDS");
  command.add_flag("--verbose", job->verbose, "Say why, on giving up: with -w, that names the holder");
  command.add_flag("--mark-clean", job->mark_clean, "Clear the dirty notice if the command succeeds");
  command.add_flag("--pid-namespace", job->pid_namespace,
                   "Give the command a PID namespace, so that none of it can outlive this program");
  command.add_flag("--allow-sudo", job->allow_sudo,
                   "Let an ordinary user's command gain privileges; its lock then outlasts a dead machine");
  add_size_option(command, "--size", job->size, "The domain's size if it is new (default: an equal share)");
  add_examples(command,
               {"fablock run /dev/shm/pool nightly -- ./rebuild-index",
                "fablock run -n -E 99 /dev/shm/pool nightly -- sh -c 'echo $FABLOCK_EPOCH $FABLOCK_DIRTY'",
                "fablock run -w 2.5 --mark-clean tcp://127.0.0.1:7411 nightly -- ./repair-index"});
  return [job, nonblock] {
    if (job->words.empty()) {
      detail::fail(Errc::invalid_argument,
                   "the command goes after two dashes: fablock run REGION NAME -- COMMAND...");
    }
    detail::check_name(job->domain);
    if (job->shared && job->mark_clean)
      detail::fail(Errc::invalid_argument,
                   "--mark-clean needs the lock alone, so it cannot go with --shared");
    if (nonblock->count() > 0) job->patience.emplace(0);
    return run_front(*job);
  };
}

}  // namespace fablock::cli
