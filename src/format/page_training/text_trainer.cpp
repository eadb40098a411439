#include "format/page_training/text_trainer.h"

#include "format/page_codec/text_encoder.h"
#include "format/page_training/text_survey.h"
#include "format/page_training/word_survey.h"

namespace kestrel::page_training {
namespace {

/// A spelling that is slower or larger must save more than noise. One that is dropped need not.
constexpr double kToAdd = 0.99;
constexpr double kToDrop = 1.001;
/// A model's own words are tried on the pages that they were found in, which flatters them.
constexpr double kToLeaveFieldWords = 0.93;
/// Beyond this, a byte of the model saves more as part of a word than of a tree.
constexpr std::size_t kTreeBytesBesideWords = 3000;

Learner learner_of(const Training& training, page_codec::TextModel& model) {
  Learner learner{.encode = [&model](page_codec::SymbolWriter& out, SamplePage& page) {
    page_codec::TextEncoder(model, page.sheet).encode(out, *page.columns[model.column]);
  }};
  for (std::size_t role = 0; role < page_codec::TextModel::kRoles; ++role) {
    learner.blanks.push_back({&model.trees[role], training.traits(page_codec::TextModel::kKnownTraits[role]),
                              page_codec::TextModel::kChoices[role]});
  }
  return learner;
}

}  // namespace

page_codec::TextModel train_text(const Training& training, std::span<const page_codec::ColumnModel> trained) {
  const TextSurvey survey(training);
  page_codec::TextModel first{.column = training.column,
                              .check = survey.check_rule(),
                              .wholes = survey.wholes(),
                              .prose = survey.is_prose()};
  first.habits.raw = survey.is_noise();
  Contest<page_codec::TextModel> contest(training, first, learner_of);
  if (first.habits.raw) return contest.finish();

  if (const std::vector<page_codec::Piece> pieces = survey.pieces(); !pieces.empty()) {
    for (const bool steps : {true, false}) {
      contest.vary(
          [&](page_codec::TextModel& model) {
            model.pieces = pieces;
            model.habits.steps = steps;
          },
          kToAdd);
    }
  }
  const std::size_t word_bytes = training.bytes - std::min(training.bytes * 3 / 10, kTreeBytesBesideWords);
  if (const std::shared_ptr<const WordList>& list = training.fields[training.column].words.list) {
    contest.vary([&](page_codec::TextModel& model) {
      model.field_words = list;
      model.prose = true;
    });
  }
  // The field's list never changes, so a model takes its own once the texts have drifted from that.
  for (Lexicon& words : word_lists(survey.cells(), first.prose, word_bytes, trained)) {
    contest.vary(
        [&](page_codec::TextModel& model) {
          model.words = std::move(words);
          model.field_words = nullptr;
          model.prose = first.prose;
        },
        contest.best().field_words ? kToLeaveFieldWords : kToAdd);
  }
  if (!contest.best().pieces.empty() && contest.best().listed().size() != 0)
    contest.vary([](page_codec::TextModel& model) { model.pieces.clear(); }, 1 / kToAdd);
  if (first.wholes.size() != 0) contest.vary([](page_codec::TextModel& model) { model.wholes = {}; }, kToAdd);
  for (const unsigned bytes : {8, 5}) {
    contest.vary([&](page_codec::TextModel& model) { model.habits.follow_bytes = bytes; },
                 training.instant() ? 0.95 : kToAdd);
  }
  // A column whose values are all frequent tries none of these, and should keep them for values to come.
  const double to_drop = contest.best().wholes.size() != 0 ? kToAdd : kToDrop;
  for (const auto habit :
       {&page_codec::TextHabits::stays, &page_codec::TextHabits::steps, &page_codec::TextHabits::matches,
        &page_codec::TextHabits::suffixes, &page_codec::TextHabits::prefixes}) {
    contest.vary([&](page_codec::TextModel& model) { model.habits.*habit = false; }, to_drop);
  }
  return contest.finish(bytes_of_words(contest.best().words, trained));
}

}  // namespace kestrel::page_training
