kestrel_part(gateway LINKS kestrel_proposer kestrel_http PACKAGES prometheus-cpp-core
             TEST_LINKS kestrel_broadcast kestrel_store)

# The traders' page is compiled in, so that the program needs no files beside it.
foreach(name page.html page.css page.js cautions.js copies.js file_rows.js options.js positions.js questions.js
             review.js saved.js saved_by_0_2.js stream.js text.js totals.js)
  set(path ${PROJECT_SOURCE_DIR}/web/${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} text)
  string(APPEND web_files "{\"/${name}\", R\"embedded(${text})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_files.inc CONTENT "@web_files@" @ONLY)
target_include_directories(kestrel_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
