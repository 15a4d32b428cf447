// Serves one page over HTTP, from a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <string>

namespace fablock::cli {

class HttpPage {
 public:
  // It fails at once if it cannot listen at HOST:PORT. `text` is called for each request for that path.
  HttpPage(const std::string& listen, std::string path, std::string content_type,
           std::function<std::string()> text);
  HttpPage(const HttpPage&) = delete;
  ~HttpPage();

  // With the port that it got.
  std::string url() const;

 private:
  class Listener;
  const std::unique_ptr<Listener> listener_;
};

}  // namespace fablock::cli
