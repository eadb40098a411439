#include "server/loads/streams.h"

#include "base/record/commit.h"

namespace kestrel::loads {
namespace {

/// In the written fields, it stands for those who left before the record had any of theirs.
constexpr PublisherId kUnrecorded = UINT64_MAX;

void write_field_set(Writer& out, const FieldSet& fields) {
  out.varint(fields.count());
  for (std::size_t field = 0; field < fields.size(); ++field) {
    if (fields[field]) out.varint(field);
  }
}

FieldSet read_field_set(Reader& in) {
  FieldSet fields;
  for (auto left = in.bounded(kMaxFields); left > 0; --left) fields.set(in.bounded(kMaxFields - 1));
  return fields;
}

}  // namespace

void Streams::add(const WrittenFields& more) {
  for (const auto& [publisher, fields] : more) written[publisher] |= fields;
}

void Streams::change_terms(std::map<PublisherId, StreamTerms> next,
                           const std::function<bool(PublisherId)>& is_known) {
  for (const auto& [id, before] : terms) {
    const auto after = next.find(id);
    if (after == next.end()) {
      if (predate_record && before.has_streamed && !written.contains(id)) written[kUnrecorded] = {};
      continue;
    }
    for (const PublisherId forebear : before.forebears) {
      if (written.contains(forebear) && std::ranges::count(after->second.forebears, forebear) == 0)
        written[id] |= written[forebear];
    }
  }
  terms = std::move(next);
  FieldSet forgotten;
  for (auto at = written.begin(); at != written.end();) {
    const bool stays = at->first == kAnonymous || at->first == kUnrecorded || is_known(at->first);
    if (!stays) forgotten |= at->second;
    at = stays ? std::next(at) : written.erase(at);
  }
  if (forgotten.any()) written[kAnonymous] |= forgotten;
}

OtherWriters Streams::others(PublisherId loader) const {
  OtherWriters others{.has_unrecorded = written.contains(kUnrecorded)};
  FieldSet of_others;
  for (const auto& [publisher, fields] : written) {
    const auto its_terms = terms.find(publisher);
    const bool is_gone = its_terms == terms.end();
    if (is_gone) others.gone |= fields;
    (publisher == loader && !is_gone && its_terms->second.is_occasional ? others.own : of_others) |= fields;
  }
  others.own &= ~of_others;
  return others;
}

std::vector<Stream> Streams::beside(PublisherId loader) const {
  const auto written_by = [this](PublisherId publisher) {
    const auto found = written.find(publisher);
    return found == written.end() ? FieldSet() : found->second;
  };
  std::vector<Stream> streams;
  for (const auto& [publisher, its_terms] : terms) {
    if (publisher == loader && its_terms.is_occasional) continue;
    const bool has_record = written.contains(publisher);
    if (!has_record && predate_record && its_terms.has_streamed) streams.push_back({its_terms});
    Stream stream{its_terms, written_by(publisher)};
    for (const PublisherId forebear : its_terms.forebears) stream.written |= written_by(forebear);
    if (has_record || stream.written.any()) streams.push_back(std::move(stream));
  }
  return streams;
}

void write_written_fields(Writer& out, const WrittenFields& written) {
  out.varint(written.size());
  for (const auto& [publisher, fields] : written) {
    out.fixed(publisher);
    write_field_set(out, fields);
  }
}

WrittenFields read_written_fields(Reader& in) {
  WrittenFields written;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto publisher = in.fixed<PublisherId>();
    written[publisher] = read_field_set(in);
  }
  return written;
}

void write_other_writers(Writer& out, const OtherWriters& others) {
  write_field_set(out, others.gone);
  write_field_set(out, others.own);
  out.varint(others.has_unrecorded ? 1 : 0);
}

OtherWriters read_other_writers(Reader& in) {
  return {read_field_set(in), read_field_set(in), in.bounded(1) == 1};
}

void write_streams(Writer& out, const std::vector<Stream>& streams) {
  out.varint(streams.size());
  for (const auto& [terms, written] : streams) {
    out.text(terms.name);
    write_names(out, terms.prefixes);
    write_names(out, terms.fields);
    out.varint(terms.is_occasional ? 1 : 0);
    write_field_set(out, written);
  }
}

std::vector<Stream> read_streams(Reader& in) {
  std::vector<Stream> streams;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    streams.push_back(
        {{std::string(in.text()), read_names(in), read_names(in), in.bounded(1) == 1}, read_field_set(in)});
  }
  return streams;
}

}  // namespace kestrel::loads
