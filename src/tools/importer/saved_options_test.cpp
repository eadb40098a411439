#include "tools/importer/saved_options.h"

#include <gmock/gmock.h>

namespace kestrel::importer {
namespace {

Schema schema_remembering(const std::string& options) {
  Schema remembering = schema_from_json(
      R"({"key": "id", "fields": [{"name": "id", "type": "text"}, {"name": "x", "type": "int"}]})");
  remembering.import = options;
  return remembering;
}

TEST(SavedOptions, AreEachChecked) {
  for (const char* options : {R"({"utc_offset": "India"})", R"({"date_format": ["x=dd/mm"]})",
                              R"({"encoding": "none"})", R"({"novalue": ["0"]})"})
    EXPECT_THROW(check_saved_options(schema_remembering(options)), InputError) << options;
}

TEST(SavedOptions, FillInWhatIsNotGiven) {
  const SavedOptions saved =
      saved_in(schema_remembering(R"({"trim": true, "no_value": ["x=0"], "date_format": ["x=seconds"]})"));
  EXPECT_EQ(options_to_json(merged({.no_value = {"-"}, .date_formats = {"%Y%m%d"}}, saved.options), {"id"}),
            R"({"trim":true,"no_value":["-","x=0"],"date_format":["%Y%m%d"],"header":["id"]})");
}

TEST(SavedOptions, AreStoredInTheSchemaAndLeaveOtherSchemasAsTheyWere) {
  for (const char* options : {"", R"({"trim":true})"}) {
    const Schema schema = schema_remembering(options);
    Bytes bytes;
    Writer out(bytes);
    write_schema(out, schema);
    Reader in(bytes);
    EXPECT_EQ(read_schema(in), schema);
    EXPECT_EQ(bytes[0], schema.import.empty() ? 1 : 2);
  }
}

}  // namespace
}  // namespace kestrel::importer
