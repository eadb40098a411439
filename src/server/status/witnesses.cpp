#include "server/status/witnesses.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/http/http_client.h"
#include "base/os/file.h"
#include "base/os/waits.h"

namespace kestrel::status {
namespace {

constexpr Duration kBetweenQuestions = std::chrono::milliseconds(500);
constexpr Duration kLeastBetweenQuestions = std::chrono::milliseconds(50);
constexpr Duration kWitnessPatience = std::chrono::seconds(2);
constexpr std::uint64_t kMostTestimonyBytes = 1 << 20;

/// Gives the terminal's status, or empty text.
std::function<std::string()> line_to(const settings::Witness& witness) {
  http::HttpRequest request{.method = "GET", .path = "/v1/status"};
  if (witness.token_file) {
    const Bytes token = os::read_file(*witness.token_file);
    request.headers["authorization"] = "Bearer " + boost::trim_copy(std::string(as_text(token)));
  }
  const http::Server server{witness.address,
                            witness.authority ? http::load_authority(*witness.authority) : nullptr,
                            kMostTestimonyBytes};
  return [server, request] {
    std::string reply;
    try {
      http::fetch_lines(
          server, request, [] { return kWitnessPatience; },
          [&](const std::string& line) { return (reply = line).empty(); });
    } catch (const std::runtime_error&) {
      return std::string();  // Its name is unknown for now.
    }
    return reply;
  };
}

}  // namespace

Witnesses::Witnesses(const std::vector<settings::Witness>& witnesses, std::function<Version()> awaited)
    : awaited_(std::move(awaited)) {
  for (const settings::Witness& witness : witnesses)
    testimonies_.push_back({witness.name, witness.behind ? witness.behind->to_string() : ""});
  for (std::size_t index = 0; index < witnesses.size(); ++index) {
    threads_.emplace_back([this, index, ask = line_to(witnesses[index])](const std::stop_token& stop) {
      question(index, ask, stop);
    });
  }
}

void Witnesses::question(std::size_t index, const std::function<std::string()>& ask,
                         const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-witness");
  for (Testimony said = testimonies()[index]; !stop.stop_requested();) {
    said.take(ask());
    {
      const std::scoped_lock lock(mutex_);
      testimonies_[index] = said;
    }
    for (Duration waited = kLeastBetweenQuestions; !os::stopped_during(kLeastBetweenQuestions, stop);
         waited += kLeastBetweenQuestions) {
      if (waited >= kBetweenQuestions || said.is_about_to_read(awaited_())) break;
    }
  }
}

std::vector<Testimony> Witnesses::testimonies() const {
  const std::scoped_lock lock(mutex_);
  return testimonies_;
}

}  // namespace kestrel::status
