// What a load is to send, and how that is spelled.
#pragma once

#include <map>
#include <set>

#include "base/record/load_step.h"
#include "server/loads/streams.h"
#include "tools/importer/source_reader.h"

namespace kestrel::loader {

/// Why a load changed nothing, where the feed's state or the file's values are the reason.
enum class Objection : std::uint8_t {
  kNoSource,         ///< No source fits the file.
  kSeveralSources,   ///< More than one does.
  kWrongRole,        ///< The source or the publisher may not do what was asked.
  kUnadoptedSeries,  ///< Some keys still belong to a series of an earlier release.
  kBadRows,
  kNewKeys,  ///< A correction has keys that the feed lacks.
  kTooManyDrops,
  kKeyBetween,  ///< A key to drop is in the file, as a line that the source takes for no record.
  kUnsteady,
  kOtherUnit,
  kRounded,
  kRespelledKey,
  kRemark,
  kForeignMark,  ///< The field for marks has a value that the feed did not put there.
  kMayBeLive,    ///< Nothing shows whether a value that the file would change is live.
  kTornPrice,    ///< A price would stand beside a currency, a multiplier, a name or a split that is not its
                 ///< own.
  kFlatMultiplier,
  kNotMarked,  ///< A key to purge is not one that the source has marked.
};

class LoadRefused : public InputError {
 public:
  LoadRefused(Objection why, const std::string& reason)
      : InputError("nothing was changed: " + reason), objection(why) {}

  Objection objection;
};

using importer::Check;
using importer::Checks;

/// Throws LoadRefused unless the check is overruled. `reason` ends with a clause such as "If it is right".
void object_unless(const Checks& overruled, Check check, Objection why, const std::string& reason);

struct LoadSummary {
  struct Keys {
    std::size_t count = 0;
    std::vector<std::string> first;  ///< A few, to show.

    void add(std::string_view key);
    /// The first, in quotes.
    [[nodiscard]] std::string sample() const;
  };
  Keys listed;
  Keys changed;
  Keys unmarked;
  Keys joined;  ///< The feed has them as they are, and the source now lists them too.
  Keys marked;
  Keys spared;  ///< They are marked too, but may be somebody else's.
  Keys deleted;
  Keys kept;     ///< The source gives them up or names them as deleted, but they are not its own alone.
  Keys unknown;  ///< The feed lacks them, and the source may not list them.
  std::size_t unchanged = 0;

  /// Of the records that the feed has.
  struct FieldChanges {
    std::string name;
    std::size_t changed = 0;
    std::size_t left = 0;  ///< The file has another value, but sets the field only when it lists a key.
    std::string why_left;
  };
  std::vector<FieldChanges> fields;  ///< One for each of the file's.
};

/// What a file's row does to a record that the feed has.
struct Ruling {
  loads::FieldSet left;     ///< The fields that keep the feed's values.
  loads::FieldSet shown;    ///< Those of them that are sent even so, for the servers to note and leave.
  loads::FieldSet cleared;  ///< Those that have no column, and lose their values.
  loads::FieldSet taken;    ///< Those that it replaces though the servers would keep them.
  bool settles = false;     ///< It is sent even if it changes nothing, so that the file's values are known.
};

struct RecordToWrite {
  std::size_t index = 0;        ///< In the file's records.
  std::uint32_t air_bytes = 0;  ///< An estimate of the change's size on air.
  bool lists = false;           ///< The plan's source is to list the key.
  Ruling ruling;
};

/// A claim on a key that is not written.
struct KeyToClaim {
  SourceClaim::Kind kind = SourceClaim::Kind::kDrop;
  std::string source;
  std::string key;
  SeriesId leaves = 0;  ///< For a kList: any series that gives the key up.
};

/// A field that the servers are to leave if it is live by the commit: under the prefix, once `streamed` is.
struct Keep {
  std::string prefix;
  FieldIndex streamed = kKeyField;  ///< With the key's field, always.
  bool by_anybody = false;          ///< An occasional publisher's writes count too.
  FieldIndex field = kKeyField;

  auto operator<=>(const Keep&) const = default;
};

struct LoadPlan {
  std::string source;                                    ///< Empty if the writes must list no key.
  SourceClaim::Kind listing = SourceClaim::Kind::kList;  ///< kImport for an export.
  std::vector<std::string>
      declaration;  ///< The words of a KESTREL.LOAD that goes with the first batch, if any.
  std::vector<RecordToWrite> writes;
  std::set<Keep> keeps;
  std::vector<KeyToClaim> claims;
  /// The file's records that the source has only from a rebuild's file, or had left to others. The ledger
  /// learns of them after the load, in batches that change no record.
  std::vector<std::size_t> shared;
  LoadSummary summary;
  bool confirms_values = false;      ///< It has no writes, since the feed has the values of its file.
  std::size_t source_keys = 0;       ///< For a roll: the unmarked keys that its source had.
  std::size_t dropped_keys = 0;      ///< Those of them that the file lacks.
  bool drops_exported = false;       ///< Some of those came with an export.
  bool leaves_foreign_keys = false;  ///< It passes over keys of its source that are another publisher's.

  /// The writes and then the claims are the plan's steps.
  [[nodiscard]] std::size_t size() const { return writes.size() + claims.size(); }
  [[nodiscard]] std::uint32_t air_bytes_of(std::size_t step) const;
  [[nodiscard]] std::uint64_t air_bytes() const;
};

/// Spells some of a plan's steps as the commands of one batch.
class BatchText {
 public:
  /// All must outlive it.
  BatchText(const Schema& schema, const importer::FileRecords& file, const LoadPlan& plan)
      : schema_(schema), file_(file), plan_(plan) {}

  void add_step(std::size_t step);
  void add_share(std::size_t index);
  void add_declaration();
  void add_command(std::string_view spelled);
  /// Whether a batch may have another step, within about that many bytes.
  [[nodiscard]] bool has_room(std::size_t bytes) const;
  /// The commands, and how many they are.
  [[nodiscard]] std::pair<std::string, std::size_t> finish() &&;

 private:
  void claim(SourceClaim::Kind kind, std::string_view source, std::string_view key, SeriesId leaves = 0);
  void take(const loads::FieldSet& fields, std::string_view key);
  void add_keeps();
  /// Adds as many commands as the keys need, each of these words and some of the keys.
  void add_for_keys(const std::vector<std::string_view>& heading, std::span<const std::string_view> keys);

  const Schema& schema_;
  const importer::FileRecords& file_;
  const LoadPlan& plan_;
  std::string text_;
  std::size_t commands_ = 0;
  std::map<std::tuple<SourceClaim::Kind, std::string_view, SeriesId>, std::vector<std::string_view>> claims_;
  std::map<std::vector<std::string_view>, std::vector<std::string_view>> takes_;  ///< Keys, by their fields.
  std::size_t claimed_keys_ = 0;
  std::size_t claimed_bytes_ = 0;
  bool writes_ = false;
};

}  // namespace kestrel::loader
