// Plain structs as bytes, for processes on one machine.
#pragma once

#include <boost/pfr/core.hpp>

#include "base/record/bytes.h"
#include "kestrel/status.h"

namespace kestrel::sharing {

/// No list of structs is longer, so that a short message cannot take much memory.
inline constexpr std::size_t kMostListed = 1'000'000;

/// A copy that lasts as long as the program. It is for the few names of readings.
std::string_view lasting(std::string_view text);

template <class Type>
concept Scalar = std::is_arithmetic_v<Type> || std::is_enum_v<Type> || requires {
  typename Type::period;
};
template <class Type>
concept Text = std::convertible_to<Type, std::string_view>;
template <class Type>
concept Optional = std::same_as<Type, std::optional<typename Type::value_type>>;
/// Answers travel flat, and each process has its own issuers.
template <class Type>
concept Unsent = std::same_as<Type, std::vector<Record>> || std::same_as<Type, decltype(Basis::issuer)>;
template <class Type>
concept List = std::same_as<Type, std::vector<typename Type::value_type>> && !Unsent<Type>;

template <class Type>
void put(Writer& out, const Type& value) {
  if constexpr (Scalar<Type>) {
    out.raw({reinterpret_cast<const std::uint8_t*>(&value), sizeof value});
  } else if constexpr (Text<Type>) {
    out.text(value);
  } else if constexpr (Optional<Type>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (List<Type>) {
    out.varint(value.size());
    for (const auto& item : value) put(out, item);
  } else if constexpr (std::same_as<Type, RecordTable>) {
    out.varint(value.rows());
    out.varint(value.columns());
    out.raw({reinterpret_cast<const std::uint8_t*>(value.words().data()), value.words().size_bytes()});
    out.text(value.characters());
  } else if constexpr (!Unsent<Type>) {
    boost::pfr::for_each_field(value, [&](const auto& member) { put(out, member); });
  }
}

/// Uses the value's memory again, but leaves any records as they are. Throws FormatError.
template <class Type>
void get(Reader& in, Type& value) {
  if constexpr (std::same_as<Type, bool>) {
    value = in.fixed<std::uint8_t>() != 0;
  } else if constexpr (Scalar<Type>) {
    std::memcpy(static_cast<void*>(&value), in.raw(sizeof value).data(), sizeof value);
  } else if constexpr (std::same_as<Type, std::string_view>) {
    value = lasting(in.text());
  } else if constexpr (Text<Type>) {
    value = in.text();
  } else if constexpr (Optional<Type>) {
    value.reset();
    if (in.fixed<std::uint8_t>() != 0) get(in, value.emplace());
  } else if constexpr (List<Type>) {
    value.resize(in.bounded(std::min(kMostListed, in.remaining())));
    for (auto& item : value) get(in, item);
  } else if constexpr (std::same_as<Type, RecordTable>) {
    const std::size_t rows = in.bounded(UINT32_MAX);
    const std::size_t columns = in.bounded(UINT16_MAX);
    const ByteView words = in.raw(RecordTable::words_for(rows, columns) * sizeof(std::int64_t));
    value.assign(rows, columns, words.data(), in.text());
  } else if constexpr (!Unsent<Type>) {
    boost::pfr::for_each_field(value, [&](auto& member) { get(in, member); });
  }
}

template <class Type>
Type decode(Reader& in) {
  Type value{};
  get(in, value);
  return value;
}

/// A digest of how a type is laid out in bytes, which changes when a member is added at any depth.
template <class Type>
constexpr std::uint32_t shape_of() {
  if constexpr (Scalar<Type>) {
    return sizeof(Type);
  } else if constexpr (Text<Type> || Unsent<Type> || std::same_as<Type, RecordTable>) {
    return Text<Type> ? 11 : 13;
  } else if constexpr (Optional<Type> || List<Type>) {
    return shape_of<typename Type::value_type>() * 31 + (List<Type> ? 17 : 19);
  } else {
    return []<std::size_t... Index>(std::index_sequence<Index...>) {
      std::uint32_t digest = 23;
      ((digest = digest * 16'777'619 + shape_of<boost::pfr::tuple_element_t<Index, Type>>()), ...);
      return digest;
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<Type>>());
  }
}

}  // namespace kestrel::sharing
