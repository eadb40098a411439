// What the gateway accepts from a request, and its limits.
#pragma once

#include <httplib.h>

#include "record/basics.h"
#include "valuation/valuer.h"

namespace kestrel::gateway {

inline constexpr std::size_t kMaxBodyBytes = std::size_t{16} << 20U;
inline constexpr std::size_t kMaxKeys = 100'000;
inline constexpr Duration kDefaultTimeout = std::chrono::seconds(60);
inline constexpr Duration kMaxTimeout = std::chrono::minutes(10);

class TooLarge : public InputError {
 public:
  using InputError::InputError;
};

/// Why the request may have come from another site's page, if it may.
std::optional<std::string> foreign_origin(const httplib::Request& request);

/// A form's parts by name. A plain body is the one part, named "".
using Body = std::map<std::string, std::string>;
Body read_body(const httplib::Request& request, const httplib::ContentReader& reader);

struct Timing {
  Duration timeout = kDefaultTimeout;
  Duration interval{};  ///< The least time between a watch's updates.
  std::optional<Timestamp> at;
};

struct ReadCall {
  Request request;
  Timing timing;
};

struct ValueCall {
  Portfolio portfolio;
  ValuerOptions options;
  Timing timing;
};

/// These throw InputError.
ReadCall read_call_from_json(const std::string& body, const httplib::Params& query);
ReadCall read_call_from_query(const httplib::Params& query);
ValueCall value_call(Body body, const httplib::Params& query);

}  // namespace kestrel::gateway
