#include "codec/text_trainer.h"

#include "codec/text_encoder.h"
#include "codec/text_survey.h"

namespace kestrel::codec {
namespace {

/// A spelling that is slower or larger must save more than noise. One that is dropped need not.
constexpr double kToAdd = 0.99;
constexpr double kToDrop = 1.001;

Learner learner_of(const Training& training, TextModel& model) {
  Learner learner{.encode = [&model](SymbolWriter& out, SamplePage& page) {
    TextEncoder(model, page.sheet).encode(out, *page.columns[model.column], 0, page.sheet.rows());
  }};
  for (std::size_t role = 0; role < TextModel::kRoles; ++role) {
    learner.blanks.push_back(
        {&model.trees[role], training.traits(TextModel::kKnownTraits[role]), TextModel::kChoices[role]});
  }
  return learner;
}

}  // namespace

TextModel train_text(const Training& training) {
  const TextSurvey survey(training);
  TextModel first{.column = training.column, .check = survey.check_rule(), .wholes = survey.wholes()};
  first.habits.raw = survey.is_noise();
  Contest<TextModel> contest(training, first, learner_of);
  if (first.habits.raw) return contest.finish();

  if (const std::vector<Piece> pieces = survey.pieces(); !pieces.empty()) {
    for (const bool steps : {true, false}) {
      contest.vary(
          [&](TextModel& model) {
            model.pieces = pieces;
            model.habits.steps = steps;
          },
          kToAdd);
    }
  }
  if (const Lexicon words = survey.words(); words.size() != 0) {
    contest.vary([&](TextModel& model) { model.words = words; }, kToAdd);
  }
  if (first.wholes.size() != 0) contest.vary([](TextModel& model) { model.wholes = {}; }, kToAdd);
  for (const unsigned bytes : {8, 5}) {
    contest.vary([&](TextModel& model) { model.habits.follow_bytes = bytes; },
                 training.instant() ? 0.95 : kToAdd);
  }
  // A column whose values are all frequent tries none of these, and should keep them for values to come.
  const double to_drop = contest.best().wholes.size() != 0 ? kToAdd : kToDrop;
  for (const auto habit : {&TextHabits::stays, &TextHabits::steps, &TextHabits::matches,
                           &TextHabits::suffixes, &TextHabits::prefixes}) {
    contest.vary([&](TextModel& model) { model.habits.*habit = false; }, to_drop);
  }
  return contest.finish();
}

}  // namespace kestrel::codec
