#include "cli/transfer/parquet.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <csignal>
#include <filesystem>

#include "cli/output.hpp"
#include "cli/transfer/file_rows.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr const char* kProgram =
#include "cli/parquet.py.inc"
    ;

// The command of a wheel lies beside its environment's interpreter, which need not be on the PATH.
std::string python() {
  if (const char* const chosen = std::getenv("FABLOCK_PYTHON"))
    return chosen;  // NOLINT(concurrency-mt-unsafe)
  const auto beside = std::filesystem::canonical("/proc/self/exe").replace_filename("python3");
  return FABLOCK_IN_A_WHEEL && exists(beside) ? beside.string() : "python3";
}

Descriptor file_in_memory() {
  Descriptor file(memfd_create("fablock-parquet", MFD_CLOEXEC));
  if (!file) fail_errno("memfd_create");
  return file;
}

// One run of parquet.py.
class Helper {
 public:
  Helper(const std::string& verb, const Json& request, int file, std::string_view name) : name_(name) {
    constexpr int kItsFile = 3, kItsRequest = 4, kFirstFree = 10, kPipeBytes = 1 << 20;
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("pipe");
    const bool is_fed = verb == "write";
    pipe_ = Descriptor(ends[is_fed ? 1 : 0]);
    const Descriptor its_end(ends[is_fed ? 0 : 1]), asked = file_in_memory();
    fcntl(pipe_.get(), F_SETPIPE_SZ, kPipeBytes);
    write_to(asked.get(), request.dump(), "memory");
    lseek(asked.get(), 0, SEEK_SET);

    // Copies with high numbers are not overwritten before their own turn.
    posix_spawn_file_actions_t files;
    posix_spawn_file_actions_init(&files);
    std::vector<Descriptor> copies;
    for (const auto& [from, to] : {std::pair(its_end.get(), is_fed ? STDIN_FILENO : STDOUT_FILENO),
                                   {said_.get(), STDERR_FILENO},
                                   {file, kItsFile},
                                   {asked.get(), kItsRequest}})
      posix_spawn_file_actions_adddup2(
          &files, copies.emplace_back(fcntl(from, F_DUPFD_CLOEXEC, kFirstFree)).get(), to);
    // With -c alone, Python would import modules from the working folder.
    std::array<std::string, 4> words{
        python(), "-c", text("import sys; sys.path = [*filter(None, sys.path)]\n", kProgram), verb};
    const std::array<char*, 5> arguments{words[0].data(), words[1].data(), words[2].data(), words[3].data(),
                                         nullptr};
    const int failure = posix_spawnp(&process_, arguments[0], &files, nullptr, arguments.data(), environ);
    posix_spawn_file_actions_destroy(&files);
    if (failure != 0)
      fail_without_pyarrow(text("cannot run ", words[0], ": ", std::generic_category().message(failure)));
  }
  Helper(const Helper&) = delete;
  ~Helper() {
    if (process_ == 0) return;
    kill(process_, SIGKILL);
    waitpid(process_, nullptr, 0);
  }

  void take(std::span<std::byte> into) {
    if (read_from(pipe_.get(), {reinterpret_cast<char*>(into.data()), into.size()}, "a pipe") != into.size())
      fail_early();
  }
  std::uint64_t take_number() {
    std::uint64_t number = 0;
    take(std::as_writable_bytes(std::span(&number, 1)));
    return number;
  }
  std::string take_all() { return read_all(pipe_.get()); }

  void give(Bytes bytes) {
    const std::string_view letters(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (!attempt([&] { write_to(pipe_.get(), letters, "a pipe"); })) fail_early();
  }
  void give_number(std::uint64_t number) { give(bytes_of(number)); }

  // Fails with its last words, unless it has succeeded.
  void finish() {
    pipe_ = Descriptor();
    int status = 0;
    waitpid(std::exchange(process_, 0), &status, 0);
    if (status == 0) return;
    lseek(said_.get(), 0, SEEK_SET);
    std::string said = read_all(said_.get());
    said.erase(said.find_last_not_of('\n') + 1);
    if (!WIFEXITED(status)) fail(Errc::system, name_, ": pyarrow was ended by signal ", WTERMSIG(status));
    if (WEXITSTATUS(status) == EX_UNAVAILABLE) fail_without_pyarrow(said);
    fail(Errc::corrupt, name_, ", ", said);
  }

 private:
  static std::string read_all(int descriptor) {
    std::string all;
    std::array<char, 4096> piece{};
    while (const std::size_t got = read_from(descriptor, piece, "a pipe")) all.append(piece.data(), got);
    return all;
  }
  [[noreturn]] static void fail_without_pyarrow(std::string_view cause) {
    throw Error(
        Errc::unavailable,
        text("Parquet needs Python with pyarrow: run `pip install pyarrow`, or set FABLOCK_PYTHON to an "
             "interpreter that has it (",
             cause, ")"),
        /*transient=*/false);
  }
  [[noreturn]] void fail_early() {
    finish();
    fail(Errc::system, name_, ": pyarrow ended too soon");
  }

  const std::string name_;
  const Descriptor said_ = file_in_memory();
  Descriptor pipe_;
  pid_t process_ = 0;
};

Json columns_json(const Schema& schema) {
  Json all = Json::array();
  for (const auto& [name, type, nullable] : schema)
    all.push_back({{"name", name}, {"type", type}, {"nullable", nullable}});
  return all;
}

class ParquetRows final : public FileRows {
 public:
  ParquetRows(const InputFile& file, const Schema& known, const ReadOptions& options) : file_(file) {
    Helper helper("describe", {}, file.descriptor(), file.name());
    const std::string said = helper.take_all();
    helper.finish();
    Schema fields;
    for (const Json& field : Json::parse(said))
      fields.push_back({field.at("name").get<std::string>(), field.at("type").get<std::string>(),
                        field.at("nullable").get<bool>()});
    choose_columns(std::move(fields), known, options, file.name());
  }

  void read(std::uint64_t from, std::size_t batch_bytes, const Take& take) override {
    Helper helper("read", {{"columns", columns_json(schema())}, {"from", from}, {"bytes", batch_bytes}},
                  file_.descriptor(), file_.name());
    std::array<Buffer, 3> parts;
    auto& [validity, offsets, values] = parts;
    while (const std::uint64_t rows = helper.take_number()) {
      std::vector<Array> columns = arrays_for(shape_.value().types);
      for (Array& column : columns) {
        for (Buffer& part : parts) {
          part.clear();
          helper.take(part.grow(helper.take_number()));
        }
        column.add({validity.size() != 0 ? validity.data() : nullptr, offsets.data(), values.data()}, 0,
                   rows);
      }
      take(std::move(columns), rows);
    }
    helper.finish();
  }

 private:
  const InputFile& file_;
};

// A copy of one of an exported batch's columns, which starts with its first row.
Array copy_of(const Type& type, const ArrowArray& exported) {
  const auto buffer = [&](std::int64_t number) {
    return static_cast<const std::byte*>(exported.buffers[number]);
  };
  Array copy(type);
  if (type.kind == Type::null) return copy;
  copy.add({.validity = exported.null_count != 0 ? buffer(0) : nullptr,
            .offsets = type.varies() ? buffer(1) : nullptr,
            .values = buffer(exported.n_buffers - 1),
            .offset = static_cast<std::size_t>(exported.offset),
            .large = type.large},
           0, exported.length);
  return copy;
}

}  // namespace

std::unique_ptr<FileRows> parquet_rows(const InputFile& file, const Schema& known,
                                       const ReadOptions& options) {
  return std::make_unique<ParquetRows>(file, known, options);
}

void write_parquet(const Snapshot& snapshot, int file, std::string_view name,
                   const std::function<void(std::size_t)>& wrote) {
  std::signal(SIGPIPE, SIG_IGN);  // If the helper ends, its own words say why.
  const Shape shape(snapshot.schema());
  Helper helper("write", {{"columns", columns_json(shape.schema)}}, file, name);
  for (Scan scan = snapshot.scan(); const std::optional<Batch> batch = scan.next().value();) {
    if (batch->size() == 0) continue;
    Released<ArrowArray> exported;
    batch->export_to(exported);
    helper.give_number(batch->size());
    for (std::size_t column = 0; column < shape.size(); ++column) {
      const Array copy = copy_of(shape.types[column], *exported.children[column]);
      for (const Buffer* part : {&copy.validity, &copy.offsets, &copy.values}) {
        helper.give_number(part->size());
        helper.give(part->bytes());
      }
    }
    wrote(batch->size());
  }
  helper.give_number(0);
  helper.finish();
}

}  // namespace fablock::cli
