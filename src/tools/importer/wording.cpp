#include "tools/importer/wording.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/csv/column_name.h"
#include "base/csv/header.h"
#include "tools/importer/remarks.h"

namespace kestrel::importer {
namespace {

// A word that these lists lack can only cause a needless doubt.
constexpr std::string_view kCalendar =
    "january february march april may june july august september october november december "
    "jan feb mar apr jun jul aug sep sept oct nov dec monday tuesday wednesday thursday friday saturday "
    "sunday mon tue tues wed thu thur thurs fri sat sun "
    "januar februar märz mai juni juli oktober dezember mrz mär okt dez montag dienstag mittwoch donnerstag "
    "freitag samstag sonntag mo di mi do fr sa so "
    "janvier février mars avril juin juillet août septembre octobre novembre décembre janv févr avr juil déc "
    "lundi mardi mercredi jeudi vendredi samedi dimanche "
    "enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre ene abr ago "
    "dic "
    "lunes martes miércoles jueves viernes sábado domingo "
    "gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre lunedì martedì mercoledì "
    "giovedì venerdì sabato domenica "
    "janeiro fevereiro março maio junho julho setembro outubro novembro dezembro segunda terça quarta quinta "
    "sexta januari februari maart mei augustus maandag dinsdag woensdag donderdag vrijdag zaterdag zondag "
    "måndag tisdag onsdag torsdag fredag mandag tirsdag 月 火 水 木 金 土 日 "
    "월 화 수 목 금 poniedziałek wtorek środa czwartek piątek "
    "pazartesi salı çarşamba perşembe cuma cumartesi pazar senin selasa rabu kamis jumat sabtu minggu isnin "
    "khamis jumaat "
    "maanantai tiistai keskiviikko torstai perjantai pondělí úterý středa čtvrtek pátek hétfő kedd szerda "
    "csütörtök péntek "
    "понедельник вторник среда четверг пятница";
constexpr std::string_view kAfterTimes =
    "am pm a p m ms s sec secs second seconds millisecond milliseconds min mins minute minutes kb mb gb "
    "utc gmt bst cet cest eet eest mez mesz est edt cst cdt mst mdt pst pdt aest aedt nzst nzdt";

std::set<std::string_view> words_in(std::string_view text) {
  std::set<std::string_view> words;
  for (std::size_t end = 0; !text.empty(); text.remove_prefix(std::min(end + 1, text.size()))) {
    end = std::min(text.find(' '), text.size());
    words.insert(text.substr(0, end));
  }
  return words;
}

bool is_of_calendar(std::string_view folded) {
  static const std::set<std::string_view> kWords = words_in(kCalendar);
  return kWords.contains(folded) || folded.starts_with("星期") || folded.ends_with("曜日") ||
         folded.ends_with("요일");
}

bool is_after_time(std::string_view folded) {
  static const std::set<std::string_view> kWords = words_in(kAfterTimes);
  return kWords.contains(folded);
}

/// Whether a person's name or a random code follows the word.
bool leads_to_name(std::string_view last, std::string_view folded, char after) {
  static const std::set<std::string_view> kMade = words_in(
      "exported generated created prepared requested run downloaded printed produced made saved extracted "
      "erstellt exportiert généré exporté generado");
  static const std::set<std::string_view> kBy = words_in("by von par por");
  static const std::set<std::string_view> kLabels = words_in(
      "user username userid author operator login benutzer utilisateur usuario "
      "checksum hash md5 sha1 sha256 sha512 signature etag token");
  static const std::set<std::string_view> kRuns =
      words_in("user request run job trace correlation session transaction query export download");
  return (kBy.contains(folded) && kMade.contains(last)) ||
         ((folded == "id" || folded == "name") && kRuns.contains(last) &&
          (folded == "id" || last == "user")) ||
         (kLabels.contains(folded) && after != ' ');
}

bool is_capitalised(std::string_view word) {
  return std::isupper(static_cast<unsigned char>(word.front())) != 0 &&
         std::ranges::none_of(word.substr(1), [](unsigned char letter) { return std::isupper(letter) != 0; });
}

bool is_hex(std::string_view folded) { return folded.find_first_not_of("abcdef") == std::string::npos; }
bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }
bool is_ascii(unsigned char byte) { return byte < 0x80; }
bool is_in_word(unsigned char byte) { return std::isalnum(byte) != 0 || !is_ascii(byte); }

/// Takes a line's words in order.
class WordingBuilder {
 public:
  /// `gap` lies between the word and the one before. `after` is the next character, or a comma.
  void add(std::string_view word, std::string_view gap, char after) {
    const char before = gap.empty() ? ' ' : gap.back();
    const std::string folded = csv::folded_name(word);
    if (is_in_name(word, gap)) {
      is_label_ = is_section_ = false;
      return add_mask();
    }
    name_ = leads_to_name(last_, folded, after) ? Name::kNext : Name::kNone;
    const bool has_digit = std::ranges::any_of(word, is_digit);
    // The figures of "Status: 200" say that all is well, and others do not.
    const bool is_verdict = word.size() <= 3 && (last_ == "status" || last_ == "code" || last_ == "http");
    // Whatever stands between a day and a year is a month.
    if (word.size() == 4 && word.starts_with("20") && after != '-' && after != '/' && after_day_ &&
        words_since_day_ == 1) {
      words_.resize(*after_day_);
      before_sign_.reset();
      in_figures_ = true;
    }
    ++words_since_day_;
    const std::size_t start = words_.size();
    if (has_digit && !is_verdict) {
      // In "down 0.5%" the word is the number's sign.
      if (before_sign_) words_.replace(*before_sign_, std::string::npos, "up ");
      add_figure(word);
      after_day_ = word.size() <= 2 && before != ':' ? std::optional(words_.size()) : std::nullopt;
      words_since_day_ = 0;
    } else if (is_of_calendar(folded) || (in_figures_ && is_after_time(folded)) ||
               (word.size() >= 4 && is_hex(folded) && (before == '-' || after == '-'))) {
      add_mask();
    } else {
      add_word(word, folded);
    }
    last_ = folded;
    before_sign_ = folded == "up" || folded == "down" ? std::optional(start) : std::nullopt;
  }

  void end_cell() {
    after_day_.reset();
    if (name_ != Name::kNext) name_ = Name::kNone;
  }

  Wording finish() && {
    using Kind = Wording::Kind;
    // A row of dots may stand for what was left out.
    const Kind kind = words_.empty() ? Kind::kUnknown
                      : is_label_    ? Kind::kLabel
                      : is_section_  ? Kind::kSection
                                     : Kind::kUnknown;
    return {std::move(words_), kind};
  }

 private:
  enum class Name : std::uint8_t { kNone, kNext, kAfterFirstName, kBegun };

  /// A name goes on over the signs within an address or a code, and from a first name to a surname.
  bool is_in_name(std::string_view word, std::string_view gap) {
    if (name_ == Name::kNone) return false;
    if (name_ == Name::kNext) {
      name_ = is_capitalised(word) ? Name::kAfterFirstName : Name::kBegun;
      return true;
    }
    if (gap != " ") return gap.find_first_not_of(".@-_+/\\'") == std::string::npos;
    return std::exchange(name_, Name::kBegun) == Name::kAfterFirstName && is_capitalised(word);
  }

  void add_figure(std::string_view word) {
    is_section_ = false;
    if (std::ranges::all_of(word, is_ascii)) {
      is_label_ = is_label_ && is_digit(word.front());
      add_words_beside_stamp(word);
      return add_mask();
    }
    // Some scripts put no spaces round a number.
    std::string letters(word);
    std::erase_if(letters, is_digit);
    if (is_of_calendar(csv::folded_name(letters))) return add_mask();
    add_word(letters, letters);
  }

  /// The letters of EODFULL20250224 are a word. Those of a code without so many figures in a row are none.
  void add_words_beside_stamp(std::string_view word) {
    constexpr std::size_t kLeastFigures = 6;
    if (std::ranges::search_n(word, kLeastFigures, true, {}, is_digit).empty()) return;
    for (auto start = std::ranges::find_if_not(word, is_digit); start != word.end();) {
      const auto end = std::find_if(start, word.end(), is_digit);
      const std::string_view letters(start, end);
      const std::string folded = csv::folded_name(letters);
      if (letters.size() >= 3 && !is_hex(folded) && !is_of_calendar(folded) && !is_after_time(folded))
        add_word(letters, folded);
      start = std::find_if_not(end, word.end(), is_digit);
    }
  }

  void add_mask() {
    if (!std::exchange(in_figures_, true)) words_ += "# ";
  }

  void add_word(std::string_view word, std::string_view folded) {
    words_.append(word) += ' ';
    in_figures_ = false;
    is_label_ = is_label_ && is_label_word(folded) && folded != "page";
    is_section_ = is_section_ && csv::is_section_word(folded);
  }

  std::string words_;
  std::string last_;
  std::optional<std::size_t> after_day_;    ///< Where in `words_` the last figure ends, if it may be a day.
  std::optional<std::size_t> before_sign_;  ///< Where the last word starts, if it is "up" or "down".
  std::size_t words_since_day_ = 0;
  Name name_ = Name::kNone;
  bool in_figures_ = false;
  bool is_label_ = true;
  bool is_section_ = true;
};

}  // namespace

Wording Wording::of(const csv::TableRow& row) {
  WordingBuilder builder;
  for (const std::string_view cell : row.cells) {
    const std::string_view text = csv::trimmed(cell);
    std::string_view::const_iterator gap = text.begin();
    for (auto start = std::ranges::find_if(text, is_in_word); start != text.end();) {
      const auto end = std::find_if_not(start, text.end(), is_in_word);
      builder.add({start, end}, {gap, start}, end == text.end() ? ',' : *end);
      gap = end;
      start = std::find_if(end, text.end(), is_in_word);
    }
    builder.end_cell();
  }
  return std::move(builder).finish();
}

}  // namespace kestrel::importer
