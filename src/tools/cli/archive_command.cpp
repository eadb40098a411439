// `kestrel archive`: records a feed's past, and answers for it.
#include <spdlog/spdlog.h>

#include "base/os/descriptor_limit.h"
#include "base/os/stop_signal.h"
#include "base/record/utc_text.h"
#include "terminal/http/gateway.h"
#include "tools/archive/archive_routes.h"
#include "tools/archive/follower.h"
#include "tools/cli/access_flags.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

constexpr int kHoleStatus = 4;

int print_spans(const archive::ArchiveReader& reader) {
  const std::vector<archive::Span> spans = archive::list_spans(reader.folder());
  if (spans.empty()) fmt::print("The archive can answer for no version\n");
  bool has_hole = spans.empty();
  for (const auto& [first, last, follows_hole, ends_in_hole] : spans) {
    fmt::print("{}{} to {}: versions {} to {} of lineage {}\n", follows_hole ? "HOLE\n" : "",
               utc_text(first.time), utc_text(last.time), first.version, last.version, first.lineage);
    if (ends_in_hole) fmt::print("HOLE\n");
    has_hole = has_hole || follows_hole || ends_in_hole;
  }
  return has_hole ? kHoleStatus : 0;
}

struct RunArchive {
  std::filesystem::path folder;
  std::string config_file;
  std::uint64_t most_bytes = UINT64_MAX;
  std::string listen;
  AccessFlags access_flags;
  bool lists = false;

  void declare(CLI::App& app) {
    app.add_option("folder", folder, "The archive")->required();
    auto* records = app.add_option("--config", config_file,
                                   "Record the feed, by the archive.toml from `kestrel certify --archive`");
    app.add_option("--max-size", most_bytes, "Delete the oldest history beyond this size, such as 500GB")
        ->transform(CLI::AsSizeValue(true))
        ->needs(records);
    auto* serves =
        app.add_option("--listen", listen, "Answer over HTTP here. Off loopback it needs TLS and tokens");
    access_flags.declare(app);
    app.add_flag("--list", lists, "Check the archive, and print what it holds and its holes")
        ->excludes(records, serves);
  }

  [[nodiscard]] int run() const {
    if (lists) return print_spans(archive::ArchiveReader(folder));
    if (config_file.empty() && listen.empty()) throw InputError("give --config, --listen or --list");
    // A size whose unit was forgotten would delete nearly everything.
    if (most_bytes < 1'000'000) throw InputError("--max-size must be at least 1MB. Does it lack its unit?");
    const auto address = listen.empty() ? std::nullopt : std::optional(config::HostPort::parse(listen));
    http::Access access = address ? access_flags.access_at(*address) : http::Access();
    access.secret_file = folder / "page.key";
    os::catch_stop_signals();
    const std::jthread recording = config_file.empty() ? std::jthread() : start_recording();
    const archive::ArchiveRoutes routes{
        std::make_shared<archive::ArchiveReader>(folder),
        {archive::firm_layout_folder(folder), valuation::own_layout_folder(), folder / "callers", geteuid()},
        access.tokens};
    std::optional<http::HttpServer> server;
    if (address) {
      os::raise_descriptor_limit();
      server.emplace(*address, http::service_of(std::cref(routes), access, *address));
      spdlog::info("Serving {}://{}/", access.tls ? "https" : "http", server->address().to_string());
    }
    for (std::string problem; !os::stop_requested();
         os::sleep_until(os::local_now() + std::chrono::milliseconds(250))) {
      if (access.tokens) reload_tokens(*access.tokens, problem);
    }
    return 0;
  }

  [[nodiscard]] std::jthread start_recording() const {
    const auto bundle = admin::ArchiveBundle::load(config_file);
    return std::jthread(
        [bundle, list_file = archive::server_list_file(folder),
         recorder = std::make_unique<archive::Recorder>(folder, bundle.feed, most_bytes)](
            const std::stop_token& stop) { archive::follow(bundle, list_file, *recorder, stop); });
  }
};

const Subcommand<RunArchive> kArchive("archive", "Record a feed's past, and answer for any moment of it");

}  // namespace
}  // namespace kestrel::cli
