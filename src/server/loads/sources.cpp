#include "server/loads/sources.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/record/commit.h"
#include "base/record/text.h"

namespace kestrel::loads {
namespace {

constexpr std::uint64_t kIsRetired = 1;
constexpr std::uint64_t kHasOwner = 2;

void write_series(Writer& out, const std::vector<SeriesId>& series) {
  out.varint(series.size());
  for (const SeriesId one : series) out.varint(one);
}

std::vector<SeriesId> read_series(Reader& in) {
  std::vector<SeriesId> series(in.bounded(in.remaining()));
  for (SeriesId& one : series) one = in.varint();
  return series;
}

}  // namespace

std::vector<SourceNumber> Sources::numbers() const {
  std::vector<SourceNumber> numbers(size());
  std::iota(numbers.begin(), numbers.end(), SourceNumber{0});
  return numbers;
}

std::optional<SourceNumber> Sources::find(std::string_view name) const {
  const auto found = std::ranges::find(sources_, name, &DeclaredSource::name);
  return found == sources_.end() ? std::nullopt : std::optional<SourceNumber>(found - sources_.begin());
}

SourceNumber Sources::number_of(std::string_view name) const {
  if (const std::optional<SourceNumber> number = find(name)) return *number;
  throw InputError(fmt::format("the feed has no source {}. `kestrel source list` shows those that it has",
                               in_quotes(name)));
}

Listers Sources::resolve(std::span<const SeriesId> stored) const {
  Listers listers;
  for (SeriesId id : stored) {
    if (const auto adopter = adopters_.find(id); adopter != adopters_.end())
      id = Membership{adopter->second}.id();
    const auto is_same_source = [id](SeriesId other) {
      const std::optional<Membership> left = Membership::of(id);
      const std::optional<Membership> right = Membership::of(other);
      return left && right && left->source == right->source;
    };
    if (std::ranges::none_of(listers, is_same_source)) listers.push_back(id);
  }
  return listers;
}

DeclaredSource Sources::declared(const SourceClaim& claim, SourceNumber number, DeclaredSource source) const {
  source.text = claim.text;
  source.is_retired = false;
  std::size_t adopted = adopters_.size();
  for (const SeriesId series : std::set(claim.adopted.begin(), claim.adopted.end())) {
    const auto adopter = adopters_.find(series);
    if (adopter != adopters_.end() && adopter->second == number) continue;
    if (Membership::of(series) || adopter != adopters_.end())
      throw InputError(fmt::format("the series {} is another source's", series));
    source.adopted.push_back(series);
    ++adopted;
  }
  std::size_t bytes = source.text.size();
  for (std::size_t other = 0; other < size(); ++other)
    bytes += other == number ? 0 : sources_[other]->text.size();
  if (number >= kMostSources || source.text.size() > kMostTextBytes || bytes > kMostBytes ||
      adopted > kMostAdopted) {
    throw InputError(fmt::format(
        "a feed has at most {} sources, of {} KiB each and {} MiB in all, which adopt at most {} series. A "
        "retired source can be renamed and used again",
        kMostSources, kMostTextBytes >> 10U, kMostBytes >> 20U, kMostAdopted));
  }
  return source;
}

void Sources::take(const SourceClaim& claim, PublisherId publisher) {
  using enum SourceClaim::Kind;
  // A series may have keys beyond its rights, which would go when it retired the source.
  if (!claim.of_any_publisher && !claim.adopted.empty())
    throw InputError("this publisher has limited rights, and so may adopt no series");
  if (claim.kind == kDeclare && !find(claim.source)) {
    const auto number = static_cast<SourceNumber>(size());
    const auto owner = claim.of_any_publisher ? std::nullopt : std::optional(publisher);
    return apply({{number, declared(claim, number, {.name = claim.source, .owner = owner})}});
  }
  const SourceNumber number = number_of(claim.source);
  DeclaredSource source = (*this)[number];
  if (!claim.of_any_publisher && source.owner != publisher)
    throw InputError(
        "this publisher has limited rights, and so may change only the sources that it declared");
  if (claim.kind == kDeclare) {
    source = declared(claim, number, std::move(source));
  } else if (claim.kind == kRename) {
    if (find(claim.text))
      throw InputError(fmt::format("the feed has a source {} already", in_quotes(claim.text)));
    source.name = claim.text;
  } else {
    source.is_retired = true;
  }
  apply({{number, std::move(source)}});
}

void Sources::identify_owners(const std::function<std::optional<PublisherId>(std::string_view)>& id_of) {
  for (std::shared_ptr<const DeclaredSource>& source : sources_) {
    if (source->owner_name.empty()) continue;
    const auto identified = std::make_shared<DeclaredSource>(*source);
    identified->owner = id_of(std::exchange(identified->owner_name, {}));
    source = identified;
  }
}

void Sources::apply(const SourceChanges& changes) {
  for (const auto& [number, source] : changes) {
    if (number > size()) throw FormatError("a source's number is out of order");
    auto changed = std::make_shared<DeclaredSource>(source);
    if (number < size() && source.text.empty()) changed->text = sources_[number]->text;
    if (number == size()) sources_.emplace_back();
    sources_[number] = std::move(changed);
    for (const SeriesId series : source.adopted) adopters_[series] = number;
  }
}

SourceChanges Sources::changes_since(const Sources& earlier) const {
  SourceChanges changes;
  for (std::size_t number = 0; number < size(); ++number) {
    const bool is_new = number >= earlier.size();
    if (!is_new && sources_[number] == earlier.sources_[number]) continue;
    DeclaredSource& source = changes.emplace(number, *sources_[number]).first->second;
    if (!is_new && source.text == earlier.sources_[number]->text) source.text.clear();
  }
  return changes;
}

void write_sources(Writer& out, const SourceChanges& sources) {
  out.varint(sources.size());
  for (const auto& [number, source] : sources) {
    out.varint(number);
    out.text(source.name);
    out.text(source.text);
    out.text(source.owner_name);
    out.varint((source.is_retired ? kIsRetired : 0) | (source.owner ? kHasOwner : 0));
    if (source.owner) out.fixed(*source.owner);
    write_series(out, source.adopted);
  }
}

SourceChanges read_sources(Reader& in) {
  SourceChanges sources;
  for (auto left = in.bounded(Sources::kMostSources); left > 0; --left) {
    const auto number = in.bounded<SourceNumber>(Sources::kMostSources - 1);
    DeclaredSource& source =
        sources[number] = {std::string(in.text()), std::string(in.text()), std::string(in.text())};
    const std::uint64_t flags = in.bounded(kIsRetired | kHasOwner);
    source.is_retired = (flags & kIsRetired) != 0;
    if ((flags & kHasOwner) != 0) source.owner = in.fixed<PublisherId>();
    source.adopted = read_series(in);
  }
  return sources;
}

void write_claims(Writer& out, const std::vector<SourceClaim>& claims) {
  out.varint(claims.size());
  for (const SourceClaim& claim : claims) {
    out.varint(static_cast<std::uint64_t>(claim.kind));
    out.text(claim.source);
    write_names(out, claim.keys);
    out.text(claim.text);
    write_series(out, claim.adopted);
    out.varint(claim.of_any_publisher ? 1 : 0);
  }
}

std::vector<SourceClaim> read_claims(Reader& in) {
  constexpr auto kLastKind = static_cast<std::uint64_t>(SourceClaim::Kind::kKeep);
  std::vector<SourceClaim> claims;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    claims.push_back({static_cast<SourceClaim::Kind>(in.bounded(kLastKind)), std::string(in.text()),
                      read_names(in), std::string(in.text()), read_series(in), in.bounded(1) == 1});
  }
  return claims;
}

}  // namespace kestrel::loads
