// Looks through a column of text for what a model could use: check digits, frequent values, words and pieces.
#pragma once

#include "codec/text_model.h"
#include "codec/training.h"

namespace kestrel::codec {

class TextSurvey {
 public:
  explicit TextSurvey(const Training& training);

  [[nodiscard]] CheckRule check_rule() const { return check_rule_; }
  /// Whether the bytes are so evenly spread that modelling them would only cost time.
  [[nodiscard]] bool is_noise() const;
  [[nodiscard]] Lexicon wholes() const;
  [[nodiscard]] Lexicon words() const;
  [[nodiscard]] std::vector<Piece> pieces() const;

 private:
  /// A value that differs from the one above it, less any check digit.
  struct Cell {
    std::string_view text;
    std::size_t shared;  ///< The tokens that it begins with, as the one above does.
    Sheet* sheet;
    int row;
  };

  void gather();
  [[nodiscard]] CheckRule find_check_rule() const;
  [[nodiscard]] std::vector<Piece> possible_pieces() const;
  [[nodiscard]] double piece_score(const Piece& piece, std::vector<std::string>& unexplained,
                                   bool claim) const;

  const Training& training_;
  CheckRule check_rule_ = CheckRule::kNone;
  std::vector<Cell> cells_;
};

}  // namespace kestrel::codec
