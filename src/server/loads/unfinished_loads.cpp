#include "server/loads/unfinished_loads.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/commit.h"
#include "base/record/text.h"
#include "server/loads/turns.h"

namespace kestrel::loads {
namespace {

using Kind = LoadStep::Kind;

UnfinishedLoads::iterator find_own(UnfinishedLoads& loads, const LoadStep& step,
                                   const std::string& publisher) {
  const auto load = std::ranges::find(loads, step.load, &UnfinishedLoad::name);
  if (load == loads.end()) {
    throw InputError(
        fmt::format("no load named {} is unfinished: it has ended or been cleared, or never began",
                    in_quotes(step.load)));
  }
  if (load->publisher != publisher && !step.of_any_publisher) {
    throw InputError(
        fmt::format("the load {} belongs to publisher {}", in_quotes(step.load), in_quotes(load->publisher)));
  }
  return load;
}

[[noreturn]] void refuse_beside(const UnfinishedLoad& load) {
  throw InputError(fmt::format("the load {} is still running", in_quotes(load.name)));
}

void begin(UnfinishedLoads& loads, UnfinishedLoad load) {
  for (const UnfinishedLoad& other : loads) {
    if (other.name == load.name || (other.source == load.source && other.publisher == load.publisher))
      refuse_beside(other);
  }
  if (loads.size() >= kMostUnfinishedLoads) {
    throw InputError(fmt::format("{} loads are unfinished: finish or clear one first", kMostUnfinishedLoads));
  }
  loads.push_back(std::move(load));
}

}  // namespace

UnfinishedLoads after_batch(UnfinishedLoads loads, const Batch& batch) {
  UnfinishedLoads cleared;
  for (const LoadStep& step : batch.load_steps) {
    if (step.kind != Kind::kClear) continue;
    const auto load = find_own(loads, step, batch.publisher);
    if (step.batches && *step.batches != load->batches) refuse_beside(*load);
    cleared.push_back(*load);
    loads.erase(load);
  }
  for (const LoadStep& step : batch.load_steps) {
    if (step.kind == Kind::kBegin) {
      begin(loads, {step.load, batch.publisher, step.source, step.scope, 1});
      if (const std::optional<LoadScope> inherited = scope_of(cleared)) loads.back().scope.add(*inherited);
    } else if (step.kind == Kind::kPart) {
      const auto load = find_own(loads, step, batch.publisher);
      ++load->batches;
      load->last_batch = {};
    } else if (step.kind == Kind::kEnd) {
      loads.erase(find_own(loads, step, batch.publisher));
    }
  }
  return loads;
}

std::optional<LoadScope> scope_of(const UnfinishedLoads& loads) {
  if (loads.empty()) return std::nullopt;
  LoadScope scope = loads.front().scope;
  for (const UnfinishedLoad& load : loads) scope.add(load.scope);
  return scope;
}

void write_loads(Writer& out, const UnfinishedLoads& loads) {
  out.varint(loads.size());
  for (const UnfinishedLoad& load : loads) {
    out.text(load.name);
    out.text(load.publisher);
    out.text(load.source);
    load.scope.write(out);
    out.varint(load.batches);
    out.fixed(load.last_batch.time_since_epoch().count());
  }
}

UnfinishedLoads read_loads(Reader& in) {
  UnfinishedLoads loads(in.bounded(kMostUnfinishedLoads));
  for (UnfinishedLoad& load : loads) {
    load = {std::string(in.text()),
            std::string(in.text()),
            std::string(in.text()),
            LoadScope::read(in),
            in.varint(),
            read_feed_time(in)};
  }
  return loads;
}

void write_load_steps(Writer& out, const std::vector<LoadStep>& steps) {
  out.varint(steps.size());
  for (const LoadStep& step : steps) {
    out.varint(static_cast<std::uint64_t>(step.kind));
    out.text(step.load);
    out.text(step.source);
    step.scope.write(out);
    out.varint(step.of_any_publisher ? 1 : 0);
    out.varint(step.batches ? 1 : 0);
    if (step.batches) out.varint(*step.batches);
    write_turns(out, step.turns);
  }
}

std::vector<LoadStep> read_load_steps(Reader& in) {
  std::vector<LoadStep> steps;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    LoadStep step{.kind = static_cast<Kind>(in.bounded(static_cast<std::uint64_t>(Kind::kHold))),
                  .load = std::string(in.text()),
                  .source = std::string(in.text()),
                  .scope = LoadScope::read(in),
                  .of_any_publisher = in.bounded(1) == 1};
    if (in.bounded(1) == 1) step.batches = in.varint();
    step.turns = read_turns(in);
    steps.push_back(std::move(step));
  }
  return steps;
}

}  // namespace kestrel::loads
