// Looks through a column of text for what a model could use: check digits, frequent values and pieces.
#pragma once

#include "format/page_codec/text_model.h"
#include "format/page_training/training.h"

namespace kestrel::page_training {

/// A value that differs from the one above it, less any check digit.
struct TextCell {
  std::string_view text;
  std::size_t shared;  ///< The tokens that it begins with, as the one above does.
  page_codec::Sheet* sheet;
  int row;
};

class TextSurvey {
 public:
  explicit TextSurvey(const Training& training);

  [[nodiscard]] page_codec::CheckRule check_rule() const { return check_rule_; }
  /// Whether the bytes are so evenly spread that modelling them would only cost time.
  [[nodiscard]] bool is_noise() const;
  [[nodiscard]] Lexicon wholes() const;
  [[nodiscard]] bool is_prose() const;
  [[nodiscard]] std::span<const TextCell> cells() const { return cells_; }
  [[nodiscard]] std::vector<page_codec::Piece> pieces() const;

 private:
  void gather();
  [[nodiscard]] page_codec::CheckRule find_check_rule() const;
  [[nodiscard]] std::vector<page_codec::Piece> possible_pieces() const;
  [[nodiscard]] double piece_score(const page_codec::Piece& piece, std::vector<std::string>& unexplained,
                                   bool claim) const;

  const Training& training_;
  page_codec::CheckRule check_rule_ = page_codec::CheckRule::kNone;
  std::vector<TextCell> cells_;
};

}  // namespace kestrel::page_training
