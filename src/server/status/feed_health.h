// The feed's health, from what each server says of itself. Every page, metric and command shows this.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace kestrel::status {

/// What one server says of itself. docs/formats/status.md describes it.
using Report = nlohmann::ordered_json;

/// Stands for the report of a server that did not answer.
Report missing_report(const std::string& name, const std::string& error);

/// Such a server cannot say how it is, and may well be working.
bool runs_other_release(const Report& report);

/// The report of the broadcaster with the latest epoch. Null if there is none.
const Report* broadcaster_among(const std::vector<Report>& reports);

/// One sentence for each thing that is wrong, the gravest first. The feed is healthy if there is none.
/// `reports` has one for every server.
std::vector<std::string> feed_problems(const std::vector<Report>& reports);

/// A server's /status.json: its report, with the feed's health, a row for each server, and the broadcaster's
/// figures for the air.
Report server_status(Report own, const std::vector<Report>& reports);

/// What `kestrel status --json` prints.
Report feed_status(const std::vector<Report>& reports);

std::string to_text(const Report& report, int indent = -1);

}  // namespace kestrel::status
