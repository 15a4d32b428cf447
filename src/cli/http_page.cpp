// Beast reads and writes the messages. Its own calls on sockets need Boost's Asio, whose names clash with
// those of the Asio that the rest of the program uses.
#include "cli/http_page.hpp"

#include <asio/io_context.hpp>
#include <asio/write.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/serializer.hpp>
#include <boost/beast/http/string_body.hpp>
#include <list>
#include <thread>

#include "platform/fail.hpp"
#include "server/io/reception.hpp"

namespace fablock::cli {
namespace {

namespace http = boost::beast::http;
using asio::ip::tcp;
using std::error_code;
using Response = http::response<http::string_body>;
using namespace std::chrono_literals;

// Each connection gets one answer. The oldest makes way for a newcomer, so idle ones keep nobody out.
constexpr std::size_t kMostConnections = 32;
constexpr std::chrono::milliseconds kTimeForAnExchange = 10s, kPauseAfterAnError = 100ms;

struct Exchange {
  explicit Exchange(tcp::socket accepted) : socket(std::move(accepted)), timer(socket.get_executor()) {}

  void end() {
    error_code ignored;
    socket.close(ignored);
    timer.cancel();
  }

  tcp::socket socket;
  asio::steady_timer timer;
  std::array<char, 4096> arrived{};
  std::string unparsed, answer;
  http::request_parser<http::empty_body> parser;
};

std::string bytes_of(Response response) {
  response.keep_alive(false);
  std::string bytes;
  boost::system::error_code error;
  for (http::response_serializer<http::string_body> serializer(response); !error && !serializer.is_done();) {
    const std::size_t before = bytes.size();
    serializer.next(error,
                    [&](auto&, const auto& buffers) { bytes += boost::beast::buffers_to_string(buffers); });
    serializer.consume(bytes.size() - before);
  }
  return bytes;
}

}  // namespace

class HttpPage::Listener {
 public:
  Listener(const std::string& listen, std::string path, std::string content_type,
           std::function<std::string()> text)
      : path_(std::move(path)), content_type_(std::move(content_type)), text_(std::move(text)) {
    const tcp::endpoint address = detail::server::resolve(listen);
    error_code error;
    acceptor_.open(address.protocol(), error);
    if (!error) acceptor_.set_option(tcp::acceptor::reuse_address(true), error);
    if (!error) acceptor_.bind(address, error);
    if (!error) acceptor_.listen(tcp::acceptor::max_listen_connections, error);
    if (error) detail::fail(Errc::system, "cannot listen on ", listen, " for ", path_, ": ", error.message());
    url_ = detail::text("http://", acceptor_.local_endpoint(), path_);
    accept();
    thread_ = std::jthread([this] { run(); });
  }
  Listener(const Listener&) = delete;
  ~Listener() { io_.stop(); }

  const std::string& url() const { return url_; }

 private:
  void run() {
    pthread_setname_np(pthread_self(), "fablock-http");
    // A lack of memory costs only that exchange.
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(kPauseAfterAnError);
      }
    }
  }

  void accept() {
    acceptor_.async_accept([this](const error_code& error, tcp::socket socket) {
      if (error) {
        pause_.expires_after(kPauseAfterAnError);
        return pause_.async_wait([this](const error_code&) { accept(); });
      }
      accept();
      begin(std::make_shared<Exchange>(std::move(socket)));
    });
  }

  void begin(const std::shared_ptr<Exchange>& exchange) {
    open_.remove_if([](const std::shared_ptr<Exchange>& each) { return !each->socket.is_open(); });
    if (open_.size() >= kMostConnections) open_.front()->end();
    open_.push_back(exchange);
    exchange->timer.expires_after(kTimeForAnExchange);
    exchange->timer.async_wait([exchange](const error_code&) { exchange->end(); });
    read(exchange);
  }

  // The parser refuses a body, and a header of over 8 KiB.
  void read(const std::shared_ptr<Exchange>& exchange) {
    exchange->socket.async_read_some(
        asio::buffer(exchange->arrived), [this, exchange](const error_code& error, std::size_t size) {
          if (error) return exchange->end();
          std::string& unparsed = exchange->unparsed.append(exchange->arrived.data(), size);
          boost::system::error_code fault;
          unparsed.erase(0, exchange->parser.put(boost::asio::buffer(unparsed), fault));
          if (fault == http::error::need_more) return read(exchange);
          exchange->answer =
              bytes_of(fault ? refusal(http::status::bad_request) : answer(exchange->parser.get()));
          asio::async_write(exchange->socket, asio::buffer(exchange->answer),
                            [exchange](const error_code&, std::size_t) { exchange->end(); });
        });
  }

  static Response page(http::status status, const std::string& type, std::string body) {
    constexpr unsigned kHttp11 = 11;
    Response response(status, kHttp11, std::move(body));
    response.set(http::field::content_type, type);
    response.prepare_payload();
    return response;
  }

  Response refusal(http::status status) const {
    Response response = page(status, "text/plain", "only GET " + path_ + " is served here\n");
    response.set(http::field::allow, "GET, HEAD");
    return response;
  }

  Response answer(const http::request<http::empty_body>& request) const {
    const bool is_head = request.method() == http::verb::head;
    if (request.method() != http::verb::get && !is_head) return refusal(http::status::method_not_allowed);
    const bool is_known = request.target().substr(0, request.target().find('?')) == path_;
    auto response =
        is_known ? page(http::status::ok, content_type_, text_()) : refusal(http::status::not_found);
    if (is_head) response.body().clear();
    return response;
  }

  const std::string path_, content_type_;
  const std::function<std::string()> text_;
  std::string url_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  std::list<std::shared_ptr<Exchange>> open_;
  std::jthread thread_;
};

HttpPage::HttpPage(const std::string& listen, std::string path, std::string content_type,
                   std::function<std::string()> text)
    : listener_(
          std::make_unique<Listener>(listen, std::move(path), std::move(content_type), std::move(text))) {}

HttpPage::~HttpPage() = default;

std::string HttpPage::url() const { return listener_->url(); }

}  // namespace fablock::cli
