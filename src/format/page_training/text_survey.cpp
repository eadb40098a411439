#include "format/page_training/text_survey.h"

#include <cmath>
#include <unordered_map>

#include "format/bits/text_tokens.h"

namespace kestrel::page_training {
namespace {

constexpr std::size_t kCloselyRead = 1500;  ///< Cells, for the searches that try many things on each.

using Counts = std::unordered_map<std::string_view, double>;

/// The most frequent strings that fit in `bytes`, counting their entries in the tables too.
Lexicon lexicon_of(const Counts& counts, std::size_t most, double least, std::size_t bytes) {
  std::vector<std::string> words;
  for (const std::string_view word : best_scored(counts, most, least)) {
    const std::size_t cost = word.size() + 8;
    if (cost > bytes || word.size() > Lexicon::kMaxWordBytes) continue;
    bytes -= cost;
    words.emplace_back(word);
  }
  return Lexicon(words);
}

/// Where `piece` stands in `text`, at the start of a token or straight after something already explained.
std::size_t locate(std::string_view text, std::string_view piece) {
  std::size_t at = piece.empty() ? std::string_view::npos : text.find(piece);
  while (at != std::string_view::npos && !bits::is_boundary(text, at)) at = text.find(piece, at + 1);
  return at;
}

}  // namespace

TextSurvey::TextSurvey(const Training& training) : training_(training) {
  gather();
  check_rule_ = find_check_rule();
  if (check_rule_ != page_codec::CheckRule::kNone) gather();
}

void TextSurvey::gather() {
  cells_.clear();
  for (SamplePage& page : training_.pages) {
    const Column& column = *page.columns[training_.column];
    std::string_view above;
    for (int row = 0; row < page.sheet.rows(); ++row) {
      std::string_view text = column.text(page.sheet.slots[row]);
      if (text.empty()) continue;
      const std::string_view body = text.substr(0, text.size() - 1);
      if (check_rule_ != page_codec::CheckRule::kNone &&
          page_codec::check_digit(check_rule_, body) == text.back())
        text = body;
      if (text != above) cells_.push_back({text, bits::common_tokens(text, above), &page.sheet, row});
      above = text;
    }
  }
}

page_codec::CheckRule TextSurvey::find_check_rule() const {
  const std::size_t count = std::min(cells_.size(), kCloselyRead);
  std::map<page_codec::CheckRule, double> hits;
  for (const TextCell& cell : std::span(cells_).first(count)) {
    for (const auto rule : {page_codec::CheckRule::kLuhn, page_codec::CheckRule::kLuhnByPosition,
                            page_codec::CheckRule::kSedol, page_codec::CheckRule::kGtin}) {
      hits[rule] +=
          page_codec::check_digit(rule, cell.text.substr(0, cell.text.size() - 1)) == cell.text.back() ? 1
                                                                                                       : 0;
    }
  }
  const std::vector<page_codec::CheckRule> best = best_scored(hits, 1, 0.5 * static_cast<double>(count) + 5);
  return best.empty() ? page_codec::CheckRule::kNone : best.front();
}

bool TextSurvey::is_noise() const {
  std::array<double, 256> counts{};
  double total = 0;
  for (const TextCell& cell : std::span(cells_).first(std::min(cells_.size(), kCloselyRead))) {
    for (const char character : cell.text) ++counts[static_cast<std::uint8_t>(character)];
    total += static_cast<double>(cell.text.size());
  }
  double bits = 0;
  for (const double count : counts) bits += count == 0 ? 0 : count * std::log2(total / count);
  return bits > 7.85 * total;
}

Lexicon TextSurvey::wholes() const {
  Counts counts;
  for (const TextCell& cell : cells_) ++counts[cell.text];
  const double least = counts.size() <= page_codec::opening::kMaxWholes ? 2 : 4;
  return lexicon_of(counts, page_codec::opening::kMaxWholes, least, training_.bytes / 3);
}

bool TextSurvey::is_prose() const {
  const auto spaced = std::ranges::count_if(
      cells_, [](const TextCell& cell) { return cell.text.find(' ') != std::string_view::npos; });
  return 4 * spaced > std::ssize(cells_);
}

std::vector<page_codec::Piece> TextSurvey::possible_pieces() const {
  using Form = page_codec::Piece::Form;
  std::vector<page_codec::Piece> pieces;
  for (const int column : training_.earlier) {
    const Field& field = training_.fields[column];
    const auto add = [&](Form form, unsigned detail) {
      pieces.push_back(
          {column, form, detail, std::min<unsigned>(field.scale, page_codec::Piece::kMaxDetail)});
    };
    if (is_textual(field.type)) {
      add(Form::kText, 0);
      for (unsigned token = 0; token < 6; ++token) add(Form::kToken, token);
    } else if (field.type == FieldType::kTimestamp) {
      for (unsigned date_part = 0; date_part < page_codec::Piece::kDateParts; ++date_part)
        add(Form::kDate, date_part);
    } else {
      add(Form::kTrimmed, 0);
      for (const unsigned decimals : {0, 1, 2, 3, 4}) add(Form::kFixed, decimals);
      for (const unsigned decimals : {0, 2, 3}) add(Form::kPadded, decimals);
    }
  }
  return pieces;
}

/// The characters that the piece explains, beyond what it would if it came from an unrelated row.
double TextSurvey::piece_score(const page_codec::Piece& piece, std::vector<std::string>& unexplained,
                               bool claim) const {
  double score = 0;
  page_codec::PieceBuffer buffer;
  for (std::size_t index = 0; index < unexplained.size(); ++index) {
    const std::string_view spelled =
        page_codec::spell_piece(piece, *cells_[index].sheet, cells_[index].row, buffer);
    const std::string& unrelated = unexplained[(index + unexplained.size() / 2) % unexplained.size()];
    const auto size = static_cast<double>(spelled.size());
    if (locate(unrelated, spelled) != std::string::npos) score -= 0.7 * size;
    const std::size_t at = locate(unexplained[index], spelled);
    if (at == std::string::npos) continue;
    score += size;
    if (claim) unexplained[index].replace(at, spelled.size(), 1, '\0');
  }
  return score;
}

std::vector<page_codec::Piece> TextSurvey::pieces() const {
  std::vector<std::string> unexplained;
  for (const TextCell& cell : std::span(cells_).first(std::min(cells_.size(), kCloselyRead))) {
    unexplained.emplace_back(cell.text.substr(cell.shared, 200));
  }
  const double least_score = 0.02 * static_cast<double>(unexplained.size()) + 8;
  std::vector<page_codec::Piece> candidates = possible_pieces();
  std::vector<page_codec::Piece> chosen;
  while (chosen.size() < page_codec::part::kMaxPieces) {
    std::vector<page_codec::Piece> survivors;
    std::vector<double> scores;
    for (const page_codec::Piece& piece : candidates) {
      const double score = piece_score(piece, unexplained, false);
      // A piece that only ever follows another scores nothing until that one has been chosen.
      if (score < least_score && piece.form != page_codec::Piece::Form::kDate &&
          piece.form != page_codec::Piece::Form::kToken)
        continue;
      survivors.push_back(piece);
      scores.push_back(score);
    }
    const auto best = std::ranges::max_element(scores);
    if (best == scores.end() || *best < least_score) break;
    chosen.push_back(survivors[best - scores.begin()]);
    std::ignore = piece_score(chosen.back(), unexplained, true);
    survivors.erase(survivors.begin() + (best - scores.begin()));
    candidates = std::move(survivors);
  }
  return chosen;
}

}  // namespace kestrel::page_training
