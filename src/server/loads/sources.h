// The sources that a feed has declared.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/record/publisher_id.h"
#include "server/loads/membership.h"

namespace kestrel::loads {

struct DeclaredSource {
  std::string name;
  std::string text;               ///< The loader's TOML. The servers do not read it.
  std::string owner_name;         ///< How release 0.5.0 stored the owner.
  bool is_retired = false;        ///< It lists no more keys.
  std::vector<SeriesId> adopted;  ///< The keys of these series are its own.
  /// Set if a publisher with limited rights declared it, and so may change it.
  std::optional<PublisherId> owner;

  bool operator==(const DeclaredSource&) const = default;
};

/// An empty text stands for the one that the source had, so that a short command logs little.
using SourceChanges = std::map<SourceNumber, DeclaredSource>;

/// A copy is cheap, since it shares the sources.
class Sources {
 public:
  static constexpr std::size_t kMostSources = 1024;
  static constexpr std::size_t kMostTextBytes = std::size_t{256} << 10U;
  static constexpr std::size_t kMostAdopted = 4096;  ///< By all sources together.
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20U;

  [[nodiscard]] std::size_t size() const { return sources_.size(); }
  [[nodiscard]] std::vector<SourceNumber> numbers() const;
  [[nodiscard]] const DeclaredSource& operator[](SourceNumber number) const { return *sources_.at(number); }
  [[nodiscard]] std::optional<SourceNumber> find(std::string_view name) const;
  /// The same, but throws InputError.
  [[nodiscard]] SourceNumber number_of(std::string_view name) const;
  /// A key's listers, with each adopted series replaced by its source.
  [[nodiscard]] Listers resolve(std::span<const SeriesId> stored) const;

  /// Takes a kDeclare, kRename or kRetire. Throws InputError, and then nothing has changed.
  void take(const SourceClaim& claim, PublisherId publisher);
  /// Replaces each owner's name by its id, since a name can change or pass to another publisher.
  void identify_owners(const std::function<std::optional<PublisherId>(std::string_view)>& id_of);
  /// Throws FormatError if they leave a number out.
  void apply(const SourceChanges& changes);
  [[nodiscard]] SourceChanges changes_since(const Sources& earlier) const;

 private:
  [[nodiscard]] DeclaredSource declared(const SourceClaim& claim, SourceNumber number,
                                        DeclaredSource source) const;

  std::vector<std::shared_ptr<const DeclaredSource>> sources_;
  std::map<SeriesId, SourceNumber> adopters_;
};

void write_sources(Writer& out, const SourceChanges& sources);
void write_claims(Writer& out, const std::vector<SourceClaim>& claims);
/// These throw FormatError.
SourceChanges read_sources(Reader& in);
std::vector<SourceClaim> read_claims(Reader& in);

}  // namespace kestrel::loads
