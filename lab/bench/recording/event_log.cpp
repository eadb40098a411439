#include "lab/bench/recording/event_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

namespace kestrel::lab::recording {
namespace {

constexpr std::string_view kHeading = "kestrel-lab events 5\n";
constexpr std::size_t kBufferBytes = std::size_t{32} * 1024;

template <typename Item>
void put(Writer& out, const Item& item) {
  if constexpr (std::is_same_v<Item, std::string>) {
    out.text(item);
  } else if constexpr (std::is_same_v<Item, Time>) {
    out.fixed(item.time_since_epoch().count());
  } else if constexpr (std::is_same_v<Item, Duration>) {
    out.signed_varint(item.count());
  } else if constexpr (std::is_scalar_v<Item>) {
    out.varint(static_cast<std::uint64_t>(item));
  } else if constexpr (std::ranges::range<Item>) {
    out.varint(item.size());
    for (const auto& element : item) put(out, element);
  } else if constexpr (!std::is_empty_v<Item>) {
    boost::pfr::for_each_field(item, [&out](const auto& field) { put(out, field); });
  }
}

template <typename Item>
void take(Reader& in, Item& item) {
  if constexpr (std::is_same_v<Item, std::string>) {
    item = in.text();
  } else if constexpr (std::is_same_v<Item, Time>) {
    item = Time(Duration(in.fixed<std::int64_t>()));
  } else if constexpr (std::is_same_v<Item, Duration>) {
    item = Duration(in.signed_varint());
  } else if constexpr (std::is_scalar_v<Item>) {
    item = static_cast<Item>(in.varint());
  } else if constexpr (std::ranges::range<Item>) {
    item.resize(in.bounded(in.remaining()));
    for (auto& element : item) take(in, element);
  } else if constexpr (!std::is_empty_v<Item>) {
    boost::pfr::for_each_field(item, [&in](auto& field) { take(in, field); });
  }
}

}  // namespace

std::filesystem::path RunFolder::terminal(std::size_t number, std::string_view extension) const {
  return path / fmt::format("terminal-{}.{}", number, extension);
}

std::vector<std::size_t> RunFolder::terminals() const {
  std::vector<std::size_t> numbers;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("terminal-") && name.ends_with(".plan")) {
      numbers.push_back(std::stoul(name.substr(name.find('-') + 1)));
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

EventWriter::EventWriter(std::filesystem::path file) : file_(std::move(file)) {
  EventReader earlier(file_);
  while (earlier.next()) {
  }
  if (exists(file_)) resize_file(file_, earlier.offset());
  if (earlier.offset() == 0) Writer(buffer_).raw(as_bytes(kHeading));
  flush();
}

EventWriter::~EventWriter() { write_buffer(); }

void EventWriter::write(const Event& event) {
  std::unique_lock lock(mutex_);
  const std::size_t start = buffer_.size();
  Writer out(buffer_);
  out.fixed(std::uint32_t{0});
  out.varint(event.index());
  std::visit([&out](const auto& content) { put(out, content); }, event);
  const auto length = static_cast<std::uint32_t>(buffer_.size() - start - sizeof(std::uint32_t));
  std::memcpy(&buffer_[start], &length, sizeof length);
  if (buffer_.size() < kBufferBytes) return;
  lock.unlock();
  flush();
}

void EventWriter::flush() {
  const std::scoped_lock lock(mutex_);
  if (!write_buffer()) throw InputError(fmt::format("cannot write {}", file_.string()));
}

// The file is open only while it is written, so that a thousand plans can be made at once.
bool EventWriter::write_buffer() {
  if (buffer_.empty()) return true;
  std::ofstream stream(file_, std::ios::binary | std::ios::app);
  stream << as_text(buffer_) << std::flush;
  buffer_.clear();
  return stream.good();
}

EventReader::EventReader(const std::filesystem::path& file)
    : stream_(file, std::ios::binary), body_(kHeading.size(), '\0') {
  if (!stream_.read(body_.data(), std::ssize(body_))) return;
  if (body_ != kHeading) throw FormatError(file.string() + " is not a recording of this release");
  offset_ = kHeading.size();
}

std::optional<Event> EventReader::next() {
  std::uint32_t length = 0;
  if (!stream_.read(reinterpret_cast<char*>(&length), sizeof length)) return std::nullopt;
  body_.resize(length);
  if (!stream_.read(body_.data(), length)) return std::nullopt;
  offset_ += sizeof length + length;
  Reader in(as_bytes(body_));
  constexpr std::size_t kKinds = std::variant_size_v<Event>;
  Event event;
  boost::mp11::mp_with_index<kKinds>(in.bounded(kKinds - 1),
                                     [&](auto kind) { take(in, event.emplace<kind>()); });
  return event;
}

}  // namespace kestrel::lab::recording
