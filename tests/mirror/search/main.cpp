#include <CLI/CLI.hpp>
#include <iostream>

#include "tests/mirror/search/search.hpp"

int main(int count, char** words) {
  CLI::App command("Searches seeded faults for one that breaks a mirrored stripe");
  std::uint64_t first = 1, seeds = 100;
  bool trace = false, keep_going = false, losses = false, absences = false, moves = false;
  command.add_option("--first", first, "The first seed")->capture_default_str();
  command.add_option("--seeds", seeds, "How many")->capture_default_str();
  command.add_flag("--trace", trace, "Print each fault, and what the mirrors say");
  command.add_flag("--keep-going", keep_going, "Do not stop at the first violation");
  command.add_flag("--absences", absences, "Restart mirrors while another is away");
  command.add_flag("--moves", moves, "Move mirrors to other machines, with several tools at once");
  command.add_flag("--losses", losses, "Lose two disks at once, after which the stripe may refuse");
  CLI11_PARSE(command, count, words);

  namespace search = fablock::detail::server::search;
  search::Tally tally;
  const auto run = losses     ? search::search_losses
                   : absences ? search::search_absences
                   : moves    ? search::search_moves
                              : search::search_seed;
  bool clean = true;
  for (std::uint64_t seed = first; seed < first + seeds && (clean || keep_going); ++seed) {
    const std::string violation = run(seed, tally, trace);
    if (!violation.empty()) std::cout << "seed " << seed << ": " << violation << std::endl;
    clean &= violation.empty();
  }
  for (const auto& [what, times] : tally) std::cout << times << ' ' << what << '\n';
  return clean ? 0 : 1;
}
