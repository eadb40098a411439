// Decides what each row of a file does to a record that the feed has. It undoes no live value, and it leaves
// no price beside terms that are not its own: a currency, a multiplier, an identifier or a split's date.
#pragma once

#include "tools/loader/live_fields.h"

namespace kestrel::loader {

class Rulings {
 public:
  /// All must outlive it. It counts the values that stay in the summary, which must have the file's fields.
  Rulings(const SourcedFile& file, const FeedView& feed, const Checks& overruled, LoadSummary& summary);

  /// The file's fields, and then the others that a ruling needs.
  [[nodiscard]] const std::vector<FieldIndex>& fields() const { return fields_; }
  [[nodiscard]] std::set<Keep> keeps() const;

  enum class Standing : std::uint8_t {
    kListed,
    kJoining,  ///< The file's source is new to the key, which takes the values that it lacks.
    kMarked,   ///< The file lists it again, perhaps for another instrument.
    kDormant,  ///< The same, and nobody has written it today.
  };
  /// `live` has the feed's values of fields().
  Ruling rule(std::size_t index, const Row& live, Standing standing);
  /// For a row that changes nothing: a ruling that sends only the corrected values that it agrees with, if
  /// any.
  [[nodiscard]] std::optional<Ruling> ending_corrections(std::size_t index, const Row& live,
                                                         const Ruling& ruling) const;
  /// After the last row. Throws LoadRefused, and names the keys, if some could not be decided.
  void check() const;

 private:
  /// One row beside its record.
  struct Case {
    std::string_view key;
    Row row;
    const Row& live;
    loads::KeyOrigins origins;
    loads::FieldSet differing;  ///< Among the file's fields.
    Ruling ruling;
    bool overrides = false;  ///< Some value that it sets may be one that the servers would keep.

    [[nodiscard]] loads::FieldSet changing() const { return differing & ~ruling.left; }
  };
  /// The keys that fail in one way, and what is wrong with the first.
  struct Failures {
    LoadSummary::Keys keys;
    std::string first;
  };

  /// A source's file whose columns have changed has a correction's header too.
  [[nodiscard]] bool may_be_of_source() const { return file_.number || file_.content.fields.size() > 1; }
  /// A correction of one term is meant to mend just that, but a split always changes the price.
  [[nodiscard]] bool guards_terms() const { return may_be_of_source() || (columns_ & split_).any(); }
  [[nodiscard]] Hold hold_on(const Case& it, FieldIndex field) const;
  void leave_live_values(Case& it, bool joins);
  void guard_correction(const Case& it);
  /// The terms to which the row gives another meaning.
  [[nodiscard]] loads::FieldSet other_terms(const Case& it, const loads::FieldSet& terms) const;
  /// The prices and the previous close that the record would keep, and that are not the row's.
  [[nodiscard]] loads::FieldSet kept_prices(const Case& it) const;
  /// A valuation may name any decimal but a term as its price, such as a bid.
  [[nodiscard]] bool may_be_price(FieldIndex field) const;
  /// Those of such fields outside the rules that a stream may have set, and that the record would keep.
  [[nodiscard]] loads::FieldSet kept_quotes(const Case& it) const;
  void take_prices(Case& it) const;
  void take_whole(Case& it) const;
  /// Only values that are held already, so that a first tick under the load still stays.
  [[nodiscard]] loads::FieldSet taken_by(const Case& it) const;
  /// Whether the row has what the files last said of a value that has been set otherwise since.
  [[nodiscard]] bool repeats_itself(const Case& it, FieldIndex field) const;
  [[nodiscard]] loads::FieldSet pending_split(const Case& it, bool by_tomorrow) const;
  [[nodiscard]] loads::FieldSet contradicted(const Case& it, loads::FieldSet kept_terms) const;
  void keep_whole(Case& it, Standing standing);
  [[nodiscard]] std::string first_of(const loads::FieldSet& fields) const;

  const SourcedFile& file_;
  const FeedView& feed_;
  const Checks& overruled_;
  LoadSummary& summary_;
  LiveFields live_fields_;
  loads::FieldSet prices_;  ///< With the previous close.
  loads::FieldSet price_time_;
  loads::FieldSet terms_;
  loads::FieldSet units_;
  loads::FieldSet split_;
  loads::FieldSet name_;
  loads::FieldSet columns_;
  std::vector<FieldIndex> fields_;
  Row defaults_;                         ///< By field: what the rules put in place of an empty term.
  std::vector<const std::string*> why_;  ///< By the file's fields: why each is left in the row at hand.
  Failures doubted_;
  Failures corrected_;
  Failures with_old_price_;
  Failures with_old_terms_;
};

}  // namespace kestrel::loader
