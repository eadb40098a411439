#include "tools/admin/file_sender.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "base/record/commit.h"
#include "format/files/offered_releases.h"
#include "tools/admin/operator_calls.h"

namespace kestrel::admin {
namespace {

constexpr Duration kOfferTimeout = std::chrono::seconds(1);
constexpr Duration kBetweenReviews = std::chrono::seconds(2);
constexpr double kSecondsBetweenOffers = 0.1;
constexpr std::size_t kLeastOffered = 16;
constexpr std::size_t kMostOfferedBytes = std::size_t{1} << 20U;

void refuse_together(const files::Manifest& one, const files::Manifest& other) {
  if (one.name == other.name) throw InputError("another of the files has the same name");
  if (one.release && other.release && one.release->architecture == other.release->architecture &&
      one.release->air_format == other.release->air_format)
    throw InputError("another of the files is a release for the same sites");
}

class FileSender {
 public:
  FileSender(settings::ServerConfig config, std::vector<FileSource> sources, broadcast::FileOffer terms)
      : config_(std::move(config)), offer_(std::move(terms)) {
    for (FileSource& source : sources) files_.push_back({std::move(source)});
  }

  /// Throws peers::PeerError, and then looks for the broadcaster again.
  void step() try {
    if (!broadcaster_) broadcaster_.emplace(present_broadcaster(config_));
    if (os::local_now() >= review_due_) {
      review();
      review_due_ = os::local_now() + kBetweenReviews;
    }
    offer_more();
  } catch (const peers::PeerError&) {
    broadcaster_.reset();
    config_.follow_stored_list();
    throw;
  }

 private:
  struct File {
    FileSource source;
    std::optional<files::Manifest> manifest;  ///< Once it is in the carousel.
    Bytes signed_manifest;
    std::string objection;  ///< To a new signing, as last logged.
  };
  struct Reply {
    std::size_t taken = 0;
    FeedTime now;
  };

  Reply hand_over(const broadcast::FileOffer& offer) {
    const Bytes answer =
        broadcaster_.value().ask(peers::PeerRequest::kAirFiles, offer.encode(), kOfferTimeout);
    Reader in(answer);
    const Reply reply{in.bounded(offer.bodies.size()), read_feed_time(in)};
    if (!in.done()) throw InputError(std::string(as_text(in.rest())));
    return reply;
  }

  FeedTime hand_over_alone(std::vector<Bytes> bodies) {
    return hand_over({offer_.share, offer_.channels, offer_.allows_future, std::move(bodies)}).now;
  }

  void offer_more() {
    std::size_t bytes = 0;
    for (const Bytes& body : offer_.bodies) bytes += body.size();
    while (offer_.bodies.size() < kLeastOffered + 2 * last_taken_ && bytes < kMostOfferedBytes)
      bytes += offer_.bodies.emplace_back(carousel_.next()).size();
    last_taken_ = hand_over(offer_).taken;
    offer_.bodies.erase(offer_.bodies.begin(), offer_.bodies.begin() + static_cast<long>(last_taken_));
  }

  /// Takes up new signings, and keeps the carousel and the feed's offers alike.
  void review() try {
    const Schema live = live_schema(config_);
    const FeedTime now = hand_over_alone({});
    for (auto file = files_.begin(); file != files_.end();) {
      try {
        if (!file->manifest) {
          take_up(*file, live, now);
        } else if (file->source.is_signed_anew(file->signed_manifest)) {
          take_up_if_sound(*file, live, now);
        }
        std::ignore = offering(file->manifest.value(), live, now);
        ++file;
      } catch (const files::WithdrawnRelease& error) {
        if (files_.size() == 1) throw InputError(file->source.path().string() + ": " + error.what());
        spdlog::error("{}: {}", file->source.path().string(), error.what());
        if (file->manifest) carousel_.remove(file->manifest->name);
        file = files_.erase(file);
      } catch (const InputError&) {
        // The whole command is refused, so the later files' signings are too.
        for (++file; file != files_.end(); ++file) note_if_readable(*file, live, now);
        throw;
      }
    }
    for (const File& file : files_) {
      const auto offer = [&](const Schema& schema) { return offering(file.manifest.value(), schema, now); };
      if (offer(live) != live) change_schema(config_, offer);
    }
  } catch (const files::WithdrawnRelease&) {
    return;  // Another sender came between. The next review will drop that file.
  }

  static Schema offering(const files::Manifest& manifest, const Schema& schema, FeedTime now) {
    return manifest.release ? files::offering(schema, manifest, now) : schema;
  }

  void note_if_early(const files::Manifest& manifest, FeedTime now) {
    if (manifest.release && manifest.signed_at > now && !offer_.allows_future)
      change_schema(config_, [&](const Schema& schema) { return files::noting_refusal(schema, manifest); });
  }

  void note_if_readable(const File& file, const Schema& live, FeedTime now) try {
    note_if_early(files::checked_manifest(file.source.read(now, live), {config_.feed, config_.root_key}),
                  now);
  } catch (const peers::PeerError&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::error("{}: {}", file.source.path().string(), error.what());
  }

  /// A daemon of 0.7.0 acts on any manifest, so none airs until the feed would offer it. Nor does the feed
  /// offer one until the broadcaster has judged its time.
  void take_up(File& file, const Schema& live, FeedTime now) {
    const files::Trust trust{config_.feed, config_.root_key};
    files::SignedFile signing = file.source.read(now, live);
    const std::filesystem::path& path = file.source.path();
    const files::Manifest manifest =
        naming_file(path, [&] { return files::checked_manifest(signing, trust); });
    std::ignore = offering(manifest, live, now);
    note_if_early(manifest, now);
    naming_file(path, [&] {
      for (const File& other : files_) {
        if (&other != &file && other.manifest) refuse_together(manifest, *other.manifest);
      }
      hand_over_alone({files::manifest_body(signing.signed_manifest)});
    });
    if (file.manifest) carousel_.remove(file.manifest->name);
    file.manifest = manifest;
    file.signed_manifest = signing.signed_manifest;
    carousel_.add(std::move(signing), trust);
    if (&file != &files_.back()) return;
    const double rate = offer_.share * static_cast<double>(config_.air.settings.rate_bits_per_second) / 8;
    spdlog::info("A terminal needs at least {:.0f} s to get them all",
                 std::ceil(static_cast<double>(carousel_.turn_bytes()) / rate));
  }

  /// Its file may still be on its way there, and the other files must not go off the air for that.
  void take_up_if_sound(File& file, const Schema& live, FeedTime now) try {
    take_up(file, live, now);
    file.objection.clear();
  } catch (const peers::PeerError&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (std::exchange(file.objection, error.what()) != error.what())
      spdlog::warn("The earlier signing stays on air: {}", error.what());
  }

  settings::ServerConfig config_;
  std::vector<File> files_;
  files::Carousel carousel_{wire::random_seed().front()};
  std::optional<peers::PeerClient> broadcaster_;
  broadcast::FileOffer offer_;
  std::size_t last_taken_ = 0;
  Instant review_due_;
};

}  // namespace

void send_files(settings::ServerConfig config, std::vector<FileSource> sources, broadcast::FileOffer terms) {
  FileSender sender(std::move(config), std::move(sources), std::move(terms));
  std::optional<std::string> problem;
  // In step, one of two commands could always find the queue full.
  std::minstd_rand random(std::random_device{}());
  std::uniform_real_distribution pause(kSecondsBetweenOffers / 2, kSecondsBetweenOffers * 3 / 2);
  for (; !os::stop_requested(); os::sleep_until(os::local_now() + from_seconds(pause(random)))) {
    try {
      sender.step();
      if (std::exchange(problem, "") != "") spdlog::info("The broadcaster is taking the files");
    } catch (const peers::PeerError& error) {
      if (std::exchange(problem, error.what()) != error.what())
        spdlog::warn("The files are not on air: {}", error.what());
    }
  }
}

}  // namespace kestrel::admin
