#include "server/loads/streams.h"

#include "base/record/commit.h"

namespace kestrel::loads {
namespace {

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

std::uint64_t WrittenKeys::fields_of(std::uint64_t hash) const {
  if (is_full()) return UINT64_MAX;
  const std::span<const SeriesId> stored = keys_.listers_of(hash);
  return stored.empty() ? 0 : stored.front();
}

void WrittenKeys::add(const KeyWrites& writes) {
  for (const auto& [hash, fields] : writes) {
    const std::uint64_t known = fields_of(hash);
    if ((fields & ~known) == 0) continue;
    keys_.apply({{known | fields}, {hash}});
    count_ += known == 0 ? 1 : 0;
  }
  if (is_full()) keys_ = {};
}

void WrittenKeys::write(Writer& out) const {
  out.varint(count_);
  for (std::size_t piece = 0; keys_.started() && piece < KeyLedger::kPieces; ++piece)
    keys_.write_piece(piece, out);
}

WrittenKeys WrittenKeys::read(Reader& in) {
  WrittenKeys keys;
  keys.count_ = in.bounded(kMost + 1);
  for (std::size_t piece = 0; keys.count_ > 0 && !keys.is_full() && piece < KeyLedger::kPieces; ++piece)
    keys.keys_.read_piece(in);
  return keys;
}

void Streams::add(const WrittenFields& more) {
  for (const auto& [publisher, fields] : more) written[publisher] |= fields;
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

void write_key_writes(Writer& out, const KeyWrites& writes) {
  out.varint(writes.size());
  for (const auto& [hash, fields] : writes) {
    out.fixed(hash);
    out.varint(fields);
  }
}

KeyWrites read_key_writes(Reader& in) {
  KeyWrites writes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto hash = in.fixed<std::uint64_t>();
    writes[hash] = in.varint();
  }
  return writes;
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
