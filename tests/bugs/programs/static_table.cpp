// Uses OpenSSL, opens a table in a global, and leaves its rows to the table's closing.
//
//   static_table REGION ROWS
#include <openssl/evp.h>

#include <array>
#include <iostream>
#include <optional>
#include <string>

#include "fablock/fablock.hpp"

namespace {

std::optional<fablock::Table> table;

}  // namespace

int main(int /*count*/, char** words) try {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  EVP_Digest("", 0, digest.data(), nullptr, EVP_sha256(), nullptr);
  const fablock::Column events(
      table.emplace(fablock::Table::open(words[1]).value()).domain("events").value());
  std::cout << "open" << std::endl;
  std::cin.get();
  const std::string row = "row\n";
  for (int left = std::stoi(words[2]); left > 0; --left) events.submit(std::as_bytes(std::span(row))).value();
  std::cout << "returning" << std::endl;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
