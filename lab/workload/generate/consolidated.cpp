#include "lab/workload/generate/consolidated.h"

#include <nlohmann/json.hpp>

#include "lab/parallel.h"
#include "lab/workload/generate/channels.h"
#include "lab/workload/generate/link.h"
#include "lab/workload/generate/market_fields.h"
#include "lab/workload/generate/naming.h"
#include "lab/workload/generate/reads.h"
#include "lab/workload/generate/seeded_updates.h"

namespace kestrel::lab::generate {
namespace {

constexpr std::uint64_t kFirstInterestStream = 2000;

/// Spells the pieces on many threads, a few at a time, and writes them in order.
void write_pieces(TextFile& out, std::size_t count, const std::function<std::string(std::size_t)>& spell) {
  for (std::size_t first = 0; first < count;) {
    std::vector<std::string> texts(std::min(2 * allowed_cores(), count - first));
    for_each_number(texts.size(), [&](std::size_t piece) { texts[piece] = spell(first + piece); });
    for (const std::string& text : texts) out.print("{}", text);
    first += texts.size();
  }
}

/// Gives what each group of terminals may read.
std::vector<std::vector<Readable>> write_blocks(TextFile& out, const Scenario& scenario) {
  const std::vector<MarketBlock> blocks = market_blocks(scenario);
  std::vector<std::vector<Readable>> listed(blocks.size());
  out.print("{}\n", csv_header());
  write_pieces(out, blocks.size(), [&](std::size_t number) {
    const Universe universe = blocks[number].universe();
    Random random(scenario.seed, kFirstInterestStream + number);
    std::string rows;
    for (std::size_t index = 0; index < universe.instruments.size(); ++index) {
      const Instrument& instrument = universe.instruments[index];
      if (!instrument.listed) continue;
      const Family& family = universe.families[instrument.family];
      listed[number].push_back({key_of(family, instrument), draw_interest(random, family, instrument)});
      rows.append(csv_row(universe, index)).push_back('\n');
    }
    return rows;
  });
  std::vector<std::vector<Readable>> audiences(kHeardChannels.size());
  for_each_number(audiences.size(), [&](std::size_t group) {
    for (const MarketBlock& block : blocks) {
      if (kHeardChannels.at(group).find(block.channel()) != std::string_view::npos)
        std::ranges::copy(listed[block.number], std::back_inserter(audiences[group]));
    }
  });
  return audiences;
}

/// No generated text needs escaping.
void append_json_line(std::string& text, const workload::UpdateBatch& batch) {
  text += fmt::format(R"({{"at_ms":{},"set":{{)", batch.at / std::chrono::milliseconds(1));
  for (const workload::UpdateBatch::Set& set : batch.sets) {
    text.append(text.back() == '{' ? "\"" : ",\"").append(set.key).append("\":{");
    for (const auto& [name, value] : set.fields)
      text.append(text.back() == '{' ? "\"" : ",\"").append(name).append("\":\"").append(value).append("\"");
    text += '}';
  }
  text += batch.deletions.empty()
              ? "}}\n"
              : fmt::format("}},\"delete\":[\"{}\"]}}\n", fmt::join(batch.deletions, "\",\""));
}

void write_update_lines(TextFile& out, const workload::Updates& updates) {
  constexpr std::size_t kLinesInPiece = 200;
  const std::size_t lines = updates.lines().size();
  write_pieces(out, (lines + kLinesInPiece - 1) / kLinesInPiece, [&](std::size_t piece) {
    workload::UpdateBuffer buffer;
    std::string text;
    for (std::size_t line = piece * kLinesInPiece; line < std::min((piece + 1) * kLinesInPiece, lines);
         ++line)
      append_json_line(text, updates.read(line, buffer));
    return text;
  });
}

void write_seed(TextFile& out, const Scenario& scenario) {
  const nlohmann::ordered_json seed = {{"seed", scenario.seed},
                                       {"scale", scenario.scale},
                                       {"updates_per_s", scenario.updates_per_s},
                                       {"seconds", scenario.seconds + scenario.tail_seconds}};
  out.print("{}\n", seed.dump(2));
}

}  // namespace

void write_consolidated(const Scenario& scenario, const std::filesystem::path& folder) {
  write_text_file(folder / "schema.json", write_market_schema);
  write_text_file(folder / "link.json", [&](TextFile& out) { write_link(out, scenario); });
  write_text_file(folder / "channels.json", [&](TextFile& out) { write_channels(out, scenario); });
  write_text_file(folder / "seed.json", [&](TextFile& out) { write_seed(out, scenario); });
  remove(folder / "updates.jsonl");
  if (scenario.updates_file) {
    write_text_file(folder / "updates.jsonl",
                    [&](TextFile& out) { write_update_lines(out, *seeded_updates(scenario)); });
  }
  std::vector<std::vector<Readable>> audiences;
  write_text_file(folder / "records.csv", [&](TextFile& out) { audiences = write_blocks(out, scenario); });
  write_text_file(folder / "popularity.csv",
                  [&](TextFile& out) { write_popularity(out, scenario, audiences.back()); });
  write_text_file(folder / "reads.jsonl",
                  [&](TextFile& out) { write_reads(out, scenario, audiences, {.few = kPriceFields}); });
}

std::unique_ptr<workload::Updates> open_updates(const std::filesystem::path& folder) {
  if (exists(folder / "updates.jsonl") || !exists(folder / "seed.json"))
    return workload::index_updates(folder);
  Scenario scenario = scenarios().at("consolidated");
  workload::read_json(folder / "seed.json", [&scenario](workload::Json json) {
    scenario.seed = json["seed"];
    scenario.scale = json["scale"];
    scenario.updates_per_s = json["updates_per_s"];
    const std::int64_t seconds = json["seconds"];
    if (scenario.scale < 0.02 || scenario.scale > 10 || scenario.updates_per_s * scenario.scale > 1.1e7 ||
        seconds < 0 || seconds > 200'000)
      throw InputError("`kestrel-lab generate` did not write these figures");
    scenario.seconds = static_cast<int>(seconds);
    scenario.tail_seconds = 0;
  });
  return seeded_updates(scenario);
}

}  // namespace kestrel::lab::generate
